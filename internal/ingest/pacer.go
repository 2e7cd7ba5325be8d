package ingest

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/deadlines"
)

const (
	// A stream may get maxLeadMs ahead of the clock, and then send maxSpeedMs of itself a second.
	// Its renditions are held in memory that all channels share.
	maxLeadMs  = 60_000
	maxSpeedMs = 1100
	// A segment that is more than maxLateness late begins a backlog, whose rest needs room or else waits its turn.
	// So 6 s of video leave together unasked, which any fleet that keeps up with real time lists in time.
	maxLateness = 4 * time.Second
	// A shorter segment counts as minCostMs.
	minCostMs = 250
	// Uploads that give way to live ones cost only a position each, so they may get further ahead.
	maxGivenWayMs = 10 * maxLeadMs
)

var errAhead = Reword(ErrTooFast, "the stream's timestamps are a minute ahead of real time, so it is being slowed; send a file with -re, or check the encoder's time base")

// A pacer decides when each of a broadcast's segments may leave, and when its 6 s begin. It holds a stream back by blocking its reader.
type pacer struct {
	encoder *encoder
	idle    *idleTimer

	// speed is the limit. A segment that left before its end is counted with the next, as unpacedMs, since only then is its length known.
	speed          *rate.Limiter
	unpacedMs      int
	burstAllowance burstAllowance
	// givesWay says that the newest segment is made a gap, so as not to hold up a live file. It counts against gapSpeed instead.
	givesWay bool
	gapSpeed *rate.Limiter

	// A whole segment leaves when the last is done, or when turn says that it is due.
	turn    schedule
	backlog backlog
	// realTime says that the segment which ended at lastCut took about its own duration to arrive.
	realTime bool
	lastCut  time.Time
	unread   unreadInput
	file     fileArrival
}

// A fileArrival is that of the upload which is being cut.
type fileArrival struct {
	// at is when its last byte came, and is zero until then. before is that of the file before.
	at, before time.Time
	unread     time.Duration
	liveBehind func() (LiveFile, bool)
}

// A schedule says when a sender's next segment would end in real time.
type schedule struct {
	// due is for one that lasts as long as the last did. It is zero before the first.
	due  time.Time
	last time.Duration
	// maxLate is how far it stays behind for a segment that is late, so that the punctual one behind that does not seem early.
	maxLate time.Duration
}

// pass moves on from a segment. realTime says that it took about its own length to come.
func (s *schedule) pass(ingested time.Time, length time.Duration, realTime bool) {
	if s.due.IsZero() {
		s.due = ingested
	} else if realTime {
		s.dropLead(ingested)
	}
	s.last = max(length, millis(minCostMs))
	s.due = latest(s.due, ingested.Add(-s.maxLate)).Add(s.last)
}

// dueFor is due for a segment that may be shorter.
func (s *schedule) dueFor(length time.Duration) time.Time { return s.due.Add(min(length-s.last, 0)) }

// dropLead is for a sender that has come in real time. Any lead that it had was a backlog.
func (s *schedule) dropLead(now time.Time) { s.due = earliest(s.due, now) }

// inRealTime reports whether media of some length took about that long to come.
func inRealTime(took, length time.Duration) bool { return took >= length*3/4 }

func newPacer(e *encoder) *pacer {
	came := e.request.Came
	return &pacer{
		encoder: e, speed: rate.NewLimiter(maxSpeedMs, maxLeadMs), gapSpeed: rate.NewLimiter(maxSpeedMs, maxGivenWayMs),
		burstAllowance: burstAllowance{slept: came.slept}, turn: schedule{maxLate: maxLateness}, backlog: newBacklog(e), unread: unreadInput{cut: came},
	}
}

// startReading is called once the broadcast is ready for input.
func (p *pacer) startReading() {
	stop, stays := p.encoder.stop, p.encoder.request.Capabilities().NeverReconnects
	p.lastCut, p.idle = time.Now(), p.encoder.server.newIdleTimer(func() {
		if !stays {
			stop(errIdle)
		}
	})
}

// expectLateStart is for an uploader that goes on from elsewhere. Its next file may well be a late retry.
func (p *pacer) expectLateStart() {
	p.turn.due = p.encoder.request.Came.At.Add(-maxLateness)
	p.backlog.onTime.due = p.turn.due
}

// limitSpeed holds back a stream that is too fast, at each segment's first chunk.
func (p *pacer) limitSpeed(c datedChunk, onAir bool) {
	if c.Last {
		p.unpacedMs += int(max(c.Ms, minCostMs))
	}
	if c.Header == nil {
		return
	}
	defer p.holdBack()()
	e := p.encoder
	cost := p.burstAllowance.discount(p.unpacedMs, e.server.present(), p.realTime)
	p.unpacedMs = 0
	if onAir && e.request.Capabilities().isLive() && p.speed.Tokens() < float64(cost) {
		e.server.Report(e.channel, errAhead)
	}
	limit := p.speed
	if p.givesWay = p.mustGiveWay(cost); p.givesWay {
		limit = p.gapSpeed
	}
	_ = limit.WaitN(e.ctx, cost) // A stopped broadcast has little left.
}

// mustGiveWay reports whether an upload's wait for the limit would make a gap of a later file that came in real time.
// That one would be charged too, and so would each behind it. Once one has given way, all do that are before a live file.
func (p *pacer) mustGiveWay(costMs int) bool {
	lackingMs := float64(costMs) - p.speed.Tokens()
	if lackingMs <= 0 || p.file.at.IsZero() || p.file.liveBehind == nil {
		return false
	}
	live, waits := p.file.liveBehind()
	wait := time.Duration((lackingMs + float64(live.Behind.Milliseconds())) / maxSpeedMs * float64(time.Second))
	return waits && (p.givesWay || live.Waited+wait >= deadlines.Gap)
}

// holdBack marks a wait in which no input is read. That is no idleness of the encoder, and no sign of real time.
func (p *pacer) holdBack() (release func()) {
	began := time.Now()
	p.idle.Stop()
	return func() {
		p.lastCut = p.lastCut.Add(time.Since(began))
		p.expectMore()
	}
}

// expectMore restarts the wait for input. A long upload buys the time until the next is due.
func (p *pacer) expectMore() {
	p.idle.restart(IdleTimeout + min(max(time.Until(p.turn.due), 0), millis(maxLeadMs)))
}

// awaitTurn never waits in real time. A stream that is ahead goes one whole segment at a time, so that it takes no more of the workers
// than they can finish in time. lastDone is closed once the one before is decided.
// It reports whether the segment has been given room instead, as part of a backlog.
func (p *pacer) awaitTurn(c *datedChunk, lastDone <-chan struct{}) (hasRoom bool) {
	turn := p.turn.due
	if !c.Last || !c.ingested.IsZero() || p.givesWay || time.Until(turn) <= 0 || closed(lastDone) {
		return false // One whose 6 s have begun cannot wait.
	}
	defer p.holdBack()()
	if p.backlog.takeRoom(c.length(), turn, lastDone) {
		return true
	}
	select {
	case <-lastDone:
	case <-time.After(time.Until(turn)):
	}
	p.backlog.heldUntil = time.Now()
	return false
}

// startDeadline starts the 6 s of a segment that has just been cut.
func (p *pacer) startDeadline(c *datedChunk, hasRoom bool) {
	now := p.encoder.server.present()
	c.unread = p.unread.end(now, c.length())
	switch isFile := !p.file.at.IsZero(); {
	case isFile && hasRoom:
		c.ingested, c.unread = latest(p.file.at, p.backlog.heldUntil), p.file.unread
	case isFile && p.turn.due.After(now.At): // It is ahead of real time, so its wait does not count.
		c.ingested, c.unread = now.At, 0
	case isFile:
		c.ingested, c.unread = latest(p.file.at, p.turn.due), p.file.unread
	case hasRoom:
		c.ingested = now.At.Add(-c.unread - p.backlog.askingTook)
	default:
		c.ingested = now.At.Add(-c.unread)
	}
	c.ingested = p.backlog.undoWait(c.ingested, p.file.at, c.length(), now.At.Sub(p.lastCut))
	p.realTime, p.lastCut = inRealTime(now.At.Sub(p.lastCut), c.length()), now.At
}

// end takes the last chunk of a segment that is submitted, and starts its 6 s unless they have begun. One that has room takes no turn.
func (p *pacer) end(c *datedChunk, hasRoom bool) {
	if p.givesWay {
		c.ingested = time.Now().Add(-deadlines.Gap)
	} else if c.ingested.IsZero() {
		p.startDeadline(c, hasRoom)
	}
	if p.backlog.onTime.pass(c.ingested, c.length(), p.realTime); !hasRoom {
		p.turn.pass(c.ingested, c.length(), p.realTime)
	}
}

// beginFile takes the arrival of an upload that lasts so long. Its segments are dated by that until endFile.
func (p *pacer) beginFile(came UploadArrival, span time.Duration) {
	before := p.file.before
	// One that came in real time was not there before it was due.
	at := came.At.Add(-min(came.Doubt, max(came.At.Sub(before.Add(span)), 0)))
	// One that was here long before the last is not ahead of real time either: the last was late.
	if inRealTime(at.Sub(before).Abs(), span) {
		p.turn.dropLead(at)
		p.backlog.onTime.dropLead(at)
	}
	p.file = fileArrival{at: at, before: at, unread: min(came.Unread, time.Since(at)), liveBehind: came.LiveBehind}
}

func (p *pacer) endFile() { p.file.at = time.Time{} }

// noteStartWait notes that nothing has been read since a chunk was cut, because its broadcast was starting. The rest of its segment had yet to come.
func (p *pacer) noteStartWait(cut Arrival, c datedChunk) {
	held := p.encoder.server.awakeSince(cut)
	if !c.Last {
		held -= millis(c.Header.NominalMs - min(c.Ms, c.Header.NominalMs))
	}
	p.unread.held += max(held, 0)
}
