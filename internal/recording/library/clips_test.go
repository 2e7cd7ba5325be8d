package library_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
)

func (w world) recordVideo(letters string, private bool) library.Recording {
	writer, video := recordingtest.Begin(w.T, w.store, news, 1), clip.Segment(0)
	writer.Private, writer.Content = private, func(string, int) []byte { return video }
	return writer.Write(letters).Name()
}

func (w world) clip(source library.Recording, start float64, end *float64) (library.Summary, error) {
	return w.admin.NewClip(w.Context(), library.ClipRequest{Recording: source, Start: start, End: end})
}

func (w world) clips() []library.Summary {
	clips, err := w.admin.List(w.Context(), library.ListRequest{Channel: news, Limit: 100, Clips: true})
	require.NoError(w, err)
	return clips
}

func TestAClipHasTheSegmentsThatItsRangeTouches(t *testing.T) {
	w := newWorld(t)
	source := w.recordVideo("ssgs"+strings.Repeat("g", 250)+"ssssss", false)
	for _, c := range []struct {
		start           float64
		end             *float64
		first, segments int
		refusal         string
	}{
		{start: 0, end: new(2.0), segments: 1},
		{start: 1.999, end: new(6.001), segments: 4},
		{start: 4, end: new(100.0), first: 3, segments: 1},
		{start: 510, end: new(514.0), first: 255, segments: 2},
		{start: 512, first: 256, segments: 4},
		{start: -5, end: new(-2.0), first: 257, segments: 2},
		{start: 520, refusal: "outside its recording, which lasts 520 s"},
		{start: -521, end: new(1.0), refusal: "outside"},
		{start: 519, end: new(1e300), refusal: "outside"},
		{start: 3, end: new(3.0), refusal: "end after it starts"},
		{start: 0, end: new(0.0001), refusal: "end after it starts"},
		{start: 519.9999, refusal: "outside"},
		{start: 0, refusal: "300 s at most"},
		{start: 10, end: new(20.0), refusal: "only gaps"},
	} {
		made, err := w.clip(source, c.start, c.end)
		if c.refusal != "" {
			require.ErrorAs(t, err, new(library.InvalidError))
			require.ErrorContains(t, err, c.refusal)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, []int{c.first, c.segments}, []int{int(made.StartedAt.UnixMilli()-prooftest.Time) / 2000, int(made.Segments)}, "from %g", c.start)
	}
}

func TestAClipOutlivesItsRecordingButNotItsChannel(t *testing.T) {
	w := newWorld(t)
	made, err := w.clip(w.recordVideo("sss.", true), 2, nil)
	require.NoError(t, err)
	require.True(t, made.Private)
	w.ledger.days, w.ledger.hours = 1, 100
	w.sweep()
	require.Empty(t, w.list(news, "", 10))
	name := library.Recording{Channel: news, ID: made.ID}
	segment, err := w.read(name, "720p/1.ts")
	require.NoError(t, err)
	require.Equal(t, clip.Segment(0), segment)
	total, err := w.admin.Storage(t.Context(), news.Account)
	require.NoError(t, err)
	require.Equal(t, library.Storage{Account: "acme", Clips: 1, Seconds: 4, Bytes: made.Bytes, CountedAt: total.CountedAt}, total)

	w.ledger.states[news] = pb.GetRetentionResponse_STATE_DELETED
	w.sweep()
	_, _, err = w.store.ReadMP4(t.Context(), &recording.Head{Ref: recording.Ref{Channel: news, Number: recording.FirstClip}}, 0, 1)
	require.ErrorIs(t, err, recording.ErrNotFound)
}

// losingAnswers fails every third write, after it has taken effect.
type losingAnswers struct {
	recording.Objects
	writes atomic.Int32
}

func (l *losingAnswers) Create(ctx context.Context, key string, parts [][]byte) error {
	if err := l.Objects.Create(ctx, key, parts); err != nil || l.writes.Add(1)%3 != 0 {
		return err
	}
	return errors.New("the answer was lost")
}

func TestEachRequestMakesOneClipThoughWritesLoseTheirAnswers(t *testing.T) {
	w := newWorld(t)
	source, objects := w.recordVideo("sss.", false), w.store.Objects
	w.store.Objects = &losingAnswers{Objects: objects}
	var requests errgroup.Group
	for range 8 {
		requests.Go(func() error {
			_, err := w.clip(source, 0, nil)
			return err
		})
	}
	require.NoError(t, requests.Wait())
	w.store.Objects = objects
	w.ledger.hours = 2
	w.sweep()
	require.Len(t, w.clips(), 8)
	for _, made := range w.clips() {
		require.EqualValues(t, 3, made.Segments)
	}
}
