package publisher

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// This file has what only an ingest process needs of a Sender. It signs nothing, and asks the gateways questions.

// askOthersFor is how long a question goes on to further gateways. An SRT caller waits no longer for its handshake.
const askOthersFor = 3 * time.Second

// A Target is a gateway as an ingest process knows it.
type Target struct {
	// Base is the URL at which it takes requests, and PublicURL the one by which other gateways refer to it.
	Base, PublicURL string
}

// NewForwarder returns a sender whose segments the gateways sign. It tries them in order, from the one at which
// the channel's last sender was, if it has had one. There must be at least one.
func NewForwarder(client *http.Client, channel string, targets []Target, last *Sender, onAttempt func(Attempt)) *Sender {
	s := &Sender{cfg: SenderConfig{Client: client, OnAttempt: onAttempt}, channel: channel, unanswered: new(ingest.Unanswered)}
	for _, t := range targets {
		s.gateways = append(s.gateways, gateway{base: t.Base, publicURL: t.PublicURL})
	}
	if last != nil {
		s.unanswered = last.unanswered
		s.MoveTo(last.Current())
	}
	return s
}

// Current returns the base URL of the gateway that gets the next request.
func (s *Sender) Current() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.gateways[s.current].base
}

// MoveTo sends later requests to the gateway with that base URL, if there is one.
func (s *Sender) MoveTo(base string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.gateways, func(g gateway) bool { return g.base == base }); i >= 0 {
		s.current = i
	}
}

// Forward is Stream for an encoder's segment. authorization is the value of that header.
func (s *Sender) Forward(ctx context.Context, seg ingest.Segment, authorization string) (ingest.Result, error) {
	if seg.Overdue > 0 { // Its broadcast may have skipped positions, which were never sent.
		s.unanswered.Sent(&proof.Source{Broadcast: seg.Header.Broadcast, Position: seg.Overdue - 1}, time.Now().Add(-deadlines.Gap))
	}
	got, err := s.stream(ctx, seg.Header, seg.Stream, seg.Opened, []string{authorization})
	return got.result(), err
}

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
			q.askNext(ctx)
		case e := <-q.events:
			switch {
			case e.sign.kind != ended:
				q.silence.Reset(push.Quiet)
			case anotherMayAccept(e.err):
				q.refused(e.err)
				q.askNext(ctx)
			case ctx.Err() == nil:
				q.stayAt(e.gateway)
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
	*Sender
	request *request
	began   time.Time
	events  chan event
	silence *time.Timer
	// first is the gateway that was asked first, and unasked has those that are left, in order.
	first   int
	unasked []int
	running int
	// failure is the refusal that says most, of those so far.
	failure error
}

func (s *Sender) newQuestion(r *request) *question {
	s.mu.Lock()
	defer s.mu.Unlock()
	q := &question{Sender: s, request: r, began: time.Now(), events: make(chan event), silence: time.NewTimer(push.Quiet), first: s.current}
	for step := range s.gateways {
		q.unasked = append(q.unasked, (s.current+step)%len(s.gateways))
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
	q.silence.Reset(push.Quiet)
	post := func(e event) {
		select {
		case q.events <- e:
		case <-ctx.Done():
		}
	}
	go func() {
		got, err := q.attempt(ctx, &q.gateways[i], q.request, func(s sign) { post(event{gateway: i, sign: s}) })
		post(event{i, sign{kind: ended}, got, err})
	}()
}

// refused takes one gateway's failure. If that names another, it is asked next.
func (q *question) refused(err error) {
	q.running--
	if q.failure == nil || weight(err) > weight(q.failure) {
		q.failure = err
	}
	if at := slices.Index(q.unasked, q.referredTo(err)); at > 0 {
		q.unasked[0], q.unasked[at] = q.unasked[at], q.unasked[0]
	}
}

// weight ranks a gateway's verdict on the channel above its own trouble, and that above a failed connection.
func weight(err error) int {
	switch {
	case errors.As(err, new(*url.Error)):
		return 0
	case errors.Is(err, ingest.ErrUnavailable):
		return 1
	}
	return 2
}

// stayAt makes a gateway the current one, unless other requests have moved on already.
func (q *question) stayAt(i int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.current == q.first {
		q.current = i
	}
}
