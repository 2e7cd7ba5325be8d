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
	// For CPU and the link it is the least, or 0 if it is not known, and more is tried step by step.
	Estimate float64
	// Busy is the share of the resource that is in use, by anyone, or 0 if that is not known.
	Busy float64
	// Delay is how long work waits for it.
	Delay time.Duration
	// Served is a share of the demand that is surely being got through, however fast the delay rises. It may be 0.
	Served float64
	// Lagging says that the gateway itself is slow to read its messages, and that its channels are most of its work.
	Lagging bool
	// Full says that no broadcast should start, whatever the estimate says.
	Full bool
}

// A tuning says what a resource's readings mean.
type tuning struct {
	// Demand grows freely while the delay is under calm, and not at all past late. It is cut before the delay is harmful.
	calm, late, harmful time.Duration
	// usualFloor is a demand so small that shedding it cures nothing, since something else must be causing the delay.
	// laggingFloor takes its place while the readings are Lagging.
	usualFloor, laggingFloor float64
	// shows is how many readings a new channel takes to show in the delay. It is 0 where the estimate is the most.
	shows int
	// shared says that other gateways see the same room, so that this one takes only ownShare of it for each reading.
	shared bool
}

var tunings = [Resources]tuning{
	Fleet:  {calm: 150 * time.Millisecond, late: 350 * time.Millisecond, harmful: 900 * time.Millisecond, shared: true},
	CPU:    {calm: 100 * time.Millisecond, late: 300 * time.Millisecond, harmful: 700 * time.Millisecond, usualFloor: 120 * channelCPU, laggingFloor: 12 * channelCPU, shows: 9},
	Link:   {calm: 100 * time.Millisecond, late: 300 * time.Millisecond, harmful: 800 * time.Millisecond, shows: 13},
	Memory: {calm: 1, late: 1, harmful: 1},
}

const (
	// ObserveEvery is how often Observe must be called. A gauge remembers history readings, and nothing older.
	ObserveEvery, history = 250 * time.Millisecond, 20
	// A longer time between two readings is a pause, and counts as no more. A backlog is no cause for a cut during backlogLasts.
	longestGap, backlogLasts = time.Second, 6 * time.Second
	// A delay stands once standing readings have had it, with no more than one between them that has not.
	standing = 5
	// A refusal or a trim takes effect at the channel's next segment, and so has shown in the delay only after takesEffect.
	takesEffect = 3500 * time.Millisecond
	// A cut leaves drainSlack of what the resource serves unused until its queue has drained, or up to mostSlack, and then calmSlack.
	drainSlack, mostSlack, calmSlack = 0.2, 0.6, 0.1
	// A queue drains if it shrinks by leastDrain seconds a second. One that grows by steepRise is cut at its second reading.
	// Short of that, readings are too noisy to show a rise of more than noisyRise.
	leastDrain, noisyRise, steepRise = 0.1, 1, 2
	// A limit is forgotten once it has kept nobody out, and there has been no queue, for this long.
	forgetLimitAfter = 5 * time.Second
	ownShare         = 0.4
	// Demand may always grow by leastStep while it is calm. A busy machine does more for each waking, so it has room
	// for boldness times what its use is short of brim.
	leastStep, boldness, brim = 0.05, 3, 0.95
)

// A gauge follows one resource. It sets the pace at which demand may grow, and cuts the demand while a queue grows.
// See journal/decisions/overload/one-cut-off.md.
type gauge struct {
	tuning
	// Reading is the last. The arrays have the last few, oldest first, with times and delays in seconds.
	Reading
	times, delays, demands, busy [history]float64
	lagging                      [2]bool

	// pace is the demand up to which new channels are let in before the next reading.
	pace float64
	// limit is infinite unless there has been a cut. served is what the resource then got through, and uncut the limit before.
	limit, served, uncut float64
	// draining says that the queue has not gone since the cut.
	draining bool
	// times count from began. nextCut is when the last has had time to work, and wantedAt when the resource last kept a channel out or trimmed.
	began, cutAt, nextCut, wantedAt time.Time
}

func (g *gauge) exact() bool { return g.shows == 0 }

func (g *gauge) limited() bool { return !math.IsInf(g.limit, 1) }

func (g *gauge) most() float64 {
	if g.exact() {
		return min(g.Estimate, g.limit)
	}
	return g.limit
}

// proof returns the demand beyond which a shortage has been seen to do harm.
func (g *gauge) proof() float64 {
	if g.exact() && !g.draining {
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

// stood returns the delay that so many readings have had, in seconds. A busy process's delay comes and goes.
func (g *gauge) stood(readings int) float64 {
	return min(slices.Sorted(slices.Values(last(g.delays[:], readings+1)))[1], g.Delay.Seconds())
}

// lastSecond returns how many readings cover it. A starved process takes few.
func (g *gauge) lastSecond() (readings int) {
	for readings = 3; readings < standing && g.times[history-1]-g.times[history-readings] < 0.95; {
		readings++
	}
	return readings
}

func (g *gauge) late() bool { return g.stood(g.lastSecond()) >= g.tuning.late.Seconds() }

// rise returns how many seconds the delay has gained a second, from the first half of so many readings to the second.
func (g *gauge) rise(readings int) float64 {
	change := func(values []float64) float64 {
		values = last(values, readings)
		return mean(last(values, readings/2)) - mean(values[:readings/2])
	}
	return change(g.delays[:]) / change(g.times[:])
}

// observe takes a reading. demand is what the channels were taking, and one what a typical one does.
func (g *gauge) observe(now time.Time, r Reading, demand, one float64) {
	g.Reading = r
	g.began = cmp.Or(g.began, now)
	push(g.times[:], now.Sub(g.began).Seconds())
	push(g.delays[:], r.Delay.Seconds())
	push(g.demands[:], demand)
	push(g.busy[:], r.Busy)
	push(g.lagging[:], r.Lagging)
	if g.late() && demand > g.floor() {
		// The pace is a little under the demand, so that a channel that ends makes no room for another.
		g.pace, g.wantedAt = max((1-leastStep)*demand, g.floor()), now
		return
	}
	g.setPace(demand, one)
	if slices.Max(last(g.delays[:], 2)) < g.tuning.late.Seconds() {
		g.raise(now, one)
	}
}

// setPace keeps what has not yet shown in the readings from taking the resource far past its knee.
func (g *gauge) setPace(demand, one float64) {
	switch {
	case g.shared:
		g.pace = demand + max(ownShare*(g.Estimate-demand), over*one)
	case g.exact() || g.Estimate == 0 && g.Busy == 0 && !g.limited():
		g.pace = math.Inf(1)
	default:
		g.pace = max(g.Estimate, g.floor(), g.step(g.shows+1, one))
	}
}

// step returns the demand to try after that of so many readings. Near a known limit the steps are smaller, and any queue stops them.
func (g *gauge) step(readings int, one float64) float64 {
	carried, share, bold := slices.Min(last(g.demands[:], readings)), 1.0, float64(boldness)
	free, stopped := g.calm.Seconds(), g.tuning.late.Seconds()
	if g.limited() {
		share, bold, free, stopped = leastStep, boldness*2.0/3, free/2, free
	}
	// Nothing shows how full a link is until it queues, so it gets a slow start. It queues in bursts, so any of those counts.
	delay := quantile(last(g.delays[:], readings), 0.95)
	if busy := mean(last(g.busy[:], standing-1)); busy > 0 {
		share, delay = max(leastStep, brim/busy-1, bold*(brim-busy)), quantile(last(g.delays[:], standing), 0.5)
		if g.limited() && !g.exact() { // Those that are coming back have begun to show in the use.
			carried = min(mean(last(g.demands[:], readings)), g.demands[history-1])
		}
	}
	quiet := min(max((stopped-delay)/(stopped-free), 0), 1)
	return carried + quiet*max(share*carried, over*one)
}

// raise lifts the limit of a resource that has no queue.
func (g *gauge) raise(now time.Time, one float64) {
	switch {
	case now.Sub(g.wantedAt) > forgetLimitAfter && quantile(g.delays[:], 0.95) < g.tuning.late.Seconds():
		g.limit, g.draining = math.Inf(1), false
	case !g.exact() && now.Sub(g.cutAt) < takesEffect/3 && g.Delay < g.calm/2:
		g.limit = g.uncut // The queue has gone before the cut can have worked, so it had another cause.
	case now.Sub(g.cutAt) < takesEffect*2/3:
	case g.exact():
		g.limit, g.draining = max(g.limit, g.step(history, one)), false
	default:
		g.limit, g.draining = max(min(g.limit, g.demands[history-1]), (1-calmSlack)*g.served, g.pace), false
	}
}

// growth reports whether a queue stands that is not draining, and by how many seconds its delay grows a second.
func (g *gauge) growth(now time.Time) (rise float64, stands bool) {
	if now.Before(g.nextCut) {
		return 0, false
	}
	d := last(g.delays[:], 3)
	if rise = g.rise(2); min(d[2]-d[1], d[1]-d[0]) > steepRise*ObserveEvery.Seconds() && rise > steepRise && !g.exact() {
		return rise, true
	}
	rise = g.rise(g.lastSecond())
	drains := rise < -leastDrain
	if g.draining { // The last cut was deep enough only if the queue will soon be harmless.
		rise = g.rise(history / 2)
		drains = g.stood(g.lastSecond())+rise*takesEffect.Seconds() < g.harmful.Seconds() && rise < -leastDrain
	}
	return min(max(rise, 0), noisyRise), g.late() && !drains
}

// overload returns the share of the demand that is being served, and the slack that a cut should leave. That is 0 if none is needed.
func (g *gauge) overload(now time.Time) (served, slack float64) {
	rise, stands := g.growth(now)
	switch delay, served := g.stood(g.lastSecond()), max(1/(1+rise), g.Served); {
	case stands && delay+rise*segmentTime.Seconds() >= g.harmful.Seconds(), rise > steepRise:
		// No channel is on time until the queue has drained, and callers that give up add to it. So a long one gets more slack.
		return served, min(max(delay/takesEffect.Seconds(), drainSlack), mostSlack)
	case stands && !g.draining && g.limited():
		return served, calmSlack // The limit has risen too far.
	}
	return 1, 0
}

// cut makes a limit of what is left of the demand.
func (g *gauge) cut(now time.Time, served, left float64) {
	g.uncut, g.served, g.limit, g.draining = g.limit, served, left, true
	g.cutAt, g.nextCut, g.wantedAt = now, now.Add(takesEffect), now
}

func last[T any](values []T, n int) []T { return values[len(values)-n:] }

func push[T any](values []T, newest T) {
	copy(values, values[1:])
	values[len(values)-1] = newest
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}
