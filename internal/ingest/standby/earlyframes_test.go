package standby_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// A process that stops lists SRT's latency buffer at once. A standby with the same latency has yet to be given those 4 s.
func TestAStandbyDoesNotRepeatTheLatencyBufferOfAPrimaryWhoseProcessStops(t *testing.T) {
	const symptom = "too much is shown twice"
	if knownbug.Fails(t, symptom) {
		return
	}
	var watch standby.Watch
	stop, e := time.Now(), standby.Encoder{Backup: true}
	watch.Observe(stop, e, &pb.AirStatus{Broadcast: 1, Reports: true, VideoBefore: 5, CutBefore: 5})
	cue := watch.Observe(stop.Add(standby.ReportEvery), e, &pb.AirStatus{Broadcast: 1, Over: true, VideoBefore: 7, CutBefore: 7, LastSegmentsMs: []uint32{2000, 2000}})
	require.LessOrEqual(t, stop.Add(4*time.Second).Sub(cue.From), 2*time.Second, symptom)
}
