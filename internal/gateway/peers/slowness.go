package peers

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file measures the gateway's own delays, and collects those of the others. health.Slowness says what follows.

const (
	// A freeze is measured by how late a timer fires, so it can seem up to measureEvery shorter.
	measureEvery = pace.Beat
	// A gateway that is avoided asks the others every spareEvery to leave their copies elsewhere.
	spareEvery = time.Second
)

var avoidedGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "tombola_gateway_avoided", Help: "1 while the gateway sends its channels and viewers to others, because it is much slower than most.",
})

// A slowWatch is safe for concurrent use. It measures nothing until it is started.
type slowWatch struct {
	// delays returns all but the freeze, and others counts the other gateways.
	delays func(now time.Time) health.Delays
	others func() int
	// onsets has a value when other gateways should be asked at once, and turned when this one has begun to be avoided.
	onsets, turned chan struct{}
	// latest can be read without the lock.
	latest atomic.Pointer[slowReading]

	mu sync.Mutex
	// peers is by name.
	peers map[string]peerDelay
	// onsetAt is when this gateway last turned slow.
	onsetAt time.Time
}

type slowReading struct {
	health.Slowness
	at time.Time
	// avoidedSince is zero unless the gateway is avoided.
	avoidedSince time.Time
}

type peerDelay struct {
	health.PeerDelay
	asked time.Time
}

func newSlowWatch(delays func(time.Time) health.Delays, others func() int) *slowWatch {
	return &slowWatch{delays: delays, others: others, onsets: make(chan struct{}, 1), turned: make(chan struct{}, 1), peers: map[string]peerDelay{}}
}

// run measures until ctx ends. It cannot use pace.Repeat, whose sleeps of up to one and a half beats would read as freezes.
func (s *slowWatch) run(ctx context.Context) {
	for pace.Sleep(ctx, pace.After(0, measureEvery)) {
		s.measure()
	}
}

// read does not wait for the timer. After a freeze, requests run before it.
func (s *slowWatch) read() *slowReading {
	last := s.latest.Load()
	switch {
	case last == nil:
		return new(slowReading)
	case time.Since(last.at) < 2*measureEvery:
		return last
	}
	return s.measure()
}

func (s *slowWatch) measure() *slowReading {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	next := slowReading{at: now}
	if last := s.latest.Load(); last != nil {
		next = *last
	}
	elapsed, delays := now.Sub(next.at), s.delays(now)
	if next.at, delays[health.Freeze] = now, elapsed-measureEvery; next.Observe(elapsed, delays) {
		s.onsetAt = now
		signal(s.onsets)
	}
	if next.State() != health.Up {
		maps.DeleteFunc(s.peers, func(_ string, p peerDelay) bool { return now.Sub(p.asked) > answerLife })
		peers := make([]health.PeerDelay, 0, len(s.peers))
		for _, p := range s.peers {
			p.Age = now.Sub(p.asked)
			peers = append(peers, p.PeerDelay)
		}
		next.Compare(peers, s.others())
	}
	s.noteTurn(&next)
	s.latest.Store(&next)
	return &next
}

func (s *slowWatch) noteTurn(r *slowReading) {
	switch avoided := r.State() == health.DownHere; {
	case avoided && r.avoidedSince.IsZero():
		r.avoidedSince = r.at
		signal(s.turned)
		avoidedGauge.Set(1)
		slog.Warn("this gateway is much slower than most, so it is sending its channels and viewers to others", "cause", r.reason())
	case !avoided && !r.avoidedSince.IsZero():
		r.avoidedSince = time.Time{}
		avoidedGauge.Set(0)
		slog.Info("this gateway takes channels and viewers again")
	}
}

func (r *slowReading) reason() string {
	return fmt.Sprintf("%s, with a mean delay of %d ms", r.Cause(), r.Delay().Milliseconds())
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// note takes a gateway's answer to a question that was asked then, or nil. It reports false for a silence that may be this gateway's own fault.
func (s *slowWatch) note(name string, asked time.Time, r *vitals.Readiness) (counts bool) {
	own := s.read()
	s.mu.Lock()
	defer s.mu.Unlock()
	if r == nil && (s.onsetAt.After(asked) || own.Cause() != health.Freeze && own.State() != health.Up) {
		return false
	}
	answer := peerDelay{health.PeerDelay{Silent: true}, asked}
	if r != nil {
		answer.PeerDelay = health.PeerDelay{Delay: time.Duration(r.WaitMs) * time.Millisecond}
	}
	if !asked.Before(s.peers[name].asked) {
		s.peers[name] = answer
	}
	return true
}

// watchSlowness runs until ctx ends.
func (w *Watch) watchSlowness(ctx context.Context, client *vitals.Client) {
	go w.slow.run(ctx)
	for ticks := time.Tick(spareEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-w.slow.onsets:
			for _, peer := range someOf(w.others(), health.Compared) {
				go w.askOne(ctx, client, peer)
			}
		case <-w.slow.turned:
		case <-ticks:
		}
		if w.Avoided() != "" {
			w.Store.AskToBeSpared()
		}
	}
}

// Avoided says why this gateway is sending its channels and viewers to others, or returns "".
func (w *Watch) Avoided() (reason string) {
	if r := w.slow.read(); !r.avoidedSince.IsZero() {
		return r.reason()
	}
	return ""
}

// AvoidedSince returns when that began, or zero.
func (w *Watch) AvoidedSince() time.Time { return w.slow.read().avoidedSince }
