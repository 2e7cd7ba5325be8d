package pushclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// This file asks an ingest process's questions. Unlike a race, it tries each gateway once, so that an encoder's handshake is answered soon.

// askOthersFor is how long a question goes on to further gateways. An SRT caller waits no longer for its handshake.
const askOthersFor = 3 * time.Second

// Ask posts a body to one gateway after another, each at most once, until one answers or gives a refusal that all would.
// The sender then stays with that gateway. A silent one's request is left running beside the next.
func (s *Sender) Ask(ctx context.Context, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, deadlines.Answer, errNoAnswer)
	defer cancel()
	q := s.newQuestion(&request{path: path, body: body, question: true})
	defer q.silence.Stop()
	for q.askNext(ctx); q.running > 0; {
		select {
		case <-ctx.Done():
			if errors.Is(q.failure, ingest.ErrUnavailable) {
				return nil, q.failure // It says more than the try that was cut short.
			}
			return nil, context.Cause(ctx)
		case <-q.silence.C:
			q.timeOut(ctx)
		case e := <-q.events:
			switch {
			case e.sign.kind != ended:
				q.connecting = nil
				q.silence.Reset(push.Quiet)
			case anotherMayAccept(e.err):
				q.refused(e.err)
				q.askNext(ctx)
			case ctx.Err() == nil:
				s.route.move(q.first, e.attempt.gateway)
				return e.reply.answer, e.err
			}
		}
	}
	return nil, q.failure
}

func anotherMayAccept(err error) bool {
	return errors.Is(err, ingest.ErrUnavailable) || errors.Is(err, ingest.ErrOverloaded) || errors.Is(err, ingest.ErrNoWorkers)
}

// A question is one call of Ask.
type question struct {
	sender  *Sender
	request *request
	began   time.Time
	events  chan event
	silence *time.Timer
	// first is the gateway that was asked first, and unasked has those that are left, in order.
	first   int
	unasked []int
	running int
	// connecting is the last attempt, while the silence is only the wait for its connection.
	connecting *attempt
	// failure is the refusal that says most, of those so far.
	failure error
}

func (s *Sender) newQuestion(r *request) *question {
	q := &question{sender: s, request: r, began: time.Now(), events: make(chan event), silence: time.NewTimer(push.Quiet), first: s.route.first()}
	for step := range s.route.gateways {
		q.unasked = append(q.unasked, (q.first+step)%len(s.route.gateways))
	}
	return q
}

func (q *question) askNext(ctx context.Context) {
	if len(q.unasked) == 0 || time.Since(q.began) > askOthersFor {
		return
	}
	i := q.unasked[0]
	q.unasked = q.unasked[1:]
	q.running++
	q.silence.Reset(connectWithin)
	a, attempting := newAttempt(ctx, i, q.events)
	q.connecting = a
	go a.run(ctx, func(report func(sign)) (reply, error) {
		return q.sender.ask(attempting, q.sender.route.gateways[i], q.request, report)
	})
}

func (q *question) timeOut(ctx context.Context) {
	a := q.connecting
	if q.connecting = nil; a != nil && !a.isOutOfReach() {
		q.silence.Reset(push.Quiet - connectWithin)
		return
	}
	q.askNext(ctx)
}

// refused takes one gateway's failure. If that names another, it is asked next.
func (q *question) refused(err error) {
	q.running--
	if q.failure == nil || weight(err) > weight(q.failure) {
		q.failure = err
	}
	if at := slices.Index(q.unasked, q.sender.route.referredTo(err)); at > 0 {
		q.unasked[0], q.unasked[at] = q.unasked[at], q.unasked[0]
	}
}

// weight ranks a gateway's verdict on the channel above its own trouble, and that above a failed connection.
func weight(err error) int {
	switch {
	case isBroken(err):
		return 0
	case errors.Is(err, ingest.ErrUnavailable):
		return 1
	}
	return 2
}
