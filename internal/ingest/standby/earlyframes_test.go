package standby_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest/standby"
)

// A process that stops lists SRT's latency buffer at once. A standby with the same latency has yet to be given those 4 s.
func TestAStandbyDoesNotRepeatTheLatencyBufferOfAPrimaryWhoseProcessStops(t *testing.T) {
	var watch standby.Watch
	stop, e := time.Now(), standby.Encoder{Backup: true, Latency: 4 * time.Second}
	watch.Observe(stop, e, &pb.AirStatus{Broadcast: 1, Reports: true, VideoBefore: 5, CutBefore: 5})
	cue := watch.Observe(stop.Add(standby.ReportEvery), e, &pb.AirStatus{Broadcast: 1, Over: true, VideoBefore: 7, CutBefore: 7, CutEarlyMs: 4000, LastSegmentsMs: []uint32{2000, 2000}})
	require.LessOrEqual(t, stop.Add(4*time.Second).Sub(cue.From), 2*time.Second, "too much is shown twice")
}

func srtWith(latency time.Duration) kind {
	k := stream
	k.label, k.latency, k.buffered = fmt.Sprint("latency of ", latency), latency, true
	return k
}

func TestAStopOfAnSRTPrimarysProcessIsSeamless(t *testing.T) {
	for _, latency := range []time.Duration{2 * time.Second, 3 * time.Second, 6 * time.Second, 18 * time.Second} {
		for seed := range max(*seeds/2, 1) {
			withPair(t, srtWith(latency), srtWith(latency), seed, func(s *story) {
				s.primary.stopProcess()
				time.Sleep(30 * time.Second)
				s.requireOnAir(s.backup)
				s.requireSeamless()
			})
		}
	}
}

func TestAStandbyWithNoLatencyDoesNotWaitForThatOfAPrimaryWhoseProcessStops(t *testing.T) {
	for seed := range max(*seeds/2, 1) {
		withPair(t, srtWith(4*time.Second), stream, seed, func(s *story) {
			s.primary.stopProcess()
			time.Sleep(30 * time.Second)
			s.requireOnAir(s.backup)
			s.requireSeamless()
		})
	}
}
