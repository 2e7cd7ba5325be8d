package spool

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReaderThatStallsLosesOnlyWhatDoesNotFitAndIsTold(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w := New(pipe)
		slog.SetDefault(slog.New(slog.NewTextHandler(w, nil)))
		fmt.Fprintln(w, "first")
		began := time.Now()
		const size, extra = 16, 7
		var kept strings.Builder
		for i := range maxBytes/size + extra {
			line := fmt.Sprintf("%*d\n", size-1, i)
			if _, _ = io.WriteString(w, line); i < maxBytes/size {
				kept.WriteString(line)
			}
		}
		w.Flush()
		require.Equal(t, flushTimeout, time.Since(began))

		var read bytes.Buffer
		go func() { _, _ = read.ReadFrom(reader) }()
		w.Flush()
		require.NoError(t, pipe.Close())
		synctest.Wait()
		rest, inOrder := strings.CutPrefix(read.String(), "first\n"+kept.String())
		require.True(t, inOrder)
		require.Regexp(t, `^.* were dropped.* lines=7\n$`, rest)
	})
}
