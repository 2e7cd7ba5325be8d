package report

import (
	"time"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// ScopeFigures are the report's figures for the segments of one stretch of time, one group of channels, or both.
type ScopeFigures struct {
	Counts
	// WholePerS counts segments with all renditions. WholeChannelsShare is of the channels that had any segment due.
	WholePerS          Number    `json:"whole_per_s"`
	WholeChannelsShare Number    `json:"whole_channels_share"`
	WaitMs             Quantiles `json:"wait_ms"`
	FloorMs            Quantiles `json:"floor_ms"`
	WaitOverFloor      Quantiles `json:"wait_over_floor"`
	Work
	Audience
}

type scopeTally struct {
	scope scenario.Scope
	Counts
	Wait, Floor histogram
	Audience    *audienceTally
	// ByChannel counts each channel's incomplete segments.
	ByChannel map[uint32]int
}

func newScopeTallies(s *scenario.Scenario) map[string]*scopeTally {
	tallies := map[string]*scopeTally{}
	for key, t := range s.Targets {
		if t.Scope != (scenario.Scope{}) {
			tallies[key] = &scopeTally{scope: t.Scope, Wait: histogram{}, Floor: histogram{}, ByChannel: map[uint32]int{}, Audience: newAudienceTally()}
		}
	}
	return tallies
}

func (t *scopeTally) count(channel uint32, segment Counts, wait, floor time.Duration) {
	t.add(segment)
	t.Wait.add(wait)
	t.Floor.add(floor)
	t.ByChannel[channel] += segment.Incomplete
}

func (t *scopeTally) merge(other *scopeTally) {
	t.add(other.Counts)
	t.Wait.merge(other.Wait)
	t.Floor.merge(other.Floor)
	t.Audience.merge(other.Audience)
	for channel, n := range other.ByChannel {
		t.ByChannel[channel] += n
	}
}

func (f *facts) scopes(all *tally) map[string]*ScopeFigures {
	figures := map[string]*ScopeFigures{}
	for key, t := range all.Scopes {
		whole := 0
		for _, incomplete := range t.ByChannel {
			if incomplete == 0 {
				whole++
			}
		}
		wait, floor := t.Wait.quantiles(), t.Floor.quantiles()
		figures[key] = &ScopeFigures{
			Counts: t.Counts, WaitMs: wait, FloorMs: floor, WaitOverFloor: wait.over(floor), Work: f.work(t.scope),
			Audience:  t.Audience.figures(),
			WholePerS: ratio(t.Segments-t.Incomplete, t.scope.LengthS(f.plan.DurationS)), WholeChannelsShare: ratio(whole, len(t.ByChannel)),
		}
	}
	return figures
}
