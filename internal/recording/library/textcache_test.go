package library_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

type pageCounter struct {
	recording.Reader
	reads atomic.Int64
}

func (c *pageCounter) Page(ctx context.Context, head *recording.Head, index int) ([]recording.Entry, error) {
	c.reads.Add(1)
	return c.Reader.Page(ctx, head, index)
}

func TestAReloadReadsNoPagesAndOutlastsTheLossOfItsCache(t *testing.T) {
	const pages = 3
	w, folder := newWorld(t), filepath.Join(t.TempDir(), "texts")
	counter := &pageCounter{Reader: w.store}
	w.library = recordingtest.NewLibrary(w.store, counter, nil)
	require.NoError(t, w.library.CacheTextsIn(folder))
	w.admin = recordingtest.Serve(t, recordingtest.Handler(w.library, proof.RoleAdmin))
	r := w.record(news, 1, strings.Repeat("s", pages*proof.PageEntries)+".")
	first, err := w.read(r, "240p.m3u8")
	require.NoError(t, err)
	reload := func() (pagesRead int) {
		counter.reads.Store(0)
		text, err := w.read(r, "240p.m3u8")
		require.NoError(t, err)
		require.Equal(t, first, text)
		return int(counter.reads.Load())
	}
	require.Zero(t, reload())

	files, _ := filepath.Glob(filepath.Join(folder, "*"))
	require.NoError(t, os.Truncate(files[0], 100))
	require.Equal(t, 1, reload())
	require.Zero(t, reload())

	require.NoError(t, os.RemoveAll(folder))
	require.NoError(t, os.WriteFile(folder, nil, 0o600), "so that nothing can be written there")
	require.Equal(t, pages, reload())
	require.Equal(t, pages, reload(), "no text is kept in memory")
}
