package pushclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
)

// This file makes one request, at as many gateways as it takes. Nothing above it repeats a segment that a gateway has failed.

const (
	// retryPause separates two requests to a gateway that failed, and any two repeats at gateways that have refused.
	retryPause = 250 * time.Millisecond
	// ownStall is how late a timer fires before the silence may have been this process's own.
	ownStall = 100 * time.Millisecond
	// none is the index of no gateway.
	none = -1
)

var (
	errNoAnswer = fmt.Errorf("%w: no gateway answered within %s", ingest.ErrUnavailable, deadlines.Answer)
	errSilent   = fmt.Errorf("%w: it has given no sign of life", ingest.ErrUnavailable)
)

// A race is one request's attempts. A silent gateway's attempt is left running beside the next, so a false suspicion
// costs no time. But a segment that is still arriving goes on only to the gateway that has its position.
// One goroutine uses it, and its attempts send it events.
type race struct {
	sender  *Sender
	request *request
	events  chan event
	// lanes has one for each of the route's gateways.
	lanes []lane
	// first is the gateway that was tried first, and latest the one whose silence is being timed.
	first, latest int
	// holder is the attempt that was the last to get the position, or nil.
	holder *attempt

	// arriving is closed when a segment ends, and nil from then on. since is then its ingest, or any other request's start.
	arriving <-chan struct{}
	since    time.Time
	// launched is when the newest attempt began.
	launched time.Time

	silence   silenceTimer
	suspicion suspicion
	// slow is the gateway whose path has been found too slow, or none.
	slow    int
	detours detours
	// failure is returned if no gateway answers.
	failure error
}

// A lane is a race's dealings with one gateway.
type lane struct {
	// attempt is nil unless one is running.
	attempt   *attempt
	restUntil time.Time
	// refused says that the gateway itself turned the last attempt down. Unlike a dead one, it has to read each repeat.
	refused bool
}

// call makes a request, and returns the first answer, or a refusal that stands.
func (s *Sender) call(ctx context.Context, req *request) (reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := s.newRace(req)
	defer r.silence.stop()
	defer func() { s.patience.adapt(r.suspicion.misjudged) }()
	if err := r.noticeEnd(); err != nil {
		return reply{}, err
	}
	r.launch(ctx, r.first)
	for {
		var e *event
		var timedOut bool
		select {
		case <-ctx.Done():
			return reply{}, ctx.Err()
		case <-r.webhookOverdue():
			return reply{}, r.failure
		case <-r.arriving:
		case got := <-r.events:
			e = &got
		case <-r.silence.timer.C:
			timedOut = true
		}
		err := r.noticeEnd()
		switch {
		case err != nil:
		case timedOut:
			r.timeOut(ctx)
		case e == nil, e.attempt != r.lanes[e.attempt.gateway].attempt: // A sign can be read after its attempt has ended.
		case e.sign.kind == noticeOver:
			e.attempt.cancelIfDismissed()
		case e.sign.kind != ended:
			r.hear(ctx, e.attempt, e.sign)
			r.watchPath(ctx, e.attempt, e.sign.received)
		case e.err != nil:
			err = r.fail(ctx, e.attempt, e.err)
		default:
			r.win(e.attempt, e.reply)
			return e.reply, nil
		}
		if err == nil {
			err = r.expire(ctx)
		}
		if err != nil {
			return reply{}, err
		}
	}
}

func (s *Sender) newRace(req *request) *race {
	first := s.route.first()
	r := &race{
		sender: s, request: req, events: make(chan event, 1), lanes: make([]lane, len(s.route.gateways)), first: first,
		since: time.Now(), silence: newSilenceTimer(s.patience.with(s.route.gateways[first])),
		suspicion: suspicion{gateway: none}, slow: none, failure: errNoAnswer,
	}
	if req.segment != nil {
		r.arriving = req.segment.stream.Ended()
	}
	return r
}

// win takes the answer, and chooses the gateway for later requests.
func (r *race) win(a *attempt, got reply) {
	route := r.sender.route
	r.suspicion.hear(a)
	// One that has only waited for the first gateway's decision is no better than it.
	if r.suspicion.isCleared(r.lanes[r.first].attempt) {
		route.settle(r.first)
	} else if a.gateway != r.first {
		route.settle(a.gateway)
	}
	r.sender.patience.noteTaken()
	r.endTrial(a.gateway)
	if route.noteAnswer(a.gateway, r.request.path); got.elsewhere != "" {
		route.takeAdvice(a.gateway, got.elsewhere)
	}
}

// expire returns the failure once no answer can be of use. A segment has one last try when it is overdue:
// it cannot be listed then, but it becomes a gap at once.
func (r *race) expire(ctx context.Context) error {
	switch age := r.age(); {
	case age >= deadlines.Answer:
		return r.failure
	case age < deadlines.Gap, r.running() > 0:
		return nil
	case r.request.segment != nil && r.launched.Sub(r.since) < deadlines.Gap:
		r.launch(ctx, r.sender.route.first())
		return nil
	}
	return r.failure
}

// webhookOverdue fires once an auth webhook that has just failed has had all its time.
func (r *race) webhookOverdue() <-chan time.Time {
	if !errors.Is(r.failure, ingest.ErrAuthWebhook) || r.request.segment != nil {
		return nil
	}
	return time.After(ingest.AdmitWithin - r.age())
}

func (r *race) age() time.Duration {
	if r.arriving != nil {
		return 0
	}
	return time.Since(r.since)
}

// inTime reports whether another attempt could still have the segment listed.
func (r *race) inTime() bool { return r.age() < deadlines.Gap }

func (r *race) isRunning(gateway int) bool { return r.lanes[gateway].attempt != nil }

func (r *race) running() (count int) {
	for i := range r.lanes {
		if r.isRunning(i) {
			count++
		}
	}
	return count
}

// noticeEnd starts a segment's age once it has its trailer, for which its gateway owes a sign. It returns the error of one that broke off.
func (r *race) noticeEnd() error {
	if r.arriving == nil {
		return nil
	}
	now := r.request.segment.stream.Snapshot()
	if now.Trailer == nil {
		return now.Err
	}
	r.arriving, r.since = nil, now.Trailer.Ingested
	r.sender.unanswered.Sent(&r.request.segment.name, r.since)
	var roundTrip time.Duration
	if a := r.lanes[r.latest].attempt; a != nil {
		roundTrip = a.openedIn
	}
	r.silence.awaitTrailerSign(roundTrip)
	return nil
}

// timeOut goes on to another gateway, beside a silent one or after a pause.
func (r *race) timeOut(ctx context.Context) {
	if r.silence.forConnection {
		r.checkConnection(ctx)
		return
	}
	if time.Since(r.silence.due) > ownStall && r.inTime() {
		r.silence.wait(ownStall)
		return
	}
	s, silent := r.sender, r.lanes[r.latest].attempt
	if silent != nil && s.uplink.isQueued() {
		r.silence.wait(retryPause)
		return
	}
	s.route.leave(r.latest)
	if silent != nil {
		r.suspicion.raise(silent)
		if s.cfg.OnSilence != nil {
			s.cfg.OnSilence(r.request.attemptAt(s.route.gateways[r.latest], r.silence.began, errSilent))
		}
	}
	if r.launchNext(ctx) && silent != nil {
		r.silence.backOff()
	}
}

// checkConnection goes on to another gateway if the latest is out of reach. That says nothing of the network's speed, so no patience is doubled.
func (r *race) checkConnection(ctx context.Context) {
	if a := r.lanes[r.latest].attempt; a != nil && a.isOutOfReach() {
		r.launchNext(ctx)
		return
	}
	r.silence.wait(max(time.Until(r.silence.began.Add(r.silence.quiet)), ownStall))
}

// launchNext tries the next gateway that is neither busy with this request nor resting. If there is none, it waits to look again.
func (r *race) launchNext(ctx context.Context) bool {
	for step := 1; step <= len(r.lanes) && r.inTime(); step++ {
		i := (r.latest + step) % len(r.lanes)
		if r.isRunning(i) || time.Until(r.lanes[i].restUntil) > 0 || r.sender.route.isFull(i) {
			continue
		}
		if !r.lanes[i].refused || r.sender.patience.mayRepeat() {
			r.launch(ctx, i)
			return true
		}
	}
	r.silence.wait(retryPause)
	return false
}

func (r *race) launch(ctx context.Context, i int) {
	a, attempting := newAttempt(ctx, i, r.events)
	if r.arriving == nil {
		a.path.since = a.began
	}
	r.latest, r.lanes[i], r.launched = i, lane{attempt: a}, a.began
	if r.silence.awaitSign(); r.request.segment == nil {
		r.silence.awaitConnection()
	}
	s, g := r.sender, r.sender.route.gateways[i]
	trial := r.slow != none && r.slow != i && r.isRunning(r.slow)
	go a.run(ctx, func(report func(sign)) (reply, error) {
		if trial && !s.uplinkIsFree(attempting, g) {
			return reply{}, errNoTrial
		}
		return s.ask(attempting, g, r.request, report)
	})
}
