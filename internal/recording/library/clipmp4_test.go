package library_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

func TestTheLimitIsOnTheMP4AndNotOnItsSegments(t *testing.T) {
	const segments, limit = 32, 128 << 20
	var times []mpegts.Time
	for i := range 120 {
		times = append(times, mpegts.Time(i*1500))
	}
	video := filler.Fill(1, 1280, 720, times, limit/segments*102/100)
	require.Greater(t, segments*len(video), limit)
	w := newWorld(t)
	writer := recordingtest.Begin(t, w.store, news, 1)
	writer.Ladder, writer.Content = proof.DefaultLadder()[:1], func(string, int) []byte { return video }
	source := writer.Write(strings.Repeat("d", segments+1) + ".").Name()
	_, err := w.clip(source, 2, nil)
	require.NoError(t, err)
	_, err = w.clip(source, 0, nil)
	require.ErrorContains(t, err, "over 128 MiB")
}
