package scenario

import (
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// This file plans who watches which rung, where that decides what is made.

// A Platform is a large one whose audiences a scenario's channels sample.
type Platform struct {
	Channels    int     `yaml:"channels"`
	MeanViewers float64 `yaml:"mean_viewers"`
	// RungShares splits the viewers, from the top rung down.
	RungShares []float64 `yaml:"rung_shares"`
}

func (s *Scenario) checkDemand(need func(ok bool, format string, args ...any)) {
	p, sum := s.Viewers.Platform, 0.0
	for _, share := range p.RungShares {
		sum += share
	}
	need(p.Channels >= 0 && p.MeanViewers >= 0, "viewers.platform cannot have a count below 0")
	need(p.Channels == 0 || len(p.RungShares) == len(s.Service.Ms) && slices.Min(p.RungShares) >= 0 && math.Abs(sum-1) < 1e-6, "viewers.platform.rung_shares needs a share for each rung, and they must add up to 1")
	need(s.Settings.OnDemand || !s.Observer.WakeAtS.set, "observer.wake_at_s needs settings.on_demand")
}

// planPlatformViewers spreads the channels evenly over the platform's ranks. A rung whose audience there is not empty gets one
// viewer, who stands for the cache in front of that audience. Its size is Poisson's.
func (p *Plan) planPlatformViewers() {
	v, r := p.Scenario.Viewers, p.Rand("platform", 0)
	if v.Platform.Channels == 0 {
		return
	}
	var total float64
	for rank := range v.Platform.Channels {
		total += math.Pow(float64(rank+1), -v.Skew)
	}
	for stratum, channel := range r.Perm(len(p.Channels)) {
		rank := 1 + math.Floor((float64(stratum)+r.Float64())/float64(len(p.Channels))*float64(v.Platform.Channels))
		viewers := v.Platform.MeanViewers * float64(v.Platform.Channels) * math.Pow(rank, -v.Skew) / total
		for rung, share := range v.Platform.RungShares {
			if r.Float64() >= math.Exp(-viewers*share) {
				p.Viewers = append(p.Viewers, Viewer{channel, rung})
			}
		}
	}
}

// ObservedFrom returns when the observer begins to follow each of a channel's rungs, or record.Never. Its requests are demand,
// so with on_demand it keeps to the lowest and those that have viewers, until it is to wake the rest.
func (p *Plan) ObservedFrom(channel int) []time.Duration {
	from := slices.Repeat([]time.Duration{-p.Warmup}, len(p.Service.Ms))
	if !p.Settings.OnDemand {
		return from
	}
	wake := p.Observer.WakeAtS.drawTime(p.Rand("wake", channel), record.Never)
	for rung := range len(from) - 1 {
		if !slices.Contains(p.Viewers, Viewer{channel, rung}) {
			from[rung] = wake
		}
	}
	return from
}
