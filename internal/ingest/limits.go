package ingest

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/crowd"
)

const (
	// Far more than a stream in real time needs, because ffmpeg uploads a file without waiting for replies.
	maxChannelRequests = 128
	maxChannelBytes    = 128 << 20
	// maxBodyBytes bounds the request bodies that a server holds for all channels.
	maxBodyBytes = 2 << 30

	maxEncoders  = 16 << 10
	maxStrangers = 2048

	maxStarts   = 20
	startWindow = 10 * time.Second
)

// limits keeps one channel from taking what all of them share. Only authorized channels get an entry.
type limits struct {
	mu     sync.Mutex
	held   map[string]usage
	bytes  int64
	starts map[string]int
	since  time.Time

	encoders atomic.Int64
}

type usage struct {
	requests int
	bytes    int64
}

// acquire admits a request with a body of the given size, until it is released.
func (l *limits) acquire(channel string, bytes int64) error { return l.add(channel, 1, bytes) }

// grow adds to the body of a request that was admitted.
func (l *limits) grow(channel string, bytes int64) error { return l.add(channel, 0, bytes) }

func (l *limits) add(channel string, requests int, bytes int64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	u := l.held[channel]
	if u.requests+requests > maxChannelRequests || u.bytes+bytes > maxChannelBytes {
		return fmt.Errorf("%w: at most %d segments and %d MiB may be in flight", ErrTooFast, maxChannelRequests, maxChannelBytes>>20)
	}
	if l.bytes+bytes > maxBodyBytes {
		return fmt.Errorf("%w: too many uploads are in flight", ErrOverloaded)
	}
	if l.held == nil {
		l.held = map[string]usage{}
	}
	l.held[channel] = usage{u.requests + requests, u.bytes + bytes}
	l.bytes += bytes
	return nil
}

func (l *limits) release(channel string, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes -= bytes
	if u := l.held[channel]; u.requests > 1 {
		l.held[channel] = usage{u.requests - 1, u.bytes - bytes}
	} else {
		delete(l.held, channel)
	}
}

// allowStart limits how often a channel begins a broadcast, since each is a write to the ledger.
func (l *limits) allowStart(channel string, now time.Time) error {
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

// strangers seats RTMP and SRT connections until they show a stream key, so that they take no encoder's place.
var strangers = crowd.NewRoom("encoders", maxStrangers)

// A guest is a connection that counts against the limits.
type guest struct {
	limits   *limits
	seat     *crowd.Seat
	admitted bool
}

// enter lets a connection in. If strangers crowd it out before it is admitted, evict is called.
func (l *limits) enter(remote net.Addr, evict func()) (*guest, error) {
	if l.encoders.Load() >= maxEncoders {
		return nil, fmt.Errorf("%w: the gateway has its limit of %d encoders", ErrOverloaded, maxEncoders)
	}
	return &guest{limits: l, seat: strangers.Enter(crowd.Origin(remote), evict)}, nil
}

// admit records that the guest has shown a stream key.
func (g *guest) admit() {
	g.seat.Leave()
	g.admitted = true
	g.limits.encoders.Add(1)
}

func (g *guest) leave() {
	if g.seat.Leave(); g.admitted {
		g.limits.encoders.Add(-1)
	}
}
