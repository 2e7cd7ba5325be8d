package library_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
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
