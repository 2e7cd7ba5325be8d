package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/ration"
)

// A load is the share of the workers' capacity that ladders take. Their checks take about a tenth as much again.
// See journal/decisions/overload/steady-full-fleet.md.
const (
	// New channels are admitted up to admittedLoad. Ladders stay whole up to safeLoad, so that costs may drift a little.
	admittedLoad, safeLoad = 0.90, 0.95
	// Resting rungs wake up to wakeLoad, and so go before new channels.
	wakeLoad = 0.92
	// Past plainOverload no error in the estimates is waited out.
	// Past deepOverload, half of the channels are trimmed.
	plainOverload, deepOverload = 1.05, 1.4
	// Past crowdedLoad, and with fewer than crowdedCores usually free, a few checks at once make healthy workers lag.
	crowdedLoad, crowdedCores = 0.8, 3

	planEvery = 100 * time.Millisecond
	// The fleet is short once a segment has waited this long for room. Less is the remainder of a burst.
	shortAfter = 150 * time.Millisecond
	// What was started by then is over after fullFor.
	fullFor = 3 * time.Second
	// A shortage is over once no segment has waited for shortageEndsAfter. A trim has cleared its backlog after trimWorksAfter.
	shortageEndsAfter, trimWorksAfter = time.Second, deadlines.Gap + fullFor
	// A segment that has waited harmlessWait for room is still listed whole.
	harmlessWait = 1200 * time.Millisecond
	// Each second, the target load falls by targetFall of the whole load for each second that a segment has waited too long.
	// If none waits, it rises by targetRise, and by deepTargetRise of the way back.
	targetFall, targetRise, deepTargetRise = 0.2, 0.01, 0.15
	// Credit is taken and given back with every segment, so it is averaged over heldMeanOf.
	heldMeanOf = 10 * time.Second
	// The last doubtedRoom of the capacity is admitted into only as it stays free, over doubtFor. Or every peak of a noisy estimate would admit a channel.
	doubtedRoom, doubtFor = 0.04, 20 * time.Second
)

// A demand is what ladders take: nominal cores of the fleet, and kbit/s of the gateway's link and memory.
type demand struct{ cores, kbps float64 }

// A planner decides how much this gateway may admit, and which channels lose which renditions.
// Estimates only size a cut. The sole proof that the fleet is short is that segments wait.
type planner struct {
	cuts map[string]int
	// Ladders are trimmed to the affordable share of their bytes.
	affordable float64
	wokeAt     time.Time
	// overstatementSeenAt is when a worker was last found to state far more than it has.
	overstatementSeenAt time.Time
	// otherGateways have reported on the first part of their fleets.
	otherGateways []ration.Report
}

// A partPlan is the planner's state for one part of the fleet.
type partPlan struct {
	report ration.Report
	// heldByOthers is the mean credit that other gateways have held, over averagedFor.
	heldByOthers float64
	averagedFor  time.Duration
	// These are as in Fleet.
	admissible, surplus float64
	// roomToWake is how many cores resting rungs may take before the next plan.
	roomToWake float64
	// busy says that little was free at the last plan, and trims that some gateway cuts ladders.
	busy, trims, crowded bool
	// noRoomAt is when a first attempt last found no room, and safeAt when the load was last safe.
	noRoomAt, safeAt time.Time
	shortage         shortage
}

// A shortage is a run of plans that each found segments waiting for room.
type shortage struct{ began, lastSeen time.Time }

// note takes a plan that has found segments waiting.
func (s *shortage) note(now time.Time) {
	if now.Sub(s.lastSeen) > shortageEndsAfter {
		s.began = now
	}
	s.lastSeen = now
}

// overfull reports whether segments have kept waiting for longer than trimming takes to work.
func (p *partPlan) overfull(now time.Time) bool {
	goesOn := now.Sub(p.shortage.lastSeen) < shortageEndsAfter
	return goesOn && now.Sub(p.shortage.began) > trimWorksAfter
}

// Afford says what share of the bytes of all whole ladders the gateway's link and memory can take.
func (p *planner) Afford(share float64) { p.affordable = share }

// ShareWith takes the latest reports of other gateways.
func (p *planner) ShareWith(others []ration.Report) { p.otherGateways = others }

func (s *Scheduler) plan() {
	s.measureDeliveries()
	var onAir []*channel
	for _, c := range s.channels {
		if c.cut, c.fits = 0, false; s.now.Before(c.onAirUntil) {
			onAir = append(onAir, c)
		}
	}
	slices.SortFunc(onAir, func(a, b *channel) int { return cmp.Or(a.rank.Compare(b.rank), cmp.Compare(a.name, b.name)) })
	for _, p := range s.parts {
		s.planPart(p, slices.DeleteFunc(slices.Clone(onAir), func(c *channel) bool { return s.partOf(c.rateCap) != p }))
	}
	trimBytes(onAir, s.affordable)
	if s.cuts = nil; !slices.ContainsFunc(onAir, func(c *channel) bool { return c.cut > 0 }) {
		return
	}
	s.cuts = map[string]int{}
	for _, c := range onAir {
		if c.cut > 0 {
			s.cuts[c.name] = c.cut
		}
	}
}

// planPart takes a part's channels in the order of their ranks.
func (s *Scheduler) planPart(p *part, channels []*channel) {
	var others []ration.Report
	if p == s.parts[0] {
		others = s.otherGateways
	}
	f := s.fleetOf(p)
	p.measure(f, channels, others)
	pool := ration.NewPool(p.report, others)
	if f.Waited >= shortAfter && f.Free < f.Capacity/plentyShare {
		p.shortage.note(s.now)
		s.tighten(p, pool, f.Waited)
	} else {
		p.relax(pool)
	}
	pool = ration.NewPool(p.report, others)
	p.busy, p.trims = f.Free < f.Capacity/someShare, pool.Load > pool.Target
	p.crowded = pool.Load > crowdedLoad && (1-p.report.Busy)*f.Capacity < crowdedCores
	trimCores(channels, pool)
	for _, c := range channels {
		c.fits = c.cut == 0 && (p.trims || pool.Load <= safeLoad)
	}

	if pool.Load <= safeLoad {
		p.safeAt = s.now
	}
	if p.surplus = 0; s.now.Sub(p.safeAt) > fullFor {
		p.surplus = surplusNewcomers(channels, pool)
	}
}

// measure updates the part's load, and this gateway's share of its capacity.
func (p *partPlan) measure(f Fleet, channels []*channel, others []ration.Report) {
	outage := f.Capacity == 0
	if !outage {
		p.averageCredit(f)
	}
	ours := groupsOf(channels)
	p.report.Channels = ration.Merge(ours)

	// Gateways that cannot be heard may not give way, so what they hold is no part of the capacity.
	theirs, unheard := ration.OthersDemand(others, p.heldByOthers, f.Capacity-f.Credit)
	capacity := f.Capacity - unheard

	p.report.Load = (ration.Sum(ours).Whole + theirs) / max(capacity, cores(1))
	if outage {
		p.report.Load = 0 // It is no overload.
	}
	p.roomToWake = wakeLoad*capacity - theirs - ration.Sum(ours).Whole
	p.followRoom(admittedLoad*capacity-theirs, doubtedRoom*capacity)
}

// groupsOf makes a group of each channel.
func groupsOf(channels []*channel) []ration.Group {
	groups := make([]ration.Group, len(channels))
	for i, c := range channels {
		whole, least := c.demands[0].cores, c.demands[len(c.demands)-1].cores
		groups[i] = ration.Group{Rank: c.rank, Whole: whole, Saving: whole - least}
	}
	return groups
}

// followRoom moves what is admissible toward the room that there is. It falls at once, and rises at once but for the last, doubted part.
func (p *partPlan) followRoom(room, doubted float64) {
	step := doubted * float64(planEvery) / float64(doubtFor)
	p.admissible = min(max(p.admissible+step, room-doubted), room)
}

func (p *partPlan) averageCredit(f Fleet) {
	p.averagedFor = min(p.averagedFor+planEvery, heldMeanOf)
	weight := float64(planEvery) / float64(p.averagedFor)
	p.report.Held += weight * (f.held - p.report.Held)
	p.report.Busy += weight * (1 - f.Free/f.Capacity - p.report.Busy)
	p.heldByOthers += weight * (f.Capacity - f.Credit - p.heldByOthers)
}

// tighten asks for a trim, or for a deeper one, because segments wait.
func (s *Scheduler) tighten(p *part, pool ration.Pool, waited time.Duration) {
	r := &p.report
	r.Scope = max(r.Scope, s.scopeToTrim(p, pool))
	if r.Scope == ration.Nobody {
		return
	}
	if r.Target == 0 {
		r.Target = safeLoad
	}
	if tooLong := waited - s.bearableWait(p, pool.Load); tooLong > 0 {
		r.Target = lowerTarget(*r, pool, tooLong)
	}
}

// lowerTarget returns a report's next target load, given by how much a segment has waited too long.
// It is never under what is left once every ladder in the report's scope is down to its lowest rendition.
func lowerTarget(r ration.Report, pool ration.Pool, tooLong time.Duration) float64 {
	carried := min(r.Target, pool.Load)
	fall := targetFall * pool.Load * tooLong.Seconds() * planEvery.Seconds()
	_, saving := pool.LoadOf(r.Scope)
	lowest := pool.Load - saving
	return min(max(carried*(1-fall), lowest), safeLoad)
}

// scopeToTrim spares channels that fit for a while, since what waits may be only a backlog.
func (s *Scheduler) scopeToTrim(p *part, pool ration.Pool) ration.Scope {
	lasting := s.now.Sub(p.shortage.began) >= deadlines.Gap
	newcomers, _ := pool.LoadOf(ration.Newcomers)
	// After a pause of this gateway's, its channels count twice, since their publishers have sent them to others too.
	woken := s.now.Sub(s.wokeAt) < deadlines.Gap
	switch {
	case !woken && (lasting || pool.Load-newcomers > plainOverload):
		return ration.Everybody
	case lasting || pool.Load > plainOverload:
		return ration.Newcomers
	}
	return ration.Nobody
}

// bearableWait is the longest wait for room that calls for no deeper trim. In a slight shortage a backlog is worked off slowly,
// so that no more channels lose renditions. In a deep one, most have lost some already.
func (s *Scheduler) bearableWait(p *part, load float64) time.Duration {
	switch {
	case load > deepOverload:
		return 0
	case s.now.Sub(s.overstatementSeenAt) < trimWorksAfter:
		return harmlessWait / 3 // The overstated capacity has hidden the shortage, so the backlog is long.
	case load > plainOverload && s.now.Sub(p.safeAt) < trimWorksAfter:
		return 2 * harmlessWait // The backlog is from before the trim took effect.
	}
	return harmlessWait
}

// relax gives renditions back while no segment waits.
func (p *partPlan) relax(pool ration.Pool) {
	r := &p.report
	if r.Scope == ration.Nobody || pool.Load <= r.Target {
		r.Scope, r.Target = ration.Nobody, 0
		return
	}
	rise := targetRise + deepTargetRise*max(admittedLoad-r.Target, 0)
	r.Target = min(r.Target+rise*planEvery.Seconds(), safeLoad)
}

// surplusNewcomers returns the cost of those of this gateway's channels that must leave for the load to be safe.
func surplusNewcomers(channels []*channel, pool ration.Pool) (surplus float64) {
	excess, others := pool.Excess(safeLoad), pool.Others
	for _, c := range channels {
		var newer ration.Group
		newer, others = ration.Below(others, c.rank)
		if excess -= newer.Whole; !c.rank.Newcomer || surplus >= excess {
			break
		}
		surplus += c.demands[0].cores
	}
	return surplus
}
