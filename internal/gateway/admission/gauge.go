package admission

import (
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

// A tuning says what a resource's readings mean.
type tuning struct {
	// The limit rises while the delay is under calm. Past late it falls at the cost of new channels, and past harmful at that of any.
	calm, late, harmful time.Duration
	// patience is how long a harmful delay is taken for a hiccup.
	patience time.Duration
	// floor is a demand so small that shedding it cures nothing, since something else must be causing the delay.
	floor float64
	// New channels may make it as busy as comfortable. Once it has had a limit, that leaps only to where it would be as busy as safe, unless there is next to no delay.
	comfortable, safe float64
	// For ceilingLasts after a cut, a limit leaps only to within cutShare of the demand that was too much.
	ceilingLasts time.Duration
	// shows is how many readings a new channel takes to show in Busy, and boldness the share by which demand may grow in that time if there is no delay at all.
	shows    int
	boldness float64
	// A cut takes depth of the demand for each multiple of a harmful delay, up to two. One that only new channels bear takes
	// half of that for each multiple of a late one, up to deepestCut.
	depth, deepestCut float64
	// exact says that its readings estimate the most, and do so even in overload.
	// shared says that other gateways see the same room, so that this one takes only ownShare of it for each reading.
	// erratic says that a delay which is harmful on the whole is often short.
	exact, shared, erratic bool
}

var tunings = [Resources]tuning{
	Fleet: {
		calm: 150 * time.Millisecond, late: 350 * time.Millisecond, harmful: 900 * time.Millisecond, patience: 3 * time.Second,
		safe: 0.95, depth: 0.1, deepestCut: 0.3, exact: true, shared: true,
	},
	// The idle time that a gateway sees may be claimed by every program on its machine, so less of it is safe.
	CPU: {
		calm: 12 * time.Millisecond, late: 50 * time.Millisecond, harmful: 120 * time.Millisecond, patience: 3 * time.Second,
		floor: 120 * channelCPU, comfortable: 0.9, safe: 0.6, ceilingLasts: 10 * time.Second, shows: 3, boldness: 0.4, depth: 0.1, deepestCut: 0.2, erratic: true,
	},
	Link: {
		calm: 100 * time.Millisecond, late: 300 * time.Millisecond, harmful: 800 * time.Millisecond, patience: time.Second,
		comfortable: 0.9, safe: 0.85, shows: 19, boldness: 0.1, depth: 0.2, deepestCut: 0.5,
	},
	Memory: {calm: 1, late: 1, harmful: 1, exact: true},
}

const (
	// ObserveEvery is how often Observe must be called.
	ObserveEvery = 250 * time.Millisecond
	// A longer time between two readings is a pause, and counts as no more. Its backlog is no cause for a cut during pauseLasts.
	pause, pauseLasts = time.Second, 5 * time.Second
	longOver          = 6 * time.Second
	// A delay stands once it has lasted for standing readings.
	standing = 5
	// A refusal or a trim takes effect at the channel's next segment, and so shows in the delay only after takesEffect.
	takesEffect = 2500 * time.Millisecond
	// cutShare is the usual cut.
	cutShare = 0.1
	// A limit is probed: each calm reading adds this share more than the one before did, and four times that with next to no delay.
	// Each cut slows that down, up to mostCuts.
	probe, mostCuts = 0.00005, 4
	// A limit that has kept nobody out for this long is forgotten.
	forgetLimitAfter = 5 * time.Second
	// An exact estimate moves a little all the time. The demand is over it if it is this many times as much.
	over     = 1.05
	ownShare = 0.4
)

// A gauge follows one resource, and learns its limit from its delay.
type gauge struct {
	tuning
	// Reading is the last, with Busy smoothed.
	Reading
	// usualDelay is the delay over about the last two seconds.
	usualDelay time.Duration
	// longDelay is the delay over about the last longOver. A starved process's comes and goes, so that it may never stand.
	longDelay time.Duration
	// These have the last readings, oldest first: as many as make a delay stand, and twice those that have yet to take effect.
	delays    [standing]time.Duration
	estimates [standing]float64
	demands   [2 * takesEffect / ObserveEvery]float64
	// calmFor counts readings. harmfulFor is by the clock, since a starved process takes few.
	calmFor    int
	harmfulFor time.Duration

	// room is the estimate of the most that channels could have, and limit is infinite unless the delay has shown one.
	room, limit float64
	// proven is the demand that was last carried calmly, and ceiling the one at the last cut.
	proven, ceiling float64
	// cuts counts the shortages that have found about the same limit.
	cuts int
	// cutDelay is the worst delay before the last cut took effect, until it has been calm.
	cutDelay time.Duration
	// nextCut is when the last has had time to work, and wantedAt when the resource last kept a channel out or trimmed.
	cutAt, nextCut, wantedAt time.Time
}

// capacity returns the demand up to which new channels are let in.
func (g *gauge) capacity() float64 { return max(min(g.room, g.limit), g.floor) }

// proof returns the demand beyond which a shortage has been seen to do harm.
func (g *gauge) proof() float64 {
	if g.cutAt.IsZero() || g.exact && g.harmfulFor == 0 && g.calmFor > 0 {
		return math.Inf(1)
	}
	return max(g.limit, g.floor)
}

func (g *gauge) late() bool { return slices.Min(g.delays[:]) >= g.tuning.late }

func push[T any](last []T, newest T) {
	copy(last, last[1:])
	last[len(last)-1] = newest
}

// observe takes a reading that covers a span. demand is what the channels were taking, and one what a typical one does.
func (g *gauge) observe(now time.Time, span time.Duration, r Reading, demand, one float64) {
	latest := r.Busy
	if r.Busy == 0 {
		r.Busy = g.Busy
	} else if g.Busy > 0 {
		r.Busy = g.Busy + (r.Busy-g.Busy)/4
	}
	if span > pause && !g.late() {
		g.nextCut = now.Add(pauseLasts)
	}
	g.Reading, g.usualDelay = r, g.usualDelay+(min(r.Delay, g.tuning.late)-g.usualDelay)/6
	g.longDelay += time.Duration(float64(min(r.Delay, 2*g.harmful)-g.longDelay) * min(span, pause).Seconds() / longOver.Seconds())
	push(g.delays[:], r.Delay)
	for push(g.estimates[:], r.Estimate); g.estimates[0] == 0 && r.Estimate > 0; {
		push(g.estimates[:], r.Estimate) // The first reading stands for those before it.
	}
	push(g.demands[:], demand)
	if now.Sub(g.cutAt) <= takesEffect && g.cutDelay > 0 {
		g.cutDelay = max(g.cutDelay, r.Delay)
	}
	if r.Delay >= g.harmful {
		g.harmfulFor = min(g.harmfulFor+min(span, pause), g.patience+2*ObserveEvery)
	} else {
		g.harmfulFor = max(g.harmfulFor-ObserveEvery, 0) // A busy process's delay comes and goes.
	}
	g.room = g.estimate(max(latest, r.Busy), demand, one)

	switch steady := slices.Min(g.demands[len(g.demands)/2:]); {
	case g.late() && demand > g.floor:
		g.calmFor, g.limit, g.wantedAt = 0, min(g.limit, demand), now
	case g.usualDelay >= g.calm && r.Delay >= g.calm:
		g.calmFor = 0
	case r.Delay < g.calm:
		g.calmFor, g.proven, g.cutDelay = g.calmFor+1, steady, 0
		g.raise(now, steady, one)
	}
}

// estimate returns the most that channels could have.
func (g *gauge) estimate(busy, demand, one float64) float64 {
	// What is shared seems to have room whenever another gateway is between two segments.
	switch free := slices.Min(g.estimates[:]) - demand; {
	case g.shared && free > one:
		return demand + max(ownShare*free, over*one)
	case g.shared:
		return demand + free
	case g.exact:
		return g.Estimate
	case busy == 0:
		return math.Inf(1)
	}
	shown := g.demands[len(g.demands)-1-g.shows]
	// Other programs and viewers can keep a resource busy, and yet give way. So demand may also grow on the word of the delay alone.
	if quiet := 1 - g.usualDelay.Seconds()/g.calm.Seconds(); quiet > 0 {
		return max(g.Estimate, shown*g.comfortable/busy, shown*(1+g.boldness*quiet), shown+over*one)
	}
	return max(g.Estimate, shown*max(g.safe/busy, 1))
}

// raise lifts the limit of a resource that is calm at a steady demand.
func (g *gauge) raise(now time.Time, steady, one float64) {
	if now.Sub(g.wantedAt) > forgetLimitAfter || g.cutAt.IsZero() {
		g.limit, g.cutAt, g.cuts = math.Inf(1), time.Time{}, 0
		return
	}
	if g.limit > growth*max(steady, g.ceiling) {
		return
	}
	if g.limit > (1+cutShare)*g.ceiling {
		g.cuts = 1
	}
	step, safe := probe*float64(g.calmFor)/float64(g.cuts*g.cuts), g.safe
	if g.usualDelay < g.calm/4 {
		step, safe = 4*step, max(safe, g.comfortable)
	}
	// A few large channels must not wait much longer for the next than many small ones.
	if g.limit += step * max(g.limit, 4*one); g.Busy > 0 && now.Sub(g.cutAt) >= takesEffect {
		leap := steady * min(safe/g.Busy, growth)
		if now.Sub(g.cutAt) < g.ceilingLasts && g.limit < (1-cutShare)*g.ceiling {
			leap = min(leap, (1-cutShare)*g.ceiling)
		}
		g.limit = max(g.limit, leap)
	}
}

// target returns the demand to cut to for the sake of the delay, if new channels alone bear the cut, and if any may.
func (g *gauge) target(now time.Time, demand float64) (newcomers, all float64) {
	delay, draining := slices.Min(g.delays[:]), g.Delay < g.delays[0]*7/8
	if g.erratic && g.longDelay >= g.harmful && g.Delay >= g.harmful && delay < g.harmful && !now.Before(g.nextCut) {
		all = max(demand*(1-g.deepestCut), g.floor)
		return all, all
	}
	if newcomers, all = math.Inf(1), math.Inf(1); !g.late() || draining || now.Before(g.nextCut) {
		return newcomers, all
	}
	if g.cutDelay > 0 && delay < g.cutDelay*19/20 { // The last cut is working, though slowly.
		g.cutDelay, g.nextCut = delay, now.Add(takesEffect)
		return newcomers, all
	}
	newcomers = demand * (1 - min(g.depth/2*g.Delay.Seconds()/g.tuning.late.Seconds(), g.deepestCut))
	if g.exact {
		newcomers = min(demand*(1-cutShare/2), max(slices.Max(g.estimates[:]), demand*(1-g.deepestCut)))
	}
	if g.proven < (1-cutShare/2)*demand && g.proven > g.floor {
		newcomers = max(newcomers, g.proven)
	}
	if g.harmfulFor > g.patience && delay >= g.harmful {
		all = demand * (1 - g.depth*min(delay.Seconds()/g.harmful.Seconds(), 2))
	}
	return max(newcomers, g.floor), max(all, g.floor)
}

// cut makes a limit of what is left of a demand. A deep cut has a long backlog to clear.
func (g *gauge) cut(now time.Time, from, to float64) {
	if g.cutDelay == 0 {
		g.cuts = min(g.cuts+1, mostCuts)
	}
	g.limit, g.ceiling, g.cutAt, g.cutDelay, g.longDelay = to, from, now, g.Delay, min(g.longDelay, g.harmful/2)
	g.nextCut = now.Add(takesEffect + time.Duration((1-to/from)*float64(3*takesEffect)))
}
