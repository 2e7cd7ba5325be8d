// Package scheduler decides which workers make each segment's renditions, and which outputs may be listed.
//
// A segment has a job for each rendition. An attempt sends the source to one worker, chunk by chunk, and has a task for
// each job that the worker makes of it. A job gets more tasks when one is lost, falls behind, or must be checked.
//
// The Scheduler routes, hedges and trims. It asks its checker which jobs to check and which outputs to accept, and its
// payroll for tickets. Neither of those knows of the other.
//
// segment.go follows one segment from its Request to its Result.
//
// A Scheduler waits for nothing. Its owner tells it the time, and then passes it events, one at a time.
package scheduler

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/process/pause"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// TickEvery is how often Tick must be called.
	TickEvery = 10 * time.Millisecond
	// A longer pause between events means that the gateway itself stalled.
	ownStallAfter = 80 * time.Millisecond
)

// A Link is a worker's connection. No method waits.
type Link interface {
	Queue(Send)
	// Abort gives the link up. What has come on it is still passed on, and then Disconnect is called.
	Abort()
	// Heard returns when bytes last came from the worker.
	Heard() time.Time
	// CaughtUp reports whether the gateway has written all that it sent, and passed on all that came by t.
	// Until then, silence and lateness may be its own. What comes after t does not put that off.
	CaughtUp(t time.Time) bool
	// Arrived returns how many bytes have reached this machine, read or not.
	Arrived() uint64
	// Kbps returns how fast the worker's line has lately delivered output, or 0.
	Kbps() uint32
}

// A Send is one message to a worker. If it has an Expiry it must not leave later, though the process be paused meanwhile.
type Send struct {
	Kind    transport.Kind
	Head    canon.Value
	Payload []byte
	Expiry  time.Time
	// An Assign has its segment's Owner, and the Evidence that it asks a referee to rule on.
	Owner    Owner
	Evidence []*Output
	// A Recall has its Owner too, and what is needed to check the result.
	Recalled *Recalled
	attempt  *attempt
}

// Stale reports whether the message is no longer worth sending. A link's writer asks once for each, in order and at the last moment.
// If an Assign is stale, it calls Unsent for each of its tasks.
func (m Send) Stale() bool {
	a := m.attempt
	if a == nil {
		return false
	} else if m.Kind == work.KindAssign {
		a.unsent = a.over.Load() || time.Now().After(a.startBy) || !a.seg.mayBuy(a.purpose)
	}
	return a.unsent || m.Kind != work.KindCancel && a.over.Load()
}

// An environment is what a Scheduler shares with its checker and its payroll.
type environment struct {
	now time.Time
	// dice route and sample jobs, so they must be unpredictable to workers.
	dice *rand.Rand
}

// A Scheduler holds one gateway's segments and its view of its workers. It is not safe for concurrent use.
type Scheduler struct {
	environment
	checker checker
	payroll payroll

	freshUntil, sweptAt, plannedAt, pumpedAt time.Time
	// laggedAt is when the gateway last stalled, or read its messages late.
	laggedAt time.Time
	// linkFullUntil is until when workers' lateness is put down to the gateway's own link.
	linkFullUntil time.Time
	pauses        pause.Clock
	market        work.Market

	known             map[proof.Key]*Worker
	workers, referees []*Worker          // those that are linked
	operators         map[string]float64 // the score of failures of each that has any
	engines           map[string]int     // how many of them use each
	likelyCheats      map[proof.Key]int
	// noRoomFor is a cost that no worker has room for, until one's room grows. It is 0 if none is known.
	noRoomFor work.CPU

	segments []*Segment // those that are not done
	waiting  []*Segment // those that lack a task, oldest first
	// unanswered holds the tasks that a later link may answer, oldest first.
	unanswered []*task
	channels   map[string]*channel
	// usualPace is that of all channels together.
	usualPace pace
	// usualSpeed is the median worker's, which a few liars cannot move.
	usualSpeed float64
	// nearLimit is the longest round trip of a worker that is near.
	nearLimit time.Duration
	// usualCapacity is 0 until some worker has delivered.
	usualCapacity work.CPU
	// hedges and trials are how many more jobs may run twice for lagging, and for their worker's probation.
	hedges, trials float64

	planner
	caps

	// RecallMemory is set, if at all, before the first event.
	RecallMemory RecallMemory
	// Counts only ever rise.
	Counts Counts
}

// Counts say what the scheduler has done.
type Counts struct {
	Tasks                                       [purposes]uint64
	Declined, Stalls, Shed, Trimmed, FoundWrong uint64
	// PartReruns counts the outputs that a look back or a second coin had checked again.
	PartReruns uint64
}

// New returns a scheduler that starts nothing until Fresh is called.
func New(payer Payer, dice rand.Source) *Scheduler {
	s := &Scheduler{
		environment: environment{dice: rand.New(dice)}, hedges: leastBurst, trials: trialBurst, planner: planner{affordable: 1}, caps: wholeFleet(),
		known: map[proof.Key]*Worker{}, operators: map[string]float64{}, engines: map[string]int{}, channels: map[string]*channel{},
		RecallMemory: RecallMemory{Limit: math.MaxInt, Count: func(int) {}},
	}
	s.pauses = pause.NewClock(ownStallAfter)
	s.checker = checker{environment: &s.environment, dispatcher: s, counts: &s.Counts}
	s.payroll = payroll{environment: &s.environment, payer: payer}
	return s
}

func (a *attempt) send(kind transport.Kind, head canon.Value, payload []byte) {
	a.worker.link.Queue(Send{Kind: kind, Head: head, Payload: payload, attempt: a})
}

// Fresh allows new attempts until the given time, when the gateway's view of bans goes stale.
func (s *Scheduler) Fresh(until time.Time) { s.freshUntil = until }

// Tick acts on whatever has become overdue.
func (s *Scheduler) Tick() {
	now := s.now
	s.noRoomFor = 0
	for _, w := range slices.Concat(s.workers, s.referees) {
		s.watch(w)
	}
	if now.Sub(s.plannedAt) >= planEvery {
		s.plannedAt = now
		s.plan()
	}
	s.pump()
	for _, seg := range s.segments {
		s.endHolds(seg)
		if seg.stage == ended || seg.stage == rechecking {
			s.settle(seg)
		}
	}
	s.segments = slices.DeleteFunc(s.segments, (*Segment).isDone)
	s.payroll.payDebts()
	if now.Sub(s.sweptAt) >= time.Second {
		s.sweptAt = now
		s.sweep()
	}
}

// TickInterval returns how often Tick should be called. A waking costs more than a tick, so that is seldom unless a listing waits for it.
func (s *Scheduler) TickInterval() time.Duration {
	switch {
	case len(s.segments) == 0:
		return 5 * TickEvery
	case len(s.waiting) > 0 || slices.ContainsFunc(s.segments, func(seg *Segment) bool { return seg.stage != arriving || len(seg.parts) > 0 }):
		return TickEvery
	}
	return judgeEvery
}

// At comes before every event. It takes a stall of the gateway's own out of every worker's time: the
// whole machine may have stalled, and then what they sent meanwhile has not even reached its sockets.
func (s *Scheduler) At(now time.Time) {
	if step := s.pauses.Tick(now); step.Paused() {
		if s.laggedAt = now; step.Total() > lateAfter {
			s.wokeAt = now
		}
		for _, w := range slices.Concat(s.workers, s.referees) {
			w.Excuse(step.Total())
		}
	}
	s.now = now
}

// overdue reports whether a time has passed, and not only for a message that waits unread.
func (s *Scheduler) overdue(w *Worker, due time.Time) bool {
	return s.now.After(due) && w.link.CaughtUp(due)
}

func (s *Scheduler) sweep() {
	s.forgetUnanswered()
	s.recall()
	s.payroll.coverDebts(s.recallable())
	s.findUsualCapacity()
	s.findNearLimit()
	if len(s.workers) > 0 {
		slices.SortFunc(s.workers, func(a, b *Worker) int { return cmp.Compare(a.speed(), b.speed()) })
		s.usualSpeed = s.workers[(len(s.workers)-1)/2].speed()
	}
	for _, w := range slices.Concat(s.workers, s.referees) {
		w.forgetSilences()
		if len(w.attempts) == 0 && s.now.Sub(w.idleAt) > measureEvery {
			w.unmeasured = max(w.unmeasured, 1)
		}
		s.dropStuckDisputes(w)
	}
	s.sweepParts()
	for name, c := range s.channels {
		if s.now.Sub(c.onAirUntil) > time.Minute {
			delete(s.channels, name)
		}
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
