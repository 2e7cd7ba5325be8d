package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/zones"
)

// This file keeps first attempts in the gateway's region. Checks and hedges take no notice of it.
// See journal/decisions/scheduling/nearness.md.

const (
	// A far worker gets a first attempt only when the near ones are this much busier.
	farHandicap = 0.75
	// nearOperators is how many operators always have a near worker, so that none can take all first attempts by moving next door.
	nearOperators = 2
	// A distance grows by distanceCreep a second at most, so that one slow answer makes no worker far.
	distanceCreep = 10 * time.Millisecond
	// lastMile is what homes in one region differ by.
	lastMile = zones.SameRegion
)

// findNearLimit sets the longest round trip of a worker that is near. It is called once a second.
func (s *Scheduler) findNearLimit() {
	nearest := map[string]time.Duration{}
	for _, w := range s.workers {
		w.distance = min(w.roundTrip, cmp.Or(w.distance, maxRoundTrip)+distanceCreep) // It is 0 until it has been timed.
		if least, seen := nearest[w.Operator]; w.usable() && (!seen || w.distance < least) {
			nearest[w.Operator] = w.distance
		}
	}
	s.nearLimit = maxRoundTrip
	if trips := slices.Sorted(maps.Values(nearest)); len(trips) >= nearOperators {
		s.nearLimit = trips[nearOperators-1] + zones.SameRegion + lastMile
	}
}

// distanceHandicap is what a worker's distance adds to its score. Among the far, the quick still come first.
func (s *Scheduler) distanceHandicap(w *Worker, seg *Segment, why purpose) float64 {
	switch {
	case why != purposeFirst || w.distance <= s.nearLimit:
		return 0
	case s.looksSlow(w, seg, why):
		return farHandicap + slowHandicap
	}
	return farHandicap
}
