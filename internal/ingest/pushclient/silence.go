package pushclient

import (
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/push"
)

// This file decides how long a gateway may be silent.

// When the whole network is slow, each resend slows it further. So the silence
// that is put up with doubles, up to maxQuiet, with each resend but the first, and after each false suspicion.
const maxQuiet = 4 * push.Quiet

// A machine accepts a connection in one round trip, however busy it is. One that has not done so in connectWithin is probably out of reach.
// Nothing has been sent by then, so it costs little to ask the next gateway too. A segment waits for longer, since its own bytes may hold up the answer.
const connectWithin = 300 * time.Millisecond

// A patience is what a sender's requests have learned of the network's speed. It is safe for concurrent use.
type patience struct {
	mu sync.Mutex
	// quiet is the silence that is put up with, where that is more than push.Quiet.
	quiet time.Duration
	// repeated is when a gateway that had refused was last tried again, and taken when one last took a request.
	repeated, taken time.Time
}

// with returns the silence that a request to a gateway puts up with at first.
func (p *patience) with(g *gateway) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.quiet, min(push.Quiet+g.graceAskedFor(), maxQuiet))
}

func (p *patience) adapt(misjudged bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if misjudged {
		p.quiet = min(2*max(p.quiet, push.Quiet), maxQuiet)
	} else {
		p.quiet -= p.quiet / 4
	}
}

// mayRepeat spaces out the repeats at gateways that have refused. In an outage one segment asks for all that are waiting, until a gateway takes one.
func (p *patience) mayRepeat() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.repeated) < retryPause && time.Since(p.taken) > 2*retryPause {
		return false
	}
	p.repeated = time.Now()
	return true
}

func (p *patience) noteTaken() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken = time.Now()
}

// A silenceTimer fires when a race should try another gateway.
type silenceTimer struct {
	timer *time.Timer
	// quiet is the silence that is put up with.
	quiet time.Duration
	// began is when the silence did, and due when the timer fires.
	began, due time.Time
	// yields says that the wait is for nothing, or for something before a segment's end. The sign that the trailer is owed may then come first.
	yields bool
	// forConnection says that the wait is only for a connection.
	forConnection bool
	hasResent     bool
}

func newSilenceTimer(quiet time.Duration) silenceTimer {
	return silenceTimer{timer: time.NewTimer(quiet), quiet: quiet, yields: true}
}

func (t *silenceTimer) stop() { t.timer.Stop() }

func (t *silenceTimer) wait(d time.Duration) {
	t.due, t.yields, t.forConnection = time.Now().Add(d), false, false
	t.timer.Reset(d)
}

// waitOrEnd is wait, unless the segment ends first.
func (t *silenceTimer) waitOrEnd(d time.Duration) {
	t.wait(d)
	t.yields = true
}

// awaitSign begins a silence.
func (t *silenceTimer) awaitSign() {
	t.began = time.Now()
	t.wait(t.quiet)
}

// awaitConnection ends the silence early, to look whether the gateway has been reached.
func (t *silenceTimer) awaitConnection() {
	t.wait(connectWithin)
	t.forConnection = true
}

// awaitPromise waits for a sign that has been promised in so long. With 0, none is owed before the trailer.
func (t *silenceTimer) awaitPromise(in time.Duration) {
	if t.began = time.Now().Add(in); in > 0 {
		t.waitOrEnd(in + t.quiet - push.Quiet + push.SignMargin)
		return
	}
	t.timer.Stop()
	t.due, t.yields = time.Time{}, true
}

// awaitTrailerSign is called when a segment ends.
func (t *silenceTimer) awaitTrailerSign(roundTrip time.Duration) {
	quiet := t.quiet - push.Quiet + min(push.TrailerQuiet+roundTrip, push.Quiet)
	if t.yields && (t.due.IsZero() || quiet < time.Until(t.due)) {
		t.began = time.Now()
		t.wait(quiet)
	}
}

// backOff follows a resend. Two silent gateways may only share a zone, and twice the wait for the second would stall viewers.
func (t *silenceTimer) backOff() {
	if t.hasResent {
		t.quiet = min(2*t.quiet, maxQuiet)
	}
	if t.hasResent = true; !t.forConnection {
		t.wait(t.quiet)
	}
}

// A suspicion is about the first gateway that a race has left for its silence.
type suspicion struct {
	// gateway is none until then.
	gateway int
	// clearedBy is its attempt, if that has spoken since.
	clearedBy *attempt
	// misjudged says that it has, or that the next gateway was as slow.
	misjudged bool
}

func (s *suspicion) raise(silent *attempt) {
	if silent.doubted = true; s.gateway == none {
		s.gateway = silent.gateway
	}
}

func (s *suspicion) hear(a *attempt) {
	switch {
	case s.gateway == none, a.state == cancelled:
	case s.gateway == a.gateway:
		s.clearedBy, s.misjudged = a, true
	case a.state == sent && time.Since(a.began) >= push.Quiet:
		s.misjudged = true
	}
}

// isCleared reports whether an attempt, which may be nil, has spoken after its gateway was left.
func (s *suspicion) isCleared(a *attempt) bool { return a != nil && a == s.clearedBy }
