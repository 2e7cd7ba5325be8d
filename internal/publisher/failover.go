package publisher

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

const (
	// After resendFor a segment can only be a gap. Requests in flight get until giveUpAfter to say so.
	resendFor   = 6 * time.Second
	giveUpAfter = 10 * time.Second
	// retryPause separates two requests to a gateway that failed.
	retryPause = 250 * time.Millisecond
	// ownStall is how late a timer fires before the silence may have been this process's own.
	ownStall = 100 * time.Millisecond
	// When the whole network is slow, each resend is paid for again and slows it further. So the silence
	// that is put up with doubles, up to maxQuiet, with each resend and after each false suspicion.
	maxQuiet = 4 * push.Quiet
)

type answer struct {
	gateway int
	reply   reply
	err     error
}

// A race is one request's attempts. A quiet gateway's attempt is left running
// beside the next, so a false suspicion costs no time.
type race struct {
	*Sender
	request *request
	answers chan answer
	lanes   []lane
	latest  int
	running int
	// heard is the time of the last sign of progress, as a time.Duration after request.since.
	heard atomic.Int64
	// left is 1 + the first gateway that was left for its silence; misjudged, that it spoke after all.
	left      atomic.Int64
	misjudged atomic.Bool
}

// A lane is a race's dealings with one gateway.
type lane struct {
	running bool
	// restUntil is a time.Duration after request.since.
	restUntil time.Duration
}

// call makes a request, at as many gateways as it takes to get an answer.
func (s *Sender) call(ctx context.Context, req *request) (reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &race{Sender: s, request: req, answers: make(chan answer, len(s.gateways)), lanes: make([]lane, len(s.gateways))}
	s.mu.Lock()
	first, quiet := s.current, max(s.quiet, push.Quiet)
	s.mu.Unlock()
	defer func() { s.adapt(r.misjudged.Load()) }()
	r.launch(ctx, first)

	failure := fmt.Errorf("%w: no gateway answered within %s", ingest.ErrUnavailable, giveUpAfter)
	askedAnother := false
	due := r.age() + quiet
	timer := time.NewTimer(quiet)
	defer timer.Stop()
	for {
		wait := quiet
		select {
		case <-ctx.Done():
			return reply{}, ctx.Err()
		case a := <-r.answers:
			r.running--
			r.lanes[a.gateway] = lane{restUntil: r.age() + retryPause}
			switch {
			case a.err == nil:
				if a.gateway != first {
					s.settle(a.gateway)
				}
				return a.reply, nil
			case errors.Is(a.err, ingest.ErrOverloaded) && !askedAnother && len(r.lanes) > 1:
				// One gateway may be full while the network is not. Asking them all would add to a real overload.
				askedAnother = true
			case errors.Is(a.err, ingest.ErrOverloaded) && r.running > 0:
				continue // A slow gateway may still list it.
			case !errors.Is(a.err, ingest.ErrUnavailable):
				return reply{}, a.err
			default:
				s.leave(a.gateway)
			}
			failure = a.err
			if a.gateway != r.latest && r.running > 0 {
				continue
			}
			if !r.launchNext(ctx) {
				r.heard.Store(int64(r.age() - quiet))
				wait = retryPause
			}
		case <-timer.C:
			switch silence := r.age() - time.Duration(r.heard.Load()); {
			case silence < quiet:
				wait = quiet - silence
			case r.age()-due > ownStall && r.age() < resendFor:
				wait = ownStall
			default:
				s.leave(r.latest)
				silent := r.lanes[r.latest].running
				if silent {
					r.left.CompareAndSwap(0, int64(r.latest+1))
				}
				if !r.launchNext(ctx) {
					wait = retryPause
				} else if silent {
					quiet = min(2*quiet, maxQuiet)
					wait = quiet
				}
			}
		}
		if age := r.age(); age >= giveUpAfter || (age >= resendFor && r.running == 0) {
			return reply{}, failure
		}
		due = r.age() + wait
		timer.Reset(wait)
	}
}

func (r *race) age() time.Duration { return time.Since(r.request.since) }

func (r *race) alive() { r.heard.Store(int64(r.age())) }

func (r *race) launch(ctx context.Context, i int) {
	r.latest, r.lanes[i].running = i, true
	r.running++
	r.alive()
	go func() {
		spoke := func() {
			if r.alive(); r.left.Load() == int64(i+1) {
				r.misjudged.Store(true)
			}
		}
		got, err := r.attempt(ctx, &r.gateways[i], r.request, spoke)
		if err == nil {
			spoke()
		}
		r.answers <- answer{i, got, err}
	}()
}

// launchNext tries the next gateway that is neither busy with this request nor resting.
func (r *race) launchNext(ctx context.Context) bool {
	age := r.age()
	for step := 1; step <= len(r.lanes) && age < resendFor; step++ {
		if i := (r.latest + step) % len(r.lanes); !r.lanes[i].running && age >= r.lanes[i].restUntil {
			r.launch(ctx, i)
			return true
		}
	}
	return false
}

// leave sends later requests past a gateway that failed, unless they have moved on already.
func (s *Sender) leave(i int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == i {
		s.current = (i + 1) % len(s.gateways)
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
