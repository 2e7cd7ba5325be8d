package report

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// This file says which of its rungs a segment of a channel with on_demand owes to viewers.

// demandTakes is how long after a playlist was served its request may still be on its way to the playlist group.
const demandTakes = 500 * time.Millisecond

type rungOf struct {
	channel uint32
	rung    uint8
}

// noteDemand takes an answer to the observer, who goes on asking from then.
func (f *facts) noteDemand(r record.Request) {
	at := rungOf{r.Channel, r.Rendition}
	if first, known := f.wantedFrom[at]; f.run.OnDemand && r.Status == 200 && (!known || r.Received < first) {
		f.wantedFrom[at] = r.Received
	}
}

// wants reports whether a segment is incomplete without a rung's own picture.
func (f *facts) wants(e *record.Segment, rung int) bool {
	if !f.run.OnDemand || rung == renditions-1 {
		return true
	}
	from, asked := f.wantedFrom[rungOf{e.Channel, uint8(rung)}]
	return asked && from+demandTakes < e.Began
}

// standsIn reports whether the observer saw a lower rung's bytes in place of a rung's own.
func (f *facts) standsIn(e *record.Segment, s *slot, rung int) bool {
	job := rung
	if madeAs := f.run.Channels[e.Channel].MadeAs; madeAs != nil {
		job = madeAs[rung]
	}
	return f.run.OnDemand && slices.ContainsFunc(s.seen[job+1:], func(lower sighting) bool { return lower.listed() && lower.hash == s.seen[rung].hash })
}

// jobsOf counts the jobs that a slot of a channel needed.
func (f *facts) jobsOf(channel uint32, s *slot) int {
	if !f.run.OnDemand {
		return f.plan.Channels[channel].Jobs()
	}
	tried := map[uint8]bool{}
	for _, t := range s.tasks {
		tried[t.rendition] = true
	}
	return len(tried)
}
