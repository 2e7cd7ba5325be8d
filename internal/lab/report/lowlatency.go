package report

import (
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// LowLatency sums up what the viewers of low-latency channels saw. Players counts their stalls too.
type LowLatency struct {
	ViewerHours   Number `json:"viewer_hours"`
	StallsPerHour Number `json:"stalls_per_hour"`
	// DelayMs is from a frame's capture until it is played.
	DelayMs Quantiles `json:"delay_ms"`
}

type lowLatencyTally struct {
	Watched time.Duration
	Stalls  int
	Delay   histogram
}

// note takes a playback, of which that much is within the scope.
func (t *lowLatencyTally) note(e *record.Playback, within time.Duration) {
	switch e.Kind {
	case record.LowLatencyVisit:
		t.Watched += within
	case record.LowLatencyStall:
		t.Stalls++
	case record.LowLatencyDelay:
		t.Delay.add(e.To - e.From)
	default:
	}
}

func (t *lowLatencyTally) merge(o *lowLatencyTally) {
	t.Watched, t.Stalls = t.Watched+o.Watched, t.Stalls+o.Stalls
	t.Delay.merge(o.Delay)
}

func (t *lowLatencyTally) figures() LowLatency {
	f := LowLatency{Number(t.Watched.Hours()), unknown, t.Delay.quantiles()}
	if t.Watched > 0 {
		f.StallsPerHour = Number(t.Stalls) / f.ViewerHours
	}
	return f
}
