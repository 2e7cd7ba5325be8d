package scheduler

import (
	"math"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A worker that is behind is doing all that it can, so the work that it then finishes shows its real capacity.
// If that is far under what it states, routing and planning go by what was seen. See journal/decisions/scheduling/delivered-capacity.md.

const (
	// A worker is flat out while most of its attempts, and at least fewestBehind, are later than behindBy. Fewer may just be sick.
	fewestBehind, behindBy = 3, 300 * time.Millisecond
	// A spell of that tells something after shortestSpell. A new one begins after longestSpell, so that old news does not count.
	shortestSpell, longestSpell = time.Second, 10 * time.Second
	// An honest worker's capacity is an estimate too. It is believed if the worker shows this share of it.
	honestShare = 0.6
	// Spells come and go, so a worker that has fallen short of that counts as short for shortFor.
	shortFor = 3 * time.Second
	// A ceiling leaves this share of what was seen for the worker's backlog.
	catchUpShare = 0.1
	// A worker is taken to have at least this share of the usual capacity, so that it gets the work with which to raise its ceiling.
	leastCeilingShare = 0.125
	// While its worker keeps up, a ceiling rises each second by provenRise if the worker is booked up to it, and else by idleRise.
	provenRise, idleRise = 0.1, 0.01
	// An honest machine may be starved for a moment, so its ceiling rises by quickRise to what is usual, or what it has carried. One that falls short again within relapseWithin has no such trust.
	quickRise, relapseWithin = 1.0, time.Minute
)

// A delivery is what this gateway has seen of a worker's capacity.
type delivery struct {
	// stated is the worker's own word. ceiling is the most capacity that is believed, in cores, or 0 if all is.
	stated  work.Load
	ceiling float64
	spell   spell
	// It was last flat out at flatOutAt, and last fell short at shortAt.
	flatOutAt, shortAt time.Time
	// Its ceiling was last set at cappedAt. mayBeStarved says that this was its first shortfall lately, and left it far under what is usual.
	cappedAt     time.Time
	mayBeStarved bool
}

// A spell is a time for which a worker has been flat out. Each plan that finds it otherwise empties the spell.
type spell struct {
	since time.Time
	// finished is the work that it has done for this gateway, in nominal core-seconds.
	finished float64
	// These are sums over the spell's plans, of the cores that this gateway had booked, and that all had.
	bookedHere, bookedByAll float64
	// best is the highest capacity that it has shown. Later figures lack the work that hedges have cancelled.
	best float64
}

func (s *spell) lasted(now time.Time) time.Duration {
	if s.bookedHere == 0 {
		return 0
	}
	return now.Sub(s.since)
}

// capacity takes it that other gateways have had as much work done for what they had booked.
func (s *spell) capacity(now time.Time) float64 {
	return s.finished / now.Sub(s.since).Seconds() * s.bookedByAll / s.bookedHere
}

// countChunk takes the report of an attempt's next chunk.
func (s *spell) countChunk(a *attempt) {
	c := a.chunks[a.finished]
	s.finished += cores(a.cost) * float64(c.toMs-c.fromMs) / 1000
}

// countResult takes one of an attempt's results, which finishes that rendition's share of the chunks that are left.
func (s *spell) countResult(a *attempt) {
	for _, c := range a.chunks[a.finished:] {
		s.finished += cores(a.cost) / float64(len(a.profiles)) * float64(c.toMs-c.fromMs) / 1000
	}
}

func (d *delivery) heldByOthers() work.CPU { return d.stated.Capacity - d.stated.Credit }

// believed takes what is not believed of the capacity off the credit too.
func (d *delivery) believed() work.Load {
	if d.ceiling == 0 {
		return d.stated
	}
	capacity := min(d.stated.Capacity, max(work.CPU(math.Round(d.ceiling*float64(work.Core))), 1))
	return work.Load{Capacity: capacity, Credit: capacity - min(d.heldByOthers(), capacity)}
}

// noteShortfall judges a spell sooner than setCeiling does, so that a cause which all workers share shows before any gets a ceiling.
func (d *delivery) noteShortfall(now time.Time) {
	if d.spell.lasted(now) < shortestSpell/2 {
		return
	}
	if seen := max(d.spell.best, d.spell.capacity(now)); seen < honestShare*cores(d.stated.Capacity) {
		d.shortAt = now
	}
}

// measureDeliveries comes before each plan.
func (s *Scheduler) measureDeliveries() {
	for _, w := range s.workers {
		w.delivery.noteShortfall(s.now)
	}
	fewFallShort := s.fewFallShort()
	for _, w := range s.workers {
		if fewFallShort {
			s.setCeiling(&w.delivery)
			s.capOnTrial(w)
			s.capOnFewAttempts(w)
		}
		s.followSpell(w)
	}
}

// fewFallShort reports whether most workers deliver. If they do not, the cause may be the gateway's own link or CPU.
func (s *Scheduler) fewFallShort() bool {
	working, short := 0, 0
	for _, w := range s.workers {
		if s.now.Sub(w.delivery.shortAt) < shortFor {
			short++
		}
		if len(w.attempts) > 0 {
			working++
		}
	}
	return 2*short < working
}

func (s *Scheduler) setCeiling(d *delivery) {
	if d.spell.lasted(s.now) < shortestSpell {
		return
	}
	d.spell.best = max(d.spell.best, d.spell.capacity(s.now))
	seen := max(d.spell.best, leastCeilingShare*cores(s.usualCapacity))
	if doubted := d.believed() != d.stated; doubted || seen < honestShare*cores(d.stated.Capacity) {
		s.capAt(d, seen)
	}
}

func (s *Scheduler) capAt(d *delivery, seen float64) {
	if since := s.now.Sub(d.cappedAt); since > shortestSpell {
		d.mayBeStarved = since > relapseWithin
	}
	d.ceiling, d.cappedAt = (1-catchUpShare)*seen, s.now
	if d.mayBeStarved = d.mayBeStarved && seen < honestShare*cores(s.usualCapacity); !d.mayBeStarved {
		s.overstatementSeenAt = s.now
	}
}

// capOnTrial is for a worker that was flat out, and was ejected. Hedges may have ended its spell before that told its capacity.
// So it must show anew that it is larger than most.
func (s *Scheduler) capOnTrial(w *Worker) {
	d := &w.delivery
	if w.onTrial() && s.now.Sub(d.flatOutAt) < shortFor && d.believed().Capacity > s.usualCapacity {
		d.ceiling = cores(s.usualCapacity)
	}
}

// capOnFewAttempts is for a worker that so many gateways share that none has enough attempts on it for a spell. If it holds far more
// than most workers can do, and all of this gateway's few are far behind, it counts for half of what it holds.
func (s *Scheduler) capOnFewAttempts(w *Worker) {
	d, usual, few := &w.delivery, cores(s.usualCapacity), len(w.attempts)
	if usual == 0 || few == 0 || few >= fewestBehind || s.now.Sub(d.cappedAt) < shortestSpell {
		return
	}
	booked := cores(w.booking() + d.heldByOthers())
	if honestShare*min(booked, cores(d.believed().Capacity)) > usual && w.attemptsBehind(s.now, 2*behindBy) == few {
		s.capAt(d, max(usual, booked/2))
	}
}

// followSpell goes on with a worker's spell, or ends it.
func (s *Scheduler) followSpell(w *Worker) {
	d, behind := &w.delivery, w.attemptsBehind(s.now, behindBy)
	if keepsUp := w.attemptsBehind(s.now, 0) == 0; keepsUp {
		w.raiseCeiling(s.usualCapacity)
	}
	booked := w.booking() + d.heldByOthers()
	halfFull := 2*booked >= min(w.load.Capacity, s.usualCapacity) // An emptier one is behind for some other cause.
	flatOut := halfFull && behind >= fewestBehind && 2*behind > len(w.attempts)
	if !flatOut || s.now.Sub(d.spell.since) > longestSpell {
		d.spell = spell{since: s.now}
		return
	}
	d.flatOutAt = s.now
	d.spell.bookedHere += cores(w.booking())
	d.spell.bookedByAll += cores(booked)
}

func (w *Worker) attemptsBehind(now time.Time, by time.Duration) (behind int) {
	for _, a := range w.attempts {
		if a.finished < len(a.chunks) && now.Sub(a.expected()) > by+w.roundTrip {
			behind++
		}
	}
	return behind
}

func (w *Worker) raiseCeiling(usual work.CPU) {
	d, rise := &w.delivery, idleRise
	if d.mayBeStarved && d.ceiling < cores(max(usual, w.carried)) {
		rise = quickRise
	} else if w.booked() || w.room() < work.Core { // Less may fit no ladder.
		rise = provenRise
	}
	d.ceiling *= 1 + rise*planEvery.Seconds()
	if d.ceiling > cores(maxCapacity) {
		d.ceiling = 0
	}
}
