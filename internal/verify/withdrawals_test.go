package verify_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/internal/verify"
)

// A withdrawal has a recording's files from before and after its second entry lost some renditions.
type withdrawal struct {
	id            string
	before, after verify.Files
}

func newWithdrawal(t *testing.T, letters string, renditions ...string) withdrawal {
	untouched, store := recordingtest.NewStore(t), recordingtest.NewStore(t)
	w := recordingtest.Begin(t, store, recordingtest.News, 1).Write(letters)
	packs := recordingtest.News.Prefix()
	require.NoError(t, os.CopyFS(filepath.Join(untouched.Folder, packs), os.DirFS(filepath.Join(store.Folder, packs))))
	var wrong []recording.Withdrawal
	for _, name := range renditions {
		wrong = append(wrong, recording.Withdrawal{Cursor: w.OpenPage[1].Cursor, ResultID: recordingtest.ResultID(name, 1)})
	}
	require.NoError(t, recordingtest.NewLibrary(store, store, nil).WithdrawFromRecordings(t.Context(), recordingtest.News, wrong))
	return withdrawal{w.Manifest.ID, filesOf(t, untouched, w.Name()), filesOf(t, store, w.Name())}
}

// landsAt makes the withdrawal just before a file is first read. A cache still has the file named stale for a while.
func (w withdrawal) landsAt(file, stale string, staleFor time.Duration) verify.Files {
	var landed atomic.Pointer[time.Time]
	return func(ctx context.Context, name string, limit int64) ([]byte, error) {
		if name == file {
			landed.CompareAndSwap(nil, new(time.Now()))
		}
		if at := landed.Load(); at == nil || name == stale && time.Since(*at) < staleFor {
			return w.before(ctx, name, limit)
		}
		return w.after(ctx, name, limit)
	}
}

func (w withdrawal) verify(t *testing.T, files verify.Files) error {
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		data, err := files(r.Context(), strings.TrimPrefix(r.URL.Path, "/vod/"+w.id+"/"), 0)
		if err != nil {
			out.WriteHeader(http.StatusNotFound)
		}
		_, _ = out.Write(data)
	}))
	defer server.Close()
	_, err := checkRecording(t, server.URL+"/vod/"+w.id+"/720p.m3u8", time.Hour)
	return err
}

func TestAWithdrawalBetweenTwoReadsIsNoMismatch(t *testing.T) {
	t.Parallel()
	w := newWithdrawal(t, "sss.", "720p")
	var waiting sync.WaitGroup
	defer waiting.Wait()
	for _, c := range []struct {
		landsAt, stale string
		staleFor       time.Duration
	}{
		{landsAt: "manifest"},
		{landsAt: "0-3.page"},
		{landsAt: recordingtest.SegmentFile("720p", 1)},
		{"720p.m3u8", "manifest", time.Second},
		{"manifest", "720p.m3u8", 3 * time.Second},
	} {
		waiting.Go(func() { assert.NoError(t, w.verify(t, w.landsAt(c.landsAt, c.stale, c.staleFor)), "verify: %v", c) })
		waiting.Go(func() {
			folder := t.TempDir()
			_, err := verify.Export(t.Context(), recordingtest.Network, w.id, w.landsAt(c.landsAt, c.stale, c.staleFor), folder)
			if assert.NoError(t, err, "export: %v", c) {
				_, err = checkRecording(t, folder, 0)
				assert.NoError(t, err, "the exported folder: %v", c)
			}
		})
	}
}

func TestAnOldPlaylistIsNoMismatchThoughItIsLongerOrHasAnotherRendition(t *testing.T) {
	t.Parallel()
	var waiting sync.WaitGroup
	defer waiting.Wait()
	for stale, w := range map[string]withdrawal{
		"720p.m3u8":  newWithdrawal(t, "ss.", "720p", "480p", "360p", "240p"),
		"index.m3u8": newWithdrawal(t, "gs.", "720p"),
	} {
		waiting.Go(func() {
			_, err := verify.Export(t.Context(), recordingtest.Network, w.id, w.landsAt("manifest", stale, 3*time.Second), t.TempDir())
			assert.NoError(t, err, stale)
		})
	}
}

func TestAWithdrawalExcusesNoOtherChange(t *testing.T) {
	t.Parallel()
	w := newWithdrawal(t, "sss.", "720p")
	files := w.landsAt("0-3.page", "", 0)
	require.ErrorContains(t, w.verify(t, func(ctx context.Context, name string, limit int64) ([]byte, error) {
		if name == recordingtest.SegmentFile("720p", 2) {
			return []byte("other"), nil
		}
		return files(ctx, name, limit)
	}), "altered")
}
