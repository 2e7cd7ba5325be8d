package library_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

func TestRepeatsOfARequestMakeOneClip(t *testing.T) {
	w := newWorld(t)
	request := library.ClipRequest{Recording: w.recordVideo("sss.", false), Start: -2, Reference: "goal", OfChannel: true}
	var asking sync.WaitGroup
	for range 4 {
		asking.Go(func() {
			_, err := w.admin.NewClip(t.Context(), request)
			assert.NoError(t, err)
		})
	}
	asking.Wait()
	require.Len(t, w.clips(), 1)
	want := w.clips()[0]

	other := request
	other.Start = 0
	_, err := w.admin.NewClip(t.Context(), other)
	require.ErrorContains(t, err, "was given with another range")
	other.Reference = "foul"
	_, err = w.admin.NewClip(t.Context(), other)
	require.NoError(t, err)

	require.NoError(t, w.delete(request.Recording))
	request.ID = ""
	again, err := w.admin.NewClip(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, want, again)
	require.Len(t, w.clips(), 2)
}

func TestARefusedClipLeavesItsReferenceFree(t *testing.T) {
	w := newWorld(t)
	writer := recordingtest.Begin(t, w.store, news, 1)
	writer.Content = func(_ string, entry int) []byte {
		return [][]byte{[]byte("no MP4 can have this"), clip.Segment(1)}[entry]
	}
	request := library.ClipRequest{Recording: writer.Write("ss.").Name(), Reference: "goal"}
	_, err := w.admin.NewClip(t.Context(), request)
	require.ErrorContains(t, err, "cannot go on past its second 0")
	request.Start = 2
	_, err = w.admin.NewClip(t.Context(), request)
	require.NoError(t, err)
}

func TestEveryRepeatOfARefusedClipIsToldWhy(t *testing.T) {
	w := newWorld(t)
	writer := recordingtest.Begin(t, w.store, news, 1)
	writer.Content = func(string, int) []byte { return []byte("no MP4 can have this") }
	request := library.ClipRequest{Recording: writer.Write("ss.").Name(), Reference: "goal"}
	var asking sync.WaitGroup
	for range 16 {
		asking.Go(func() {
			_, err := w.admin.NewClip(t.Context(), request)
			assert.ErrorContains(t, err, "cannot go on past its second 0")
		})
	}
	asking.Wait()
}

// rivalledReader has a rival make a clip at each of the first reads of the oldest clip's head.
type rivalledReader struct {
	recording.Reader
	rival func()
	reads atomic.Int64
}

func (r *rivalledReader) Head(ctx context.Context, ref recording.Ref) (*recording.Head, error) {
	if ref.Number == recording.FirstClip && r.reads.Add(1) <= 5 {
		r.rival()
	}
	return r.Reader.Head(ctx, ref)
}

func TestARequestThatLosesItsNumberReadsOnlyTheNewerClips(t *testing.T) {
	w := newWorld(t)
	request := library.ClipRequest{Recording: w.recordVideo("sss.", false), Start: -2}
	reader := &rivalledReader{Reader: w.store, rival: func() {
		_, err := w.admin.NewClip(t.Context(), request)
		assert.NoError(t, err)
	}}
	reader.rival()
	slow := recordingtest.Serve(t, recordingtest.Handler(recordingtest.NewLibrary(w.store, reader, w.ledger), proof.RoleAdmin))
	named := request
	named.Reference = "goal"
	_, err := slow.NewClip(t.Context(), named)
	require.NoError(t, err)
	require.EqualValues(t, 1, reader.reads.Load())
	require.Len(t, w.clips(), 3)
}
