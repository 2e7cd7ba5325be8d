package pushclient

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// This file chooses the gateway that gets a channel's next request. Nothing else changes that choice.

const (
	// homeAfter is more segments than are resent after a pause.
	homeAfter = 5
	// A gateway that has no room is sent nothing for fullFor, however slow the channel's own is. Resending would add to a shortage of bandwidth.
	fullFor = 4 * time.Second
)

// A Target is a gateway that a sender may use.
type Target struct {
	// Base is the URL at which it takes requests, and PublicURL the one by which other gateways refer to it.
	Base, PublicURL string
}

// A gateway is a target, with what its replies have said of it. It is safe for concurrent use.
type gateway struct {
	Target

	mu    sync.Mutex
	clock push.RemoteClock
	// grace is what it last asked to have added to every silence.
	grace time.Duration
}

func (g *gateway) observe(header http.Header) {
	if reading, ok := push.ParseReading(header.Get(push.HeaderClock)); ok {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.clock.Observe(reading, time.Now())
		g.grace = milliseconds(header.Get(push.HeaderGrace))
	}
}

// reading returns what its clock showed at a time, if it has ever replied.
func (g *gateway) reading(at time.Time) (push.Reading, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.clock.At(at)
}

func (g *gateway) graceAskedFor() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.grace
}

// A route is a channel's gateways, in the order in which it tries them. It names them by index, and is safe for concurrent use.
type route struct {
	gateways []*gateway

	mu      sync.Mutex
	current int
	// home has room set aside for the channel: it started the broadcast, or has since taken several segments in a row. It may be none.
	home int
	// lastAnswered has taken the last so many requests.
	lastAnswered, inARow int
	// fullUntil has, for each, when its last refusal for want of room is forgotten.
	fullUntil []time.Time
}

func newRoute(targets []Target) *route {
	r := &route{home: none, fullUntil: make([]time.Time, len(targets))}
	for _, t := range targets {
		r.gateways = append(r.gateways, &gateway{Target: t})
	}
	return r
}

// first returns the gateway that the next request tries first.
func (r *route) first() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.current
}

// settle sends later requests to a gateway.
func (r *route) settle(i int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.current = i
}

// move is settle, unless later requests have moved on already.
func (r *route) move(from, to int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current == from {
		r.current = to
	}
}

// leave sends later requests past a gateway that failed, unless they have moved on already.
func (r *route) leave(i int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for step := 1; r.current == i && step < len(r.gateways); step++ {
		if next := (i + step) % len(r.gateways); !r.isFullLocked(next) {
			r.current = next
		}
	}
}

// takeAdvice leaves a gateway that has asked for that. If the one that it names was not given, the next is tried. A refusal there leads back home.
func (r *route) takeAdvice(from int, publicURL string) {
	to := r.withPublicURL(publicURL)
	if to == none {
		to = (from + 1) % len(r.gateways)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current == from && !r.isFullLocked(to) {
		r.current, r.home = to, from
	}
}

// referredTo returns the gateway that a refusal names, or none. The stream key goes to no address that the broadcaster did not give.
func (r *route) referredTo(refusal error) int {
	if referral, referred := errors.AsType[*ingest.Referral](refusal); referred {
		return r.withPublicURL(referral.URL)
	}
	return none
}

func (r *route) withPublicURL(url string) int {
	return slices.IndexFunc(r.gateways, func(g *gateway) bool { return g.PublicURL == url })
}

// noteAnswer notes which gateway has taken a request.
func (r *route) noteAnswer(i int, path string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fullUntil[i] = time.Time{}
	if i != r.lastAnswered {
		r.lastAnswered, r.inARow = i, 0
	}
	if r.inARow++; r.inARow >= homeAfter || path == push.PathStart || r.home == none {
		r.home = i
	}
}

// noteFull notes that a gateway has no room. It returns the channel's home, or none if it has none now.
func (r *route) noteFull(i int) (home int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.home == i || r.home == none {
		r.home = none
		return none
	}
	if r.fullUntil[i] = time.Now().Add(fullFor); r.current == i {
		r.current = r.home
	}
	return r.home
}

func (r *route) homeGateway() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.home
}

// forgetHome is for a gateway that cannot be reached. It has no room set aside, so the others' refusals stand.
func (r *route) forgetHome(i int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.home == i {
		r.home = none
	}
}

// isFull reports whether a gateway has lately refused a channel that has its home elsewhere.
func (r *route) isFull(i int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.isFullLocked(i)
}

func (r *route) isFullLocked(i int) bool { return r.home != none && time.Now().Before(r.fullUntil[i]) }

// Current returns the base URL of the gateway that gets the next request.
func (s *Sender) Current() string { return s.route.gateways[s.route.first()].Base }

// MoveTo sends later requests to the gateway with that base URL, if there is one. Segments in flight stay where they are.
func (s *Sender) MoveTo(base string) {
	if i := slices.IndexFunc(s.route.gateways, func(g *gateway) bool { return g.Base == base }); i != none {
		s.route.settle(i)
	}
}
