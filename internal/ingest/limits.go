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

	maxEncoders  = 16 << 10
	maxStrangers = 2048

	maxStarts   = 20
	startWindow = 10 * time.Second
)

// limits keeps one channel from taking what all of them share. Only authorized channels get an entry.
type limits struct {
	mu       sync.Mutex
	requests map[string]int
	starts   map[string]int
	since    time.Time

	encoders atomic.Int64
	// strangers seats RTMP and SRT connections until they show a stream key, so that they take no encoder's place.
	strangers *connlimit.Room
}

// acquire admits a request, until it is released.
func (l *limits) acquire(channel string) error {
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

func (l *limits) release(channel string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.requests[channel]--; l.requests[channel] == 0 {
		delete(l.requests, channel)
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

// seatStrangers sets aside up to an eighth of the memory for connections that have not shown a stream key.
func (l *limits) seatStrangers(memory *budget.Budget) {
	seats := min(max(memory.Limit()/8/connectionBytes, 1), maxStrangers)
	memory.SetAside("/unauthenticated", seats*connectionBytes) // No channel's name has a slash.
	l.strangers = connlimit.NewRoom("encoders", seats)
}

// A guest is a connection that counts against the limits.
type guest struct {
	limits   *limits
	seat     *connlimit.Seat
	admitted bool
}

// enter lets a connection in. If strangers crowd it out before it is admitted, evict is called.
func (l *limits) enter(remote net.Addr, evict func()) (*guest, error) {
	if l.encoders.Load() >= maxEncoders {
		return nil, fmt.Errorf("%w: the gateway has its limit of %d encoders", ErrOverloaded, maxEncoders)
	}
	return &guest{limits: l, seat: l.strangers.Enter(connlimit.Origin(remote), evict)}, nil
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
