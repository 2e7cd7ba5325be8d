package scheduler

import (
	"cmp"
	"time"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

const (
	// A chunk may take paceSlack times its usual time, and then progressGrace and the worker's round trip.
	paceSlack     = 1.5
	progressGrace = 150 * time.Millisecond
	// Workers put segments near their end first. So in a busy fleet, or on a full worker, an attempt may also be late by one part in recoverable of the work that is left.
	// Allowing that at any load hedges sick attempts later, and doubles the tail.
	recoverable = 2
	// An attempt that is stuckAfter past that is hedged before others, and under its own operator if need be.
	stuckAfter = time.Second
	// longestQueue leaves a stuck attempt's hedge the time to be listed.
	longestQueue = 2 * time.Second
	// A worker's wait for a chunk is the time until that is queued, and any pause before it is written. One of them is at least half of it.
	starvedAfter = work.SourceTimeout / 2
	// A frame of pre-roll is only decoded, so it counts as this share of one.
	preRollShare = 0.25
	// A pace stays within these, and one attempt moves it by a quarter of at most a doubling or a halving.
	fastestPace, slowestPace = 0.05, 4.0
)

// A pace is how long a channel's segments take to transcode, over their duration. Until one has been timed it is 1.
type pace struct {
	ratio float64
	// speed is that of the workers on which it was timed, or 0. It is at most the usual one, or an overstated speed would make all others look too slow.
	speed float64
	timed bool
}

func (p *pace) of(ms uint32) time.Duration {
	return time.Duration(p.ratio * float64(ms) * float64(time.Millisecond))
}

// on returns the ratio to expect of a worker.
func (p *pace) on(w *Worker) float64 {
	if p.speed == 0 || w.unmeasured > 0 {
		return p.ratio
	}
	return p.ratio * p.speed / w.speed()
}

// suits reports whether a worker would keep up with real time, or else do about as well as most.
func (p *pace) suits(w *Worker) bool { return p.on(w) <= max(1, paceSlack*p.ratio) }

func (p *pace) observe(ratio float64, on *Worker, usualSpeed float64) {
	if p.timed {
		ratio = nudge(p.ratio, ratio)
	}
	p.ratio, p.timed = min(max(ratio, fastestPace), slowestPace), true
	if speed := min(on.speed(), usualSpeed); on.unmeasured == 0 && speed > 0 {
		p.speed = nudge(cmp.Or(p.speed, speed), speed)
	}
}

func nudge(from, to float64) float64 { return from + (min(max(to, from/2), 2*from)-from)/4 }

// expectedWait is how long after a segment's end a worker would finish an attempt that began now.
// Its line takes linePace times the segment's duration to carry the output, and does so while the worker makes it.
func (s *Scheduler) expectedWait(seg *Segment, w *Worker, linePace float64) time.Duration {
	whole, toCome := float64(seg.input.Ms), 0.0
	if seg.stage == arriving {
		whole = max(whole, float64(seg.request.Header.NominalMs))
		toCome = whole - float64(seg.input.Ms)
	}
	ratio := max(s.paceOf(seg).on(w), linePace)
	return w.roundTrip + time.Duration(max(ratio*whole-toCome, ratio*segment.LongestChunkMs/2)*float64(time.Millisecond))
}

// paceOf is for a segment that is to be placed. One that is half in and not timed has probably come from a gateway that failed, and has no time to spare.
func (s *Scheduler) paceOf(seg *Segment) *pace {
	if !seg.channel.pace.timed && s.usualPace.timed && seg.halfIn() {
		return &s.usualPace
	}
	return &seg.channel.pace
}

func (seg *Segment) halfIn() bool { return seg.input.Ms >= seg.request.Header.NominalMs/2 }

type lag uint8

const (
	keepingUp lag = iota
	behind
	stuck
)

// progress follows how far an attempt's output is behind its input.
type progress struct {
	chunks []chunk
	// finished counts the chunks that the worker has finished. The last of them was, or should have been, at finishedAt.
	finished   int
	finishedAt time.Time
	lag        lag
	crawl
	// lagged says that it has been behind at some time, which a worker can choose to be, and laggedEarly that it was before its last chunk.
	lagged, laggedEarly bool
	// starved says that the gateway has kept its source waiting for so long that its worker may give it up.
	starved bool
}

type chunk struct {
	// The chunk runs from fromMs to toMs of the segment.
	fromMs, toMs uint32
	// It runs from fromFrame to toFrame too.
	fromFrame, toFrame uint32
	sentAt             time.Time
	last               bool
	// queued is its worker's backlog when it was sent, if the fleet was full.
	queued time.Duration
}

func (p *progress) sent(now time.Time, input segment.Prefix, last bool) {
	c := chunk{toMs: input.Ms, toFrame: input.Frames, sentAt: now, last: last}
	if n := len(p.chunks); n > 0 {
		c.fromMs, c.fromFrame, p.starved = min(p.chunks[n-1].toMs, c.toMs), min(p.chunks[n-1].toFrame, c.toFrame), p.heldUp(now)
	}
	p.chunks = append(p.chunks, c)
}

// heldUp reports whether the gateway, or its sender, is the likely cause if the attempt is lost.
func (p *progress) heldUp(now time.Time) bool {
	newest := p.chunks[len(p.chunks)-1]
	return p.starved || !newest.last && now.Sub(newest.sentAt) >= starvedAfter
}

func (a *attempt) lags() bool { return a.lag > keepingUp }

// withholds reports whether an attempt finished every chunk but a short last one, and is stuck at that. No load explains it.
func (a *attempt) withholds() bool {
	return a.lag == stuck && a.finished > 0 && a.hasAll() && !a.laggedEarly
}

// catchingUp reports whether an attempt is still at a first chunk of half a segment or more, for which it takes all the cores that it can.
func (a *attempt) catchingUp() bool {
	return a.finished == 0 && a.chunks[0].toMs >= a.seg.request.Header.NominalMs/2
}

// expected returns the latest that a healthy worker would finish the attempt's next chunk.
func (a *attempt) expected() time.Time { return a.expectedAfter(a.finishedAt, a.finished) }

// expectedAfter does the same for any chunk, given when the one before it was finished.
func (a *attempt) expectedAfter(finishedAt time.Time, index int) time.Time {
	c, h := a.chunks[index], a.seg.request.Header
	ms := float64(c.toMs - c.fromMs)
	if h.FrameRate > 0 {
		frameMs := 1e6 / float64(h.FrameRate)
		// Frames can come in a bunch. One more or less is only rounding.
		if ms = max(ms, (float64(c.toFrame-c.fromFrame)-1)*frameMs); index == 0 {
			ms += preRollShare * float64(h.LeadIn) * frameMs
		}
	}
	if a.purpose == purposeDispute {
		ms *= 2
	}
	return later(finishedAt, c.sentAt).Add(a.seg.channel.pace.of(uint32(paceSlack * ms)))
}

// reach takes the worker's word that it has finished the chunks up to ms. Only its results finish the last one.
// Time that it has saved is not kept, and time that it has lost is.
func (a *attempt) reach(now time.Time, ms uint32) {
	for a.finished < len(a.chunks) && a.chunks[a.finished].toMs <= ms && !a.chunks[a.finished].last {
		// The round trip may have been timed at a busy moment.
		a.worker.roundTrip = min(a.worker.roundTrip, max(now.Sub(a.chunks[a.finished].sentAt), 0))
		a.timeChunk(now)
		a.worker.delivery.spell.countChunk(a)
		if a.finishedAt = a.expected(); now.Before(a.finishedAt) {
			a.finishedAt = now
		}
		a.finished++
	}
}

// withGrace returns when a chunk that is expected at some time is overdue.
func (a *attempt) withGrace(expected time.Time, index int) time.Time {
	c := a.chunks[index]
	return later(expected, c.sentAt.Add(c.queued)).Add(progressGrace + a.worker.roundTrip)
}

// chunkDue returns when an attempt must finish its next chunk, if it is to end on time. It reports false in the first half
// of the segment: an engine starts slowly, and one that is started halfway still catches up.
func (s *Scheduler) chunkDue(a *attempt) (due time.Time, owes bool) {
	if seg := a.seg; a.finished == len(a.chunks) || seg.stage == arriving && !seg.halfIn() {
		return due, false
	}
	w, due := a.worker, a.expected()
	if c, nominal := a.chunks[a.finished], a.seg.request.Header.NominalMs; !c.last && c.toMs < nominal && (s.partOfWorker(w).busy || w.booked()) {
		due = due.Add(a.seg.channel.pace.of(nominal-c.toMs) / recoverable)
	}
	return a.withGrace(due, a.finished), true
}

// lagOf asks whether an attempt can still end on time, and deliver each part on time.
func (s *Scheduler) lagOf(a *attempt) lag {
	due, owes := s.chunkDue(a)
	if partDue, owesPart := a.partDue(); owesPart && (!owes || partDue.Before(due)) {
		due, owes = partDue, true
	}
	switch overdue := owes && s.overdue(a.worker, due); {
	case overdue && s.now.Sub(due) > stuckAfter:
		return stuck
	case overdue || s.crawls(a):
		return behind
	}
	return keepingUp
}

// noteQueue follows each chunk. In a full fleet segments start late and in bunches, and a hedge of one that only waits its turn adds to the queue.
// Whatever a worker says of its capacity, it owes the usual one, and real time on all that it has taken.
func (s *Scheduler) noteQueue(a *attempt) {
	if p := s.partOfWorker(a.worker); s.full(p) || p.trims && p.busy {
		a.chunks[len(a.chunks)-1].queued = min(a.worker.backlog(max(a.worker.load.Capacity, a.worker.booking(), s.usualCapacity)), longestQueue)
	}
}

func (w *Worker) booking() (total work.CPU) {
	for _, a := range w.attempts {
		total += a.cost
	}
	return total
}

// backlog is how long a worker needs for the chunks that it has not finished, at that capacity. Credit is a rate, and does not show that.
func (w *Worker) backlog(capacity work.CPU) (total time.Duration) {
	for _, a := range w.attempts {
		if a.finished < len(a.chunks) {
			unfinished := time.Duration(a.chunks[len(a.chunks)-1].toMs-a.chunks[a.finished].fromMs) * time.Millisecond
			total += time.Duration(float64(unfinished) * float64(a.cost) / float64(max(capacity, 1)))
		}
	}
	return total
}

// learn takes the time of an attempt that has made the top rendition, unless the gateway's own lag is in it.
// Its pace is the least that explains when it ended, since it may have waited for any chunk.
func (s *Scheduler) learn(a *attempt) {
	if a.purpose == purposeDispute || a.chunks[0].sentAt.Before(s.laggedAt) {
		return
	}
	ratio := slowestPace
	for _, c := range a.chunks {
		took := s.now.Sub(c.sentAt) - a.worker.roundTrip
		ratio = min(ratio, took.Seconds()*1000/float64(max(a.seg.input.Ms-min(c.fromMs, a.seg.input.Ms), 1)))
	}
	a.seg.channel.pace.observe(ratio, a.worker, s.usualSpeed)
	s.usualPace.observe(ratio, a.worker, s.usualSpeed)
}
