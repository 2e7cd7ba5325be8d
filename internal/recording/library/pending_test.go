package library_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
)

// A hearingRecorder has heard of withdrawals, which nothing stores.
type hearingRecorder struct {
	recordingtest.Owner
	heard atomic.Pointer[[]recording.Withdrawal]
}

func (r *hearingRecorder) Withdrawals(recording.Channel) (pending []recording.Withdrawal, heard int) {
	return *r.heard.Load(), len(*r.heard.Load())
}

// A clippedWorld has a ready recording, and a clip of all of it.
type clippedWorld struct {
	world
	recorder      *hearingRecorder
	source, whole library.Recording
	// wrong withdraws each rendition of the second segment, from the highest.
	wrong []recording.Withdrawal
}

func newClippedWorld(t *testing.T) clippedWorld {
	w, names := clippedWorld{world: newWorld(t)}, []string{"720p", "480p", "360p", "240p"}
	w.recorder = &hearingRecorder{Owner: recordingtest.Owner{Reader: w.store}}
	w.recorder.heard.Store(new([]recording.Withdrawal))
	w.library = recordingtest.NewLibrary(w.store, w.recorder, w.ledger)
	w.admin = recordingtest.Serve(t, recordingtest.Handler(w.library, proof.RoleAdmin))
	writer := recordingtest.Begin(t, w.store, news, 1)
	writer.Content = func(name string, entry int) []byte {
		return slices.Concat(clip.Segment(uint64(entry)), []byte(strings.Repeat(library.GapSegment, slices.Index(names, name))))
	}
	w.source = writer.Write("ssss.").Name()
	w.whole = w.cut(w.source, 0, nil)
	for _, name := range names {
		w.wrong = append(w.wrong, recording.Withdrawal{Cursor: writer.OpenPage[1].Cursor, ResultID: recordingtest.ResultID(name, 1)})
	}
	return w
}

func (w clippedWorld) cut(source library.Recording, start float64, end *float64) library.Recording {
	made, err := w.clip(source, start, end)
	require.NoError(w, err)
	return library.Recording{Channel: news, ID: made.ID}
}

func (w clippedWorld) has(of library.Recording, name string) bool {
	_, err := w.read(of, name)
	return err == nil
}

func TestAWithdrawalHoldsBeforeTheStoreHasIt(t *testing.T) {
	w := newClippedWorld(t)
	require.True(t, w.has(w.source, "720p/1.ts") && w.has(w.whole, "720p/1.ts") && w.has(w.whole, library.MP4File))
	w.recorder.heard.Store(new(w.wrong[:1]))
	clipOfClip := w.cut(w.whole, 0, nil)
	for _, of := range []library.Recording{w.source, w.whole, clipOfClip} {
		require.False(t, w.has(of, "720p/1.ts"), of.ID)
		files := func(_ context.Context, name string, _ int64) ([]byte, error) { return w.read(of, name) }
		_, err := verify.Export(t.Context(), recordingtest.Network, of.ID, files, t.TempDir())
		require.NoError(t, err)
	}
	brief, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := w.admin.File(brief, library.FileRequest{Recording: w.whole, Name: library.MP4File}, library.AnySize)
	require.ErrorIs(t, err, library.ErrUnavailable, "its new MP4 is still to be made")

	w.recorder.heard.Store(new([]recording.Withdrawal))
	require.False(t, w.has(clipOfClip, "720p/1.ts"), "it was never copied")
}

func TestAClipWithNothingLeftHasNoMP4(t *testing.T) {
	w := newClippedWorld(t)
	emptied := w.cut(w.source, 2, new(4.0))
	require.NoError(t, w.library.WithdrawFromClips(t.Context(), news, w.wrong, recordingtest.Written))
	_, err := w.read(emptied, library.MP4File)
	require.ErrorIs(t, err, library.ErrWithdrawn)
	described, err := w.admin.Describe(t.Context(), emptied)
	require.NoError(t, err)
	listed, err := w.admin.List(t.Context(), library.ListRequest{Channel: news, Clips: true, Limit: 2})
	require.NoError(t, err)
	require.Equal(t, []bool{true, true, false}, []bool{described.MP4Withdrawn, listed[0].MP4Withdrawn, listed[1].MP4Withdrawn})
}
