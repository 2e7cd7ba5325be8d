// Package ownlink watches a gateway's own network link, and keeps media from filling it.
//
// A full link drops the packets of leases, commits and signs of life as it drops any others, and the queue that does so is
// seldom on this machine. So the only cure is to send and to receive less. The gateway gives things up in this order:
// hedges, other gateways' copies and fetches, viewers' media, and last its own channels.
// See journal/decisions/gateways/full-link.md.
package ownlink

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	readEvery = 100 * time.Millisecond
	// Cuts are cutEvery apart, so that each has the time to show.
	cutEvery = 200 * time.Millisecond
	// A link that is still full after overloadedAfter is too narrow for the gateway's own channels.
	overloadedAfter = 800 * time.Millisecond
	// It counts as full all along unless it has a break of breakFor.
	breakFor = 500 * time.Millisecond
	// A link is spared until it has neither been full nor held a viewer back for restFor.
	restFor = 3 * time.Second
	// askEvery renews the request to be spared well before it lapses.
	askEvery = 2 * time.Second
	// lossDelay is about what a message loses if one of its packets is dropped.
	lossDelay = 200 * time.Millisecond
)

var fills = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_gateway_link_fills_total", Help: "Times that the gateway's own link has filled, after a time with room."})

// Config is what a Monitor needs of its gateway.
type Config struct {
	// Conns returns the gateway's connections with ledger nodes and other gateways.
	Conns func() []Conn
	// OnFull is called at each reading that finds the link full. It must not block.
	OnFull func()
	// OnCut is called at each that finds most nodes out of reach, or only just back. What is late then says nothing of the link's room.
	OnCut func()
	// AskToBeSpared is called every two seconds while the link should get no media that another gateway can take.
	AskToBeSpared func()
	// OthersHaveRoom reports whether most other gateways have not asked for that.
	OthersHaveRoom func() bool
}

// A Monitor is safe for concurrent use.
type Monitor struct {
	Config
	viewers allowance
	delay   atomic.Int64
	full    atomic.Bool

	// The rest belongs to Run.
	paths paths
	// The link was full from fullSince to fullAt, and last had too little room at shortAt.
	fullSince, fullAt, shortAt time.Time
	cutAt, askedAt             time.Time
	// cuts counts those of the viewers' allowance since fullSince.
	cuts int
}

// New returns a monitor whose link has room.
func New(config Config) *Monitor { return &Monitor{Config: config} }

// Run watches the link until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	pace.Repeat(ctx, readEvery, func() { m.step(time.Now()) })
}

func (m *Monitor) step(now time.Time) {
	if m.paths.read(m.Conns()) {
		m.OnCut()
	}
	m.viewers.measure(readEvery)
	link := m.paths.judge()
	if m.full.Store(link.Full); link.Full {
		m.noteFull(now, link)
		m.OnFull()
	}
	if link.Full || m.viewers.holdsBack(now) {
		m.shortAt = now
	}
	resting := now.Sub(m.shortAt) < restFor
	if resting && now.Sub(m.askedAt) >= askEvery {
		m.askedAt = now
		m.AskToBeSpared()
	}
	switch {
	case !resting || !m.OthersHaveRoom(): // Viewers with nowhere better to go keep their share, and admission sends channels away.
		m.viewers.lift()
	case !link.Full:
		m.viewers.raise(readEvery)
	case now.Sub(m.cutAt) > cutEvery-readEvery/2:
		m.viewers.cut(m.cuts)
		m.cutAt, m.cuts = now, m.cuts+1
	}
	if link.Full && now.Sub(m.fullSince) >= overloadedAfter && !m.viewers.mayBeCut() {
		m.delay.Store(int64(link.Queue + lossDelay))
	} else if now.Sub(m.fullAt) > breakFor {
		m.delay.Store(0)
	}
}

func (m *Monitor) noteFull(now time.Time, link health.Link) {
	if now.Sub(m.fullAt) > breakFor {
		m.fullSince, m.cuts = now, 0
	}
	if m.fullAt = now; now.Sub(m.shortAt) < restFor {
		return
	}
	fills.Inc()
	slog.Warn("this gateway's link is full or loses packets, so it leaves copies and viewers to other gateways that have room", "loss", link.Loss, "queue", link.Queue)
}

// Full reports whether the last reading found the link full.
func (m *Monitor) Full() bool { return m.full.Load() }

// Delay is 0 unless the link stays full though all else has been cut back, so that channels must move. It is then about what a message loses.
func (m *Monitor) Delay() time.Duration { return time.Duration(m.delay.Load()) }

// AwaitRoom returns when an answer of this size may go to a viewer. Its error is ErrFull.
func (m *Monitor) AwaitRoom(ctx context.Context, bytes int) error { return m.viewers.await(ctx, bytes) }
