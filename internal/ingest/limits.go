package ingest

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

const (
	// Far more than a stream in real time needs, because ffmpeg uploads a file without waiting for replies.
	maxChannelRequests = 128

	maxEncoders        = 16 << 10
	maxUnauthenticated = 2048

	maxStarts   = 20
	startWindow = 10 * time.Second
)

// Limits keeps one channel from taking what all of them share. Only authorized channels get an entry.
type Limits struct {
	draining atomic.Bool
	mu       sync.Mutex
	requests map[string]int
	starts   map[string]int
	since    time.Time

	connections, encoders atomic.Int64
	// unauthenticated holds RTMP and SRT connections until they show a stream key, so that they take no encoder's place.
	unauthenticated *connlimit.Limiter
}

// Acquire admits a request, until it is released.
func (l *Limits) Acquire(channel string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.requests[channel] >= maxChannelRequests {
		return fmt.Errorf("%w: at most %d may be in flight", ErrTooFast, maxChannelRequests)
	}
	if l.requests == nil {
		l.requests = map[string]int{}
	}
	l.requests[channel]++
	return nil
}

// Release ends a request.
func (l *Limits) Release(channel string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.requests[channel]--; l.requests[channel] == 0 {
		delete(l.requests, channel)
	}
}

// AllowStart limits how often a channel begins a broadcast, since each is a write to the ledger.
func (l *Limits) AllowStart(channel string, now time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.starts == nil || now.Sub(l.since) >= startWindow {
		l.starts, l.since = map[string]int{}, now
	}
	if l.starts[channel]++; l.starts[channel] > maxStarts {
		return fmt.Errorf("%w: at most %d broadcasts may start in %s", ErrTooFast, maxStarts, startWindow)
	}
	return nil
}

// setAsideUnauthenticated sets aside up to an eighth of the memory for connections that have not shown a stream key.
func (l *Limits) setAsideUnauthenticated(memory *budget.Budget) {
	slots := min(max(memory.Limit()/8/ConnectionBytes, 1), maxUnauthenticated)
	memory.SetAside("/unauthenticated", slots*ConnectionBytes) // No channel's name has a slash.
	l.unauthenticated = connlimit.New("encoders", slots)
}

// Encoders counts the connections that have shown a stream key.
func (l *Limits) Encoders() int { return int(l.encoders.Load()) }

// Connections also counts those that have yet to.
func (l *Limits) Connections() int { return int(l.connections.Load()) }

// Drain has Enter refuse every connection from now on.
func (l *Limits) Drain() { l.draining.Store(true) }

// Draining reports whether it does.
func (l *Limits) Draining() bool { return l.draining.Load() }

// A Peer is a connection that counts against the limits.
type Peer struct {
	limits  *Limits
	slot    *connlimit.Slot
	trusted bool
}

// Enter lets a connection in. If others push it out before it has shown a stream key, evict is called.
func (l *Limits) Enter(remote net.Addr, evict func()) (*Peer, error) {
	if l.Draining() {
		return nil, ErrStopping
	}
	if l.encoders.Load() >= maxEncoders {
		return nil, fmt.Errorf("%w: this server has its limit of %d encoders", ErrOverloaded, maxEncoders)
	}
	l.connections.Add(1)
	return &Peer{limits: l, slot: l.unauthenticated.Acquire(connlimit.Origin(remote), evict)}, nil
}

// Trust records that the peer has shown a stream key.
func (p *Peer) Trust() {
	p.slot.Release()
	p.trusted = true
	p.limits.encoders.Add(1)
}

// Leave ends the connection's count.
func (p *Peer) Leave() {
	p.limits.connections.Add(-1)
	if p.slot.Release(); p.trusted {
		p.limits.encoders.Add(-1)
	}
}
