package changelog

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// hungFile takes no write until it is woken.
type hungFile struct {
	woken chan struct{}
	text  bytes.Buffer
}

func (f *hungFile) Write(p []byte) (int, error) { <-f.woken; return f.text.Write(p) }
func (f *hungFile) Sync() error                 { return nil }
func (f *hungFile) Close() error                { return nil }

func TestAHungDiskHoldsUpOnlyThoseWhoAwaitIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &hungFile{woken: make(chan struct{})}
		w := newWriter(f)
		w.write("a")
		w.write("b")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, w.Await(ctx), context.DeadlineExceeded)
		require.Equal(t, time.Minute, w.Waited())
		close(f.woken)
		require.NoError(t, w.Sync())
		require.Equal(t, "ab", f.text.String())
		require.Zero(t, w.Waited())
	})
}

func TestLinesDoNotWaitForAHungDiskWithoutBound(t *testing.T) {
	f := &hungFile{woken: make(chan struct{})}
	defer close(f.woken)
	w := newWriter(f)
	w.write("a")
	w.write(strings.Repeat("b", maxWaitingBytes+1))
	require.ErrorContains(t, w.Run(t.Context()), "has hung")
	require.ErrorContains(t, w.Close(), "has hung")
}

func TestAHungDiskDoesNotKeepANodeFromStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &hungFile{woken: make(chan struct{})}
		defer close(f.woken)
		w := newWriter(f)
		ctx, stop := context.WithCancel(t.Context())
		stop()
		require.NoError(t, w.Run(ctx))
		time.Sleep(time.Minute)
		w.write("the last commands are applied while it stops")
		began := time.Now()
		require.ErrorContains(t, w.Sync(), "has hung", "a snapshot waits for this")
		require.ErrorContains(t, w.Close(), "has hung")
		require.Equal(t, stopPatience, time.Since(began))
	})
}
