package library_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

// A laggingRecorder lacks a listed segment until it catches up.
type laggingRecorder struct {
	recordingtest.Owner
	take func()
}

func (r laggingRecorder) CatchUp(context.Context, recording.Channel) error {
	r.take()
	return nil
}

func newLaggingWorld(t *testing.T) (world, *recordingtest.Writer) {
	w := newWorld(t)
	writer := recordingtest.Begin(t, w.store, news, 1)
	writer.Content = func(_ string, entry int) []byte { return clip.Segment(uint64(entry)) }
	recorder := laggingRecorder{recordingtest.Owner{Reader: w.store}, sync.OnceFunc(func() { writer.Write("s") })}
	w.admin = recordingtest.Serve(t, recordingtest.Handler(recordingtest.NewLibrary(w.store, recorder, w.ledger), proof.RoleAdmin))
	return w, writer
}

func TestALiveClipHasTheSegmentThatWasJustListed(t *testing.T) {
	w, writer := newLaggingWorld(t)
	made, err := w.clip(writer.Write("ss").Name(), 0, nil)
	require.NoError(t, err)
	require.EqualValues(t, 3, made.Segments)
}

func TestAChannelCanBeClippedFromItsFirstListing(t *testing.T) {
	w, _ := newLaggingWorld(t)
	_, err := w.admin.Current(t.Context(), news)
	require.NoError(t, err)
}
