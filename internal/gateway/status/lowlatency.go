package status

import (
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

// With keyframes over farKeyframes apart, a worker must decode from the last one before it can make a segment's first part.
const farKeyframes = 2500 * time.Millisecond

// describeLowLatency takes at least one segment, oldest first. It returns nil if the setting is off.
func describeLowLatency(recent []*segment) *vitals.LowLatency {
	newest := recent[len(recent)-1]
	if !newest.LowLatency {
		return nil
	}
	l := &vitals.LowLatency{Delays: []string{}}
	for _, s := range slices.Backward(recent) {
		switch cause := "a segment had no parts, since " + s.PartsObstacle; {
		case !s.LowLatency, s.Result.Gap:
		case s.PartsObstacle == "":
			l.InParts++
		case !slices.Contains(l.Delays, cause):
			l.Delays = append(l.Delays, cause)
		}
	}
	if apart := newest.keyframeInterval; apart > farKeyframes {
		l.Delays = append(l.Delays, fmt.Sprintf("keyframes %.1f s apart make parts late; set the encoder to send one every 2 s", apart.Seconds()))
	}
	return l
}
