package playlink

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/rendezvous"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// relayPatience is how long a relay may be silent while it owes an answer, or lack a leader that this gateway has.
// The gateway's own grace comes on top, up to mostRelayGrace.
const relayPatience, mostRelayGrace = 250 * time.Millisecond, 750 * time.Millisecond

// A relayLink is a gateway's continuing attempt to reach one relay.
type relayLink struct {
	Gateway
	node   rendezvous.Node
	stop   context.CancelFunc
	joined restoreEpoch

	mu sync.Mutex
	// conn is nil until the relay has greeted it.
	conn    *transport.Conn
	lastID  uint64
	waiting map[uint64]waitingFetch
	// silent is for how long the relay has owed word that it got the request with the id owed. So a link that works one way only is silent too.
	silent time.Duration
	owed   uint64
	// lacks has the groups that the relay is out of touch with, and behind for how long this gateway has not been.
	lacks  []groupIndex
	behind []time.Duration
}

type waitingFetch struct {
	group int
	done  chan fetchResult
}

type fetchResult struct {
	change *playview.Change
	err    error
}

func startRelayLink(ctx context.Context, running *sync.WaitGroup, c *Client, g Gateway) *relayLink {
	l := &relayLink{Gateway: g, joined: c.joined, node: rendezvous.NodeOf(g.Name), waiting: map[uint64]waitingFetch{}, behind: make([]time.Duration, c.Groups())}
	ctx, l.stop = context.WithCancel(ctx)
	config := c.id.ClientTLS(c.network.Key, proof.RoleGateway, relayProtocol.Names()...)
	running.Go(func() {
		for again := true; again; again = pace.Sleep(ctx, redialDelay) {
			dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
			conn, err := transport.Dial(dialCtx, g.Address, config, clientLimits)
			if cancel(); err == nil {
				err = l.use(ctx, conn)
			}
			slog.Debug("no link to a playlist relay", "gateway", g.Name, "error", err)
		}
	})
	return l
}

// use reads a connection until it fails.
func (l *relayLink) use(ctx context.Context, conn *transport.Conn) error {
	defer func() {
		conn.Close()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.conn, l.lastID, l.owed, l.silent = nil, 0, 0, 0
		l.failFetches()
	}()
	defer context.AfterFunc(ctx, conn.Close)()
	greeting := time.AfterFunc(linkTimeout, conn.Close)
	for {
		frame, err := conn.Next()
		if greeting.Stop(); err == nil && frame.Kind == kindFetched {
			err = l.receive(conn, frame)
		}
		if err != nil {
			return err
		}
	}
}

func (l *relayLink) receive(conn *transport.Conn, frame transport.Frame) error {
	var a fetchAnswer
	if err := frame.Decode(&a); err != nil {
		return err
	}
	payload, err := conn.Payload()
	if err != nil {
		return err
	}
	result := fetchResult{err: a.Outcome.err()}
	if result.err == nil {
		if result.change, err = playview.DecodeChange(payload); err != nil {
			return fmt.Errorf("a playlist's change: %w", err)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn, l.lacks = conn, a.Lacks; a.Received >= l.owed {
		l.silent, l.owed = 0, l.lastID
	}
	if w, ok := l.waiting[a.ID]; ok {
		delete(l.waiting, a.ID)
		w.done <- result
	}
	return nil
}

// fetch waits for the relay's answer. Its error is ErrUnavailable if another should be asked.
func (l *relayLink) fetch(group int, r fetchRequest) (*playview.Change, error) {
	done := make(chan fetchResult, 1)
	l.mu.Lock()
	if !l.servesLocked(group) || len(l.waiting) >= maxFetches {
		l.mu.Unlock()
		return nil, ErrUnavailable
	}
	l.lastID++
	r.ID, r.RestoreEpoch, l.waiting[l.lastID] = l.lastID, l.joined, waitingFetch{group, done}
	_ = l.conn.Send(kindFetch, &r) // A broken link shows when it is read.
	l.mu.Unlock()
	fetchesSent.Inc()
	result := <-done
	return result.change, result.err
}

func (l *relayLink) serves(group int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.servesLocked(group)
}

func (l *relayLink) servesLocked(group int) bool {
	return l.conn != nil && max(l.silent, l.behind[group]) < relayPatience
}

// tick times the relay's troubles. inTouch is this gateway's own word on each group.
func (l *relayLink) tick(elapsed time.Duration, inTouch []bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) > 0 || l.silent >= relayPatience {
		l.silent += elapsed
	}
	for group := range l.behind {
		if l.behind[group] += elapsed; !inTouch[group] || !slices.Contains(l.lacks, groupIndex(group)) {
			l.behind[group] = 0
		}
	}
	if max(l.silent, slices.Max(l.behind)) >= relayPatience {
		l.failFetches()
	}
	if l.silent > linkTimeout {
		l.conn.Close()
	}
}

// failFetches sends elsewhere those that the relay cannot answer. It needs l.mu.
func (l *relayLink) failFetches() {
	for id, w := range l.waiting {
		if !l.servesLocked(w.group) {
			delete(l.waiting, id)
			w.done <- fetchResult{err: ErrUnavailable}
		}
	}
}
