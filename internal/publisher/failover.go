package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

const (
	// retryPause separates two requests to a gateway that failed, and any two repeats at gateways that have refused.
	retryPause = 250 * time.Millisecond
	// A segment that is this near its end is sent again at once.
	catchUp = 200 * time.Millisecond
	// ownStall is how late a timer fires before the silence may have been this process's own.
	ownStall = 100 * time.Millisecond
	// When the whole network is slow, each resend slows it further. So the silence
	// that is put up with doubles, up to maxQuiet, with each resend and after each false suspicion.
	maxQuiet = 4 * push.Quiet
)

var (
	errNoAnswer = fmt.Errorf("%w: no gateway answered within %s", ingest.ErrUnavailable, deadlines.Answer)
	errSilent   = fmt.Errorf("%w: it has given no sign of life", ingest.ErrUnavailable)
)

// An event is a sign from one gateway. The last has its reply or its error.
type event struct {
	gateway int
	sign    sign
	reply   reply
	err     error
}

// A race is one request's attempts. A silent gateway's attempt is left running beside the next, so a false suspicion
// costs no time. But a segment that is still arriving goes on only to the first gateway that opens its position.
type race struct {
	*Sender
	request *request
	events  chan event
	lanes   []lane
	// latest is the gateway whose silence is being timed, and running counts the attempts.
	latest, running int

	// arriving is closed when a segment ends, and nil from then on. since is then its ingest, or any other request's start.
	arriving <-chan struct{}
	since    time.Time

	quiet time.Duration
	timer *time.Timer
	// due is when the timer should fire. It is zero while nothing is owed.
	due time.Time
	// promised says that it waits for something that is due before the trailer, such as a sign that a gateway has promised.
	promised bool
	// owedSince is when the silence began.
	owedSince time.Time

	// left is 1 + the first gateway that was left for its silence; misjudged, that it spoke after all, or that the next was as slow.
	left                    int
	misjudged, askedAnother bool
	failure                 error
	// slow is 1 + the gateway whose path has been found too slow.
	slow int
	// askedHome says that a refusal for lack of funds has sent the request back there.
	askedHome bool
}

// A lane is a race's dealings with one gateway.
type lane struct {
	// cancel is set while an attempt is running. dropped says that it has been called.
	cancel  context.CancelFunc
	dropped bool
	began   time.Time
	// spokeAgain says that it spoke after it had been left for its silence.
	spoke, spokeAgain bool
	// openedIn is how long the gateway took to answer the header, which is more than its round trip.
	openedIn  time.Duration
	restUntil time.Time
	// refused says that the gateway itself turned the last attempt down. Unlike a dead one, it has to read each repeat.
	refused bool
	path    pathWatch
}

// call makes a request, at as many gateways as it takes to get an answer.
func (s *Sender) call(ctx context.Context, req *request) (reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &race{Sender: s, request: req, events: make(chan event, 1), lanes: make([]lane, len(s.gateways)), since: time.Now(), failure: errNoAnswer}
	s.mu.Lock()
	first := s.current
	r.quiet = max(s.quiet, min(push.Quiet+s.gateways[first].grace, maxQuiet))
	s.mu.Unlock()
	r.timer = time.NewTimer(r.quiet)
	defer r.timer.Stop()
	defer func() { s.adapt(r.misjudged) }()
	if req.segment != nil {
		r.arriving = req.segment.stream.Ended()
	}
	if err := r.noticeEnd(); err != nil {
		return reply{}, err
	}
	r.launch(ctx, first)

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
		case <-r.timer.C:
			timedOut = true
		}
		err := r.noticeEnd()
		switch {
		case err != nil:
		case timedOut:
			r.timeOut(ctx)
		case e == nil:
		case e.sign.kind != ended:
			r.hear(e.gateway, e.sign)
			r.watchPath(ctx, e.gateway, e.sign.received)
		case e.err != nil:
			err = r.fail(ctx, e.gateway, e.err)
		default:
			// One that has only waited for the first gateway's decision is no better than it.
			if r.hear(e.gateway, e.sign); r.lanes[first].spokeAgain {
				s.settle(first)
			} else if e.gateway != first {
				s.settle(e.gateway)
			}
			r.endTrial(e.gateway)
			if s.answeredBy(e.gateway, req.path); e.reply.elsewhere != "" {
				s.move(e.gateway, e.reply.elsewhere)
			}
			return e.reply, nil
		}
		if age := r.age(); err == nil && (age >= deadlines.Answer || (age >= deadlines.Gap && r.running == 0)) {
			err = r.failure
		}
		if err != nil {
			return reply{}, err
		}
	}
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

func (r *race) wait(d time.Duration) {
	r.due, r.promised = time.Now().Add(d), false
	r.timer.Reset(d)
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
	r.unanswered.Sent(&r.request.segment.name, r.since)
	quiet := r.quiet - push.Quiet + min(push.TrailerQuiet+r.lanes[r.latest].openedIn, push.Quiet)
	if r.due.IsZero() || r.promised && quiet < time.Until(r.due) {
		r.owedSince = time.Now()
		r.wait(quiet)
	}
	return nil
}

// hear takes a sign of life.
func (r *race) hear(i int, s sign) {
	l := &r.lanes[i]
	if l.dropped {
		return
	}
	if s.kind != connected {
		r.misjudged = r.misjudged || r.left == i+1 || (r.left != 0 && !l.spoke && time.Since(l.began) >= push.Quiet)
		l.spoke, l.spokeAgain = true, r.left == i+1
	}
	if r.owedSince = time.Now(); s.kind == opened || s.kind == ended {
		r.noteTaken()
	}
	if o := r.request.segment; s.kind == opened && o.opened != nil {
		o.opened()
		o.opened = nil
	}
	if s.kind != opened || r.arriving == nil {
		r.wait(r.quiet)
		return
	}
	if l.openedIn == 0 {
		l.openedIn = max(time.Since(l.began), 1)
	}
	r.latest, r.due = i, time.Time{}
	if r.timer.Stop(); s.next > 0 {
		r.wait(s.next + r.quiet - push.Quiet + push.SignMargin)
		r.owedSince, r.promised = time.Now().Add(s.next), true
	}
	for k := range r.lanes {
		if other := &r.lanes[k]; k != i && other.cancel != nil {
			other.dropped = true
			other.cancel()
			r.settle(i)
		}
	}
}

// fail goes on to another gateway, or returns a refusal that stands.
func (r *race) fail(ctx context.Context, i int, err error) error {
	dropped, hadOpened, broke := r.lanes[i].dropped, r.lanes[i].openedIn > 0, errors.As(err, new(*url.Error))
	if o := r.request.segment; o != nil && errors.Is(err, ingest.ErrUnavailable) && (!broke || r.lanes[i].spoke) {
		o.gapReported.Store(true)
	}
	r.running--
	r.lanes[i] = lane{restUntil: time.Now().Add(retryPause), refused: !broke}
	switch {
	case dropped:
		return nil
	case errors.Is(err, errNoTrial) && r.running > 0:
		r.latest, r.slow = r.slow-1, 0
		r.putOffTrial()
		return nil
	case errors.Is(err, ingest.ErrOverloaded) && r.askAnother(ctx, i, err):
		return nil
	case errors.Is(err, ingest.ErrOverloaded) && r.running > 0:
		r.wait(r.quiet) // A slow gateway may still list it.
		return nil
	case errors.Is(err, ingest.ErrNoFunds) && r.askHomeToPay(ctx, i):
		r.failure = err
		return nil
	case !errors.Is(err, ingest.ErrUnavailable):
		return err
	default:
		if broke {
			r.forgetHome(i)
		}
		// One that has kept a segment to its last moment was waiting out an outage that all of them have.
		if broke || r.age() < deadlines.Gap {
			r.leave(i)
		}
	}
	r.failure = err
	if spare := r.timeToSpare(); broke && hadOpened && r.running == 0 && spare > 0 {
		r.wait(spare)
		r.promised = true
	} else if next := r.referredTo(err); next >= 0 && r.lanes[next].cancel == nil && !r.lanes[next].refused && r.age() < deadlines.Gap {
		r.settle(next)
		r.launch(ctx, next)
	} else if i == r.latest || r.running == 0 {
		r.launchNext(ctx)
	}
	return nil
}

// timeToSpare is how long a segment whose gateway has died should wait to be sent again. All of that gateway's
// channels move at once. If each caught up at once, those that are nearest their ends would share the workers' cores with all the rest.
func (r *race) timeToSpare() time.Duration {
	if r.arriving == nil {
		return 0
	}
	left := int64(r.request.segment.header.NominalMs) - int64(r.request.segment.stream.Snapshot().Ms)
	return (time.Duration(left)*time.Millisecond - catchUp) * 7 / 10
}

func (r *race) timeOut(ctx context.Context) {
	if time.Since(r.due) > ownStall && r.age() < deadlines.Gap {
		r.wait(ownStall)
		return
	}
	silent := r.lanes[r.latest].cancel != nil
	if silent && r.queued() {
		r.wait(retryPause)
		return
	}
	r.leave(r.latest)
	if silent {
		r.left = cmp.Or(r.left, r.latest+1)
		if r.cfg.OnSilence != nil {
			r.cfg.OnSilence(r.request.attemptAt(&r.gateways[r.latest], r.owedSince, errSilent))
		}
	}
	if r.launchNext(ctx) && silent {
		r.quiet = min(2*r.quiet, maxQuiet)
		r.wait(r.quiet)
	}
}

func (r *race) launch(ctx context.Context, i int) {
	attempting, cancel := context.WithCancel(ctx)
	r.latest, r.lanes[i] = i, lane{cancel: cancel, began: time.Now()}
	if r.running, r.owedSince = r.running+1, time.Now(); r.arriving == nil {
		r.lanes[i].path.since = time.Now()
	}
	r.wait(r.quiet)
	post := func(e event) {
		select {
		case r.events <- e:
		case <-ctx.Done():
		}
	}
	trial := r.slow != 0 && r.lanes[r.slow-1].cancel != nil && r.slow != i+1
	go func() {
		defer cancel()
		if trial && !r.uplinkIsFree(attempting, &r.gateways[i]) {
			post(event{i, sign{kind: ended}, reply{}, errNoTrial})
			return
		}
		got, err := r.attempt(attempting, &r.gateways[i], r.request, func(s sign) { post(event{gateway: i, sign: s}) })
		post(event{i, sign{kind: ended}, got, err})
	}()
}

// launchNext tries the next gateway that is neither busy with this request nor resting. If there is none, it waits to look again.
func (r *race) launchNext(ctx context.Context) bool {
	for step := 1; step <= len(r.lanes) && r.age() < deadlines.Gap; step++ {
		if i := (r.latest + step) % len(r.lanes); r.lanes[i].cancel == nil && time.Until(r.lanes[i].restUntil) <= 0 && r.worthTrying(i) {
			if r.lanes[i].refused && !r.mayRepeat() {
				continue
			}
			r.launch(ctx, i)
			return true
		}
	}
	r.wait(retryPause)
	return false
}

// mayRepeat spaces out the repeats at gateways that have refused. In an outage one segment asks for all that are waiting, until a gateway takes one.
func (s *Sender) mayRepeat() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.repeated) < retryPause && time.Since(s.taken) > 2*retryPause {
		return false
	}
	s.repeated = time.Now()
	return true
}

func (s *Sender) noteTaken() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken = time.Now()
}

// leave sends later requests past a gateway that failed, unless they have moved on already.
func (s *Sender) leave(i int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for step := 1; s.current == i && step < len(s.gateways); step++ {
		if next := (i + step) % len(s.gateways); !s.isFull(next) {
			s.current = next
		}
	}
}

func (s *Sender) adapt(misjudged bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if misjudged {
		s.quiet = min(2*max(s.quiet, push.Quiet), maxQuiet)
	} else {
		s.quiet -= s.quiet / 4
	}
}

func (s *Sender) settle(i int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current = i
}
