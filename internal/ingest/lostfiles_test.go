package ingest_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// A lossySender uploads eight different files in real time, of which one never arrives.
type lossySender struct {
	lost, wrap  int
	resetsClock bool
}

func (s lossySender) listedPositions(t *testing.T) (positions []proof.Position) {
	withUploads(t, func(u *uploads) {
		var requests sync.WaitGroup
		for i := range 8 {
			if i != s.lost {
				requests.Go(func() { u.okAs(fmt.Sprintf("@1/%d.ts", i%s.wrap), s.file(i)) })
			}
			time.Sleep(2 * time.Second)
		}
		requests.Wait()
		positions = u.positions()
	})
	return positions
}

func (s lossySender) file(index int) []byte {
	times := make([]mpegts.Time, 60)
	first := index * len(times)
	if s.resetsClock {
		first = 0
	}
	for k := range times {
		times[k] = mpegts.Time((first + k) * 3000)
	}
	return filler.Fill(uint64(index), 640, 360, times, 2*len(times)*mpegts.PacketBytes)
}

func TestAFileLostAtAWrapIsAGapThoughTimestampsAreReset(t *testing.T) {
	const symptom = "the file that was lost at the wrap has no gap"
	if knownbug.Fails(t, symptom) {
		return
	}
	sender, want := lossySender{lost: 4, wrap: 5}, []proof.Position{0, 1, 2, 3, 5, 6, 7}
	require.Equal(t, want, sender.listedPositions(t), "with timestamps that go on")
	sender.resetsClock = true
	require.Equal(t, want, sender.listedPositions(t), symptom)
}

func TestALostSecondFileIsAGapThoughTimestampsAreReset(t *testing.T) {
	const symptom = "the lost second file has no gap"
	if knownbug.Fails(t, symptom) {
		return
	}
	sender, want := lossySender{lost: 1, wrap: 100}, []proof.Position{0, 2, 3, 4, 5, 6, 7}
	require.Equal(t, want, sender.listedPositions(t), "with timestamps that go on")
	sender.resetsClock = true
	require.Equal(t, want, sender.listedPositions(t), symptom)
}
