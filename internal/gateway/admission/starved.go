package admission

import (
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
)

// A gauge waits some seconds before it cuts, since most delays are a backlog that passes: after a pause, an outage or another gateway's death.
// A gateway that clears a backlog uses more CPU than usual. One that is late and gets less than usual is starved, and waiting only makes gaps.
// See journal/decisions/overload/starved-gateway.md.

const (
	// A starved gateway gets less than starvedShare of its usual CPU, and reads its messages starvedLag late or more.
	// One that reads them promptly uses less only because it waits for something else, such as the ledger.
	starvedShare, starvedLag = 0.85, 10 * time.Millisecond
	// What is usual is a mean over about usualMeanOf.
	usualMeanOf = 5 * time.Second
	// A cut leaves backlogShare of the CPU for the backlog.
	backlogShare = 0.1
	// At a mean wait of riskyWait, the slowest segments are close to being gaps.
	riskyWait = deadlines.Gap / 2
)

// A cpuSupply compares the CPU that the gateway gets with what it used while it was calm.
type cpuSupply struct {
	usualCores, usualDemand float64
	// wokeAt is the end of the gateway's last pause. The CPU that it has used is measured over that pause too, for a while.
	wokeAt time.Time
	// These have the last few readings, oldest first. A backlog is in segments.
	cores, backlogs [standing]float64
	lags            [standing]time.Duration
	times           [standing]time.Time
}

func (s *cpuSupply) observe(now time.Time, r Reading, demand float64, backlog int64) {
	push(s.cores[:], r.Used)
	push(s.backlogs[:], float64(backlog))
	push(s.lags[:], r.Lag)
	push(s.times[:], now)
	if r.Delay < tunings[CPU].calm {
		const weight = float64(ObserveEvery) / float64(usualMeanOf)
		s.usualCores += weight * (r.Used - s.usualCores)
		s.usualDemand += weight * (demand - s.usualDemand)
	}
}

// share returns how much of its usual CPU the gateway gets.
func (s *cpuSupply) share() float64 {
	if s.usualCores == 0 {
		return 1
	}
	median, newest := quantile(s.cores[:], 0.5), s.cores[standing-1]
	return max(median, newest) / s.usualCores // One hiccup shows in several readings.
}

func (s *cpuSupply) hasFallen() bool {
	justWoke := s.times[standing-1].Sub(s.wokeAt) < takesEffect
	return !justWoke && s.share() < starvedShare && quantile(s.lags[:], 0.5) >= starvedLag
}

// waitIn returns the mean wait so much later, if the backlog goes on changing as it has. The CPU is enough for so many channels.
func (s *cpuSupply) waitIn(later time.Duration, channels float64) time.Duration {
	const newest = standing - 1
	perSecond := (s.backlogs[newest] - s.backlogs[0]) / s.times[newest].Sub(s.times[0]).Seconds()
	backlog := s.backlogs[newest] + perSecond*later.Seconds()
	return time.Duration(backlog / channels * float64(segmentTime))
}

func (c *Controller) starved() bool {
	g := &c.gauges[CPU]
	return g.late() && c.supply.usualDemand > g.floor && c.supply.hasFallen()
}

// relieveStarved cuts the demand as far as the CPU has been cut, once a later cut would take effect too late.
func (c *Controller) relieveStarved(now time.Time) {
	if !c.starved() {
		c.swamped = false
		return
	}
	g, demand := &c.gauges[CPU], c.demand[CPU]
	fits := max((1-backlogShare)*c.supply.share()*c.supply.usualDemand, g.floor)
	c.swamped = c.supply.waitIn(takesEffect, fits/c.typical[CPU]) >= riskyWait
	if !c.swamped || demand <= over*fits {
		return
	}
	g.good.restoredAt = time.Time{} // This is a new loss of CPU, and no sign that the last recovery went too far.
	g.cut(now, demand, fits)
	g.nextCut = now.Add(segmentTime + deadlines.Gap) // Until then, the delay is that of segments from before the cut.
	const newcomersOnly, establishedToo = false, true
	c.sendAway(now, CPU, fits, newcomersOnly)
	c.sendAway(now, CPU, fits, establishedToo)
}

// closedTo reports whether the gateway is swamped, and has no channel of a lower priority that could make way for this one.
func (c *Controller) closedTo(s *seat) bool {
	return c.swamped && len(c.order) > 0 && s.Priority <= c.order[len(c.order)-1].Priority
}
