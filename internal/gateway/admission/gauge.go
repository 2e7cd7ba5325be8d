package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A Reading is what the gateway has measured of one resource since the last.
type Reading struct {
	// Estimate is what its channels could have. For the fleet and memory that is the most, and is infinite if it is not known.
	// For CPU and the link it is the least, and more is inferred from how busy they are.
	Estimate float64
	// Busy is the share of the resource that is in use, by anyone, or 0 if that is not known.
	Busy float64
	// Delay is how long work waits for it.
	Delay time.Duration
	// Full says that no broadcast should start, whatever the estimate says.
	Full bool
}

// A tuning says what a resource's delay means.
type tuning struct {
	// Capacity grows while the delay is under calm. Past late nothing more is let in, and past harmful segments will soon be lost.
	calm, late, harmful time.Duration
	// patience is how long a harmful delay is taken for a hiccup.
	patience time.Duration
	// floor is a demand so small that shedding it cures nothing. Something else is causing the delay.
	floor float64
	// comfortable is how busy it may become when a limit is raised.
	comfortable float64
	// shows is how many readings a new channel takes to show in Busy, and boldness the share by which demand may grow in that time if there is no delay at all.
	shows    int
	boldness float64
	// largestExcess is the most of the demand that is refused at once for being new.
	largestExcess float64
	// collapses says that being late makes it later, so that new channels are refused until it is not. For CPU that is
	// done slowly, since for a while the readers of a channel that is put off the air cost more than the channel did.
	collapses bool
	// exact says that its readings estimate the most, and do so even in overload.
	exact bool
}

var tunings = [Resources]tuning{
	Fleet: {
		calm: 150 * time.Millisecond, late: 350 * time.Millisecond, harmful: 900 * time.Millisecond, patience: 1500 * time.Millisecond,
		comfortable: 0.95, exact: true,
	},
	CPU: {
		calm: 12 * time.Millisecond, late: 50 * time.Millisecond, harmful: 120 * time.Millisecond, patience: 3 * time.Second,
		floor: 120 * channelCPU, comfortable: 0.9, shows: 3, boldness: 0.4, largestExcess: 0.3,
	},
	Link: {
		calm: 50 * time.Millisecond, late: 150 * time.Millisecond, harmful: 900 * time.Millisecond, patience: 1500 * time.Millisecond,
		floor: 25e6, comfortable: 1, shows: 9, boldness: 0.1, largestExcess: 0.5, collapses: true,
	},
	Memory: {calm: 1, late: 1, harmful: 1, exact: true},
}

const (
	// ObserveEvery is how often Observe must be called.
	ObserveEvery = 250 * time.Millisecond
	// A busy process takes its readings late. One that follows a late delay counts for as long as it took, up to this.
	longestReading = time.Second
	// A delay of this many times harmful wears patience out twice as fast.
	severe = 3
	// A delay must be late for this long before anything is refused.
	lateFor = time.Second
	// A change of level takes effect at the channel's next segment, and so shows in the delay only after this long.
	takesEffect = 2500 * time.Millisecond
	// A cut takes this share of the demand for each multiple of a harmful delay, and for each earlier cut in the same shortage, up to deepestCut.
	cutShare, deepestCut = 0.1, 0.4
	// A demand is in excess if it is this many times what was carried before.
	excess = 1.1
	// A cut also has a backlog to clear. Once it has, the limit rises by up to this factor.
	rebound = 1.25
	// A resource that is less busy than this has plenty of room.
	plenty = 0.85
	// movingSlack is how far past the estimate a broadcast may move to a full gateway.
	movingSlack = 1.3
	// unknownBusy stands in where there is no reading of how busy a resource is.
	unknownBusy = 0.75
	// A limit is probed: each calm reading adds this share more than the one before did.
	probe = 0.0002
	// A limit is dropped, to see whether it still holds, at most this often.
	retryEvery = time.Minute
	// A limit that has kept nobody out for this long is forgotten.
	forgetLimitAfter = 5 * time.Second
)

// A gauge follows one resource, and learns its limit from its delay.
type gauge struct {
	tuning
	// Reading is the last, with Busy and Delay smoothed.
	Reading
	at time.Time
	// usualDelay is the delay over about the last two seconds.
	usualDelay time.Duration
	// past has the backlog at the last few readings, oldest first.
	past [4]float64
	// These say for how long the delay has been so. probeFor is the part of calmFor in which the resource had room.
	calmFor, probeFor, lateFor, harmfulFor time.Duration
	// demands has the demand at each reading that has yet to take effect in full, oldest first.
	demands [takesEffect / ObserveEvery]float64
	// room is the estimate of the most that channels could have.
	room float64
	// proven is the demand that was in effect before the delay last rose.
	proven float64
	// cuts counts them since the delay was last calm.
	cuts int

	// limit is infinite unless the delay has shown one.
	limit float64
	// cutAt is when channels were last put down to the limit. It is zero if none have been since the limit was learned.
	cutAt time.Time
	// retry says that the limit is dropped once the delay has passed, as it last was at retriedAt.
	// Nothing else tells a link that has lost capacity from one that was slow for a while.
	retry     bool
	retriedAt time.Time
	// nextCut is when the last has had time to work.
	nextCut time.Time
	// excusedUntil ends the time in which a backlog is put down to new channels, or to a pause.
	excusedUntil time.Time
	// wantedAt is when the resource last kept a channel out or down.
	wantedAt time.Time
}

// capacity returns the demand up to which channels are let in. A broadcast that moves here from another gateway
// brings the network no new load, and would lose segments. So it is kept out only by a proven shortage,
// or far past the estimate of a gateway that is refusing others.
func (g *gauge) capacity(starting bool) float64 {
	switch {
	case starting || !g.cutAt.IsZero() || g.harmfulFor >= lateFor:
	case g.at.Sub(g.wantedAt) > forgetLimitAfter:
		return math.Inf(1)
	default:
		return max(movingSlack*g.room, g.floor)
	}
	return max(min(g.room, g.limit), g.floor)
}

// A need is what a gauge asks of the controller.
type need uint8

const (
	nothing need = iota
	// shedExcess asks it to refuse the channels that came too recently to have been carried.
	shedExcess
	// stepDown asks it to lower the demand, even that of established channels.
	stepDown
)

// observe takes a reading.
func (g *gauge) observe(now time.Time, r Reading, demand float64) need {
	span := ObserveEvery
	if g.Delay >= g.late {
		span = min(max(now.Sub(g.at), span), longestReading)
	}
	// One reading can be a pause of any length, so it may at most double a delay that is harmful.
	r.Delay = (g.Delay + min(r.Delay, severe*max(g.harmful, g.Delay))) / 2
	latest := r.Busy
	if r.Busy == 0 {
		r.Busy = g.Busy
	} else if g.Busy > 0 {
		r.Busy = g.Busy + (r.Busy-g.Busy)/4
	}
	backlog := r.Delay.Seconds()
	if g.exact {
		backlog *= demand // Fewer channels wait longer for the same queue.
	}
	draining := backlog < g.past[0]*7/8
	g.Reading, g.at, g.past = r, now, [...]float64{g.past[1], g.past[2], g.past[3], backlog}
	copy(g.demands[:], g.demands[1:])
	g.demands[len(g.demands)-1] = demand
	g.usualDelay += (min(r.Delay, g.late) - g.usualDelay) / 6
	g.room = g.estimate(max(latest, r.Busy))
	if g.calmFor, g.probeFor = g.calmFor+ObserveEvery, g.probeFor+ObserveEvery; r.Delay >= g.calm {
		g.calmFor, g.probeFor = 0, 0
	}
	tally(&g.lateFor, r.Delay >= g.late, span, lateFor)
	if r.Delay >= severe*g.harmful {
		span *= 2
	}
	tally(&g.harmfulFor, r.Delay >= g.harmful, span, g.patience)
	steady, mean := slices.Min(g.demands[:]), 0.0
	for _, d := range g.demands {
		mean += d / float64(len(g.demands))
	}
	switch {
	case g.calmFor > 0:
		g.raise(now, steady)
		if g.proven, g.cuts = mean, 0; !g.exact && g.cutAt.IsZero() {
			g.proven = max(mean, min(r.Estimate, demand))
		}
	case g.lateFor == 0 && g.cuts == 0:
		g.proven = max(min(g.proven, mean), steady)
	}
	if g.retry && g.lateFor == 0 {
		g.limit, g.cutAt, g.cuts, g.retry, g.retriedAt = math.Inf(1), time.Time{}, 0, false, now
	}
	if g.lateFor < lateFor || r.Delay < g.late || demand <= g.floor {
		return nothing
	}
	g.limit, g.wantedAt = min(g.limit, demand), now
	switch {
	case draining || now.Before(g.nextCut):
		return nothing
	case g.harmfulFor > g.patience && r.Delay >= g.harmful:
		return stepDown
	}
	return shedExcess
}

// estimate returns the most that channels could have.
func (g *gauge) estimate(busy float64) float64 {
	switch {
	case g.exact:
		return g.Estimate
	case busy == 0:
		return math.Inf(1)
	}
	factor := max(g.comfortable/busy, g.quietGrowth())
	if busy > plenty && g.usualDelay >= g.calm {
		factor = 1
	}
	return max(g.Estimate, factor*g.demands[len(g.demands)-1-g.shows])
}

// quietGrowth returns the factor by which demand may grow on the word of the delay alone. Other programs
// and viewers can keep a resource busy, and yet give way.
func (g *gauge) quietGrowth() float64 {
	if g.Delay >= g.late {
		return 1
	}
	return 1 + g.boldness*max(1-g.usualDelay.Seconds()/g.calm.Seconds(), 0)
}

// tally counts how much longer something has been so than not, up to a little past enough. A busy process's delay comes and goes.
func tally(sum *time.Duration, so bool, span, enough time.Duration) {
	if so {
		*sum = min(*sum+span, enough+2*ObserveEvery)
	} else {
		*sum = max(*sum-ObserveEvery, 0)
	}
}

// target returns the demand to cut to, or the same demand if there is no cause to.
func (g *gauge) target(n need, demand float64) float64 {
	switch {
	case g.exact && g.cuts > 0 && demand < movingSlack*g.Estimate:
		// Other gateways' queues take what this one frees, so following the estimate down would never end.
		if n == stepDown {
			return demand * (1 - cutShare)
		}
	case g.exact && n == stepDown:
		return min(g.Estimate, demand*(1-cutShare))
	case g.exact && demand > 1.05*g.Estimate:
		return g.Estimate
	case n == stepDown:
		return demand * (1 - min(cutShare*(float64(g.cuts)+g.Delay.Seconds()/g.harmful.Seconds()), deepestCut))
	case g.cuts > 0 && !g.exact && (g.collapses || g.at.Sub(g.cutAt) > backlogLasts):
		return demand * (1 - cutShare)
	case g.cuts == 0 && !g.exact && demand > excess*g.proven:
		// A slight delay may be no more than the cost of many starts.
		return max((1-cutShare)*g.proven, demand*(1-g.largestExcess*min(g.Delay.Seconds()/(severe*g.late).Seconds(), 1)))
	case g.cuts == 0 && g.collapses && !g.cutAt.IsZero():
		return demand * (1 - cutShare/2) // The probe has gone too far.
	}
	return demand
}

// raise lifts the limit of a resource that is calm at a steady demand.
func (g *gauge) raise(now time.Time, steady float64) {
	switch {
	case math.IsInf(g.limit, 1):
		return
	case now.Sub(g.wantedAt) > forgetLimitAfter:
		g.limit, g.cutAt = math.Inf(1), time.Time{}
		return
	case g.cuts > 0:
		g.limit = max(g.limit, min(rebound*g.limit, (1-cutShare)*g.proven))
	}
	if g.Busy > g.comfortable {
		g.probeFor = min(g.probeFor, time.Second)
	}
	g.limit += probe * float64(g.probeFor/ObserveEvery) * g.limit
	if now.Sub(g.cutAt) >= takesEffect {
		g.limit = max(g.limit, steady*min(max(g.comfortable/cmp.Or(g.Busy, unknownBusy), math.Sqrt(g.quietGrowth())), growth))
		if g.exact && (g.Busy < plenty || g.usualDelay < g.calm/10) {
			g.limit = max(g.limit, (steady+g.Estimate)/2) // Other gateways see the same room.
		}
	}
}
