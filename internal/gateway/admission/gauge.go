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
	// For CPU and the link it is the least, and more is tried step by step.
	Estimate float64
	// Busy is the share of the resource that is in use, by anyone, or 0 if that is not known.
	Busy float64
	// Delay is how long work waits for it.
	Delay time.Duration
	// Lagging says that the gateway itself is harmfully slow to read its messages, and that its channels are most of its work.
	Lagging bool
	// Full says that no broadcast should start, whatever the estimate says.
	Full bool
}

// A tuning says what a resource's readings mean.
type tuning struct {
	// Demand may grow while the delay is under calm. Past late it is cut at the cost of new channels, and past harmful at that of any.
	calm, late, harmful time.Duration
	// patience is how long a harmful delay is taken for a hiccup.
	patience time.Duration
	// usualFloor is a demand so small that shedding it cures nothing, since something else must be causing the delay.
	// laggingFloor takes its place while the readings are Lagging.
	usualFloor, laggingFloor float64
	// shows is how many readings a new channel takes to show in the delay. It is 0 where the estimate is the most.
	shows int
	// In that time demand may grow by boldness times what its use is short of brim.
	boldness, brim float64
	// A cut takes this share of the demand for each multiple of a harmful delay.
	depth float64
	// shared says that other gateways see the same room, so that this one takes only ownShare of it for each reading.
	shared bool
}

var tunings = [Resources]tuning{
	Fleet: {calm: 150 * time.Millisecond, late: 350 * time.Millisecond, harmful: 900 * time.Millisecond, patience: 3 * time.Second, depth: 0.1, shared: true},
	// A busy machine does more for each waking, so one that is 80% busy carries about half as much again.
	CPU: {
		calm: 100 * time.Millisecond, late: 300 * time.Millisecond, harmful: 700 * time.Millisecond, patience: 3 * time.Second,
		usualFloor: 120 * channelCPU, laggingFloor: 12 * channelCPU, shows: 9, boldness: 3, brim: 0.93, depth: 0.15,
	},
	Link:   {calm: 100 * time.Millisecond, late: 300 * time.Millisecond, harmful: 800 * time.Millisecond, patience: time.Second, shows: 19, boldness: 1, brim: 1, depth: 0.25},
	Memory: {calm: 1, late: 1, harmful: 1},
}

const (
	// ObserveEvery is how often Observe must be called.
	ObserveEvery = 250 * time.Millisecond
	// A longer time between two readings is a pause, and counts as no more. A backlog is no cause for a cut during backlogLasts.
	longestGap, backlogLasts = time.Second, 6 * time.Second
	// A delay stands once it has lasted for standing readings.
	standing = 5
	// A refusal or a trim takes effect at the channel's next segment, and so shows in the delay only after takesEffect.
	takesEffect = 2500 * time.Millisecond
	// A cut takes between these shares of the demand. Past a limit, demand grows by the first in each step.
	leastCut, deepestCut = 0.05, 0.5
	// The demand that was too much is not tried again for firstHold, which doubles each time that it is still too much.
	firstHold, longestHold = 5 * time.Second, 80 * time.Second
	// A limit that has kept nobody out for this long is forgotten.
	forgetLimitAfter = 5 * time.Second
	ownShare         = 0.4
	// A resource that is less busy than plenty has room, whatever was found before. Demand may leap to where it would be fullest.
	plenty, fullest = 0.7, 0.9
)

// A gauge follows one resource. It sets the pace at which demand may grow, and learns a limit from the delay.
type gauge struct {
	tuning
	// Reading is the last. The arrays have the last few, oldest first. unease is the delay in multiples of calm.
	Reading
	delays                           [standing]time.Duration
	lagging                          [standing]bool
	demands, estimates, busy, unease [2 * takesEffect / ObserveEvery]float64
	// harmfulFor is by the clock, since a starved process takes few readings.
	harmfulFor time.Duration

	// pace is the demand up to which new channels are let in before the next reading.
	pace float64
	// limit is infinite unless there has been a cut. proven is the demand that was last carried calmly, and ceiling the one that was cut.
	limit, proven, ceiling float64
	// hold is how long after cutAt the limit stays under the ceiling.
	hold time.Duration
	// cutDelay is the worst delay before the last cut took effect, until it has been calm.
	cutDelay time.Duration
	// nextCut is when the last has had time to work, and wantedAt when the resource last kept a channel out or trimmed.
	cutAt, nextCut, wantedAt time.Time
	good                     knownGood
}

func (g *gauge) exact() bool { return g.shows == 0 }

func (g *gauge) most() float64 {
	if g.exact() {
		return min(g.Estimate, g.limit)
	}
	return g.proof()
}

// proof returns the demand beyond which a shortage has been seen to do harm.
func (g *gauge) proof() float64 {
	if g.exact() && g.harmfulFor == 0 && g.cutDelay == 0 {
		return math.Inf(1)
	}
	return g.limit
}

// floor is the demand below which nothing is cut. Once a cut has gone below the usual one, its limit shows that so little can be too much.
func (g *gauge) floor() float64 {
	if !slices.Contains(g.lagging[:], false) || g.limit < g.usualFloor {
		return g.laggingFloor
	}
	return g.usualFloor
}

func (g *gauge) late() bool { return slices.Min(g.delays[:]) >= g.tuning.late }

func push[T any](last []T, newest T) {
	copy(last, last[1:])
	last[len(last)-1] = newest
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}

// observe takes a reading that covers a span. demand is what the channels were taking, and one what a typical one does.
func (g *gauge) observe(now time.Time, span time.Duration, r Reading, demand, one float64) {
	g.Reading = r
	push(g.delays[:], r.Delay)
	push(g.lagging[:], r.Lagging)
	push(g.demands[:], demand)
	push(g.estimates[:], r.Estimate)
	push(g.busy[:], r.Busy)
	push(g.unease[:], min(r.Delay, g.tuning.late).Seconds()/g.calm.Seconds())
	if now.Sub(g.cutAt) <= takesEffect && g.cutDelay > 0 {
		g.cutDelay = max(g.cutDelay, r.Delay)
	}
	if r.Delay >= g.harmful {
		g.harmfulFor = min(g.harmfulFor+span, g.patience+2*ObserveEvery)
	} else {
		g.harmfulFor = max(g.harmfulFor-ObserveEvery, 0) // A busy process's delay comes and goes.
	}

	usual := quantile(g.delays[:], 0.5)
	if g.late() && demand > g.floor() {
		g.closeToNewcomers(now, demand)
		return
	}
	g.setPace(usual, demand, one)
	if isCalm := usual < g.calm && r.Delay < g.calm; isCalm {
		g.observeCalm(now, one)
	}
	g.pace = max(g.pace, g.restoredPace(now))
}

// closeToNewcomers puts the pace a little under the demand, so that a channel that ends makes no room for another.
func (g *gauge) closeToNewcomers(now time.Time, demand float64) {
	g.pace = max((1-leastCut)*demand, g.floor())
	g.wantedAt = now
}

// observeCalm takes a calm reading as proof that the recent demand can be carried, and lets the limit rise.
func (g *gauge) observeCalm(now time.Time, one float64) {
	recent := g.demands[len(g.demands)/2:]
	g.proven = slices.Min(recent)
	g.cutDelay = 0
	g.raise(now, one)
	g.noteKnownGood(now)
	g.restoreKnownGood(now)
}

// setPace keeps what has not yet shown in the readings from taking the resource far past its knee. usual is the median delay.
func (g *gauge) setPace(usual time.Duration, demand, one float64) {
	shown := len(g.demands) - 1 - g.shows
	switch {
	case g.shared:
		g.pace = demand + max(ownShare*(g.Estimate-demand), over*one)
	case g.exact() || g.Busy == 0:
		g.pace = math.Inf(1)
	default:
		// A few large channels must not wait much longer for the next than many small ones.
		busy, quiet := cmp.Or(quantile(g.busy[shown:], 0.5), g.Busy), max(1-max(mean(g.unease[shown:]), usual.Seconds()/g.calm.Seconds()), 0)
		step := g.demands[shown] * max(fullest/busy-1, g.boldness*(g.brim-busy)) * quiet
		if busy < fullest && quiet > 0.85 {
			step = max(step, over*one)
		}
		g.pace = max(g.Estimate, g.floor(), g.demands[shown]+max(step, 0))
	}
}

// raise lifts the limit of a resource that is calm.
func (g *gauge) raise(now time.Time, one float64) {
	roomy := g.Busy > 0 && g.Busy*g.ceiling < plenty*g.proven
	if now.Sub(g.wantedAt) > forgetLimitAfter || g.proven > (1+leastCut)*g.ceiling {
		g.limit, g.hold = math.Inf(1), 0
	} else if now.Sub(g.cutAt) >= takesEffect {
		next := max(g.proven*max(1+leastCut, (fullest-leastCut)/cmp.Or(g.Busy, 1)), g.proven+over*one)
		if !roomy && now.Sub(g.cutAt) < g.hold {
			next = min(next, (1-leastCut)*g.ceiling)
		}
		g.limit = max(g.limit, next)
	}
}

// target returns the demand to cut to for the sake of the delay, if new channels alone bear the cut, and if any may.
func (g *gauge) target(now time.Time, demand float64) (newcomers, all float64) {
	delay, draining := slices.Min(g.delays[:]), g.Delay < g.delays[0]*7/8
	harmed := g.harmfulFor > g.patience && g.Delay >= g.harmful
	if newcomers, all = math.Inf(1), math.Inf(1); !g.late() && !harmed || draining || now.Before(g.nextCut) {
		return newcomers, all
	}
	if g.cutDelay > 0 && (delay < g.cutDelay*19/20 && !harmed || g.Delay < g.cutDelay*3/4) { // The last cut is working, though slowly.
		g.cutDelay, g.nextCut = delay, now.Add(takesEffect)
		return newcomers, all
	}
	newcomers = max(demand*(1-min(max(g.depth*g.Delay.Seconds()/g.harmful.Seconds(), leastCut), deepestCut)), g.floor())
	if harmed {
		all = newcomers
	} else if g.proven < (1-leastCut)*demand && g.proven > g.floor() {
		newcomers = max(newcomers, g.proven)
	}
	return newcomers, all
}

// cut makes a limit of what is left of a demand. A deep cut has a long backlog to clear.
func (g *gauge) cut(now time.Time, from, to float64) {
	if g.cutDelay == 0 {
		g.hold = min(max(2*g.hold, firstHold), longestHold)
	}
	if !g.good.restoredAt.IsZero() {
		g.good = knownGood{}
	}
	g.limit, g.ceiling, g.cutAt, g.cutDelay = to, from, now, g.Delay
	g.nextCut = now.Add(time.Duration((3 - 2*to/from) * float64(takesEffect)))
}
