package segmentstore

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

const (
	pingInterval = time.Second
	// hangUpAfter ends a silent link, so that a healed network is not left to TCP's back-off.
	hangUpAfter                = 5 * time.Second
	firstRedial, slowestRedial = 25 * time.Millisecond, 400 * time.Millisecond
)

// A Peer is a gateway of the network.
type Peer struct {
	Name string
	// Address is the host:port of its link port.
	Address string
	// Incarnation changes each time it starts.
	Incarnation proof.Key
}

type peer struct {
	Peer
	seed uint64
	link atomic.Pointer[link] // nil while there is none
	// lastHeard is that of the last link that has ended.
	lastHeard atomic.Pointer[time.Time]
}

// SetPeers replaces the list of gateways, which may include this one.
func (s *Store) SetPeers(gateways []Peer) {
	s.peersMu.Lock()
	defer s.peersMu.Unlock()
	known := map[Peer]*peer{}
	for _, p := range s.others() {
		known[p.Peer] = p
	}
	peers := make([]*peer, 0, len(gateways))
	for _, g := range gateways {
		if g.Name != s.cfg.Self {
			peers = append(peers, cmp.Or(known[g], &peer{Peer: g, seed: seed(g.Name)}))
		}
	}
	s.peers.Store(&peers)
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *Store) others() []*peer {
	if peers := s.peers.Load(); peers != nil {
		return *peers
	}
	return nil
}

func seed(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}

// ranked returns the links to other gateways in the channel's rendezvous order, on which all gateways agree.
func (s *Store) ranked(channel string) []*link {
	type scored struct {
		score uint64
		link  *link
	}
	peers, channelSeed := s.others(), seed(channel)
	scores := make([]scored, 0, len(peers))
	for _, p := range peers {
		if l := p.link.Load(); l != nil {
			scores = append(scores, scored{mix(mix(p.seed) ^ channelSeed), l})
		}
	}
	slices.SortFunc(scores, func(a, b scored) int { return cmp.Compare(a.score, b.score) })
	links := make([]*link, len(scores))
	for i := range scores {
		links[i] = scores[i].link
	}
	return links
}

// mix is SplitMix64's finaliser. FNV alone ranks similar names alike.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// keepLinks runs keepLink for each peer, for as long as it is one.
func (s *Store) keepLinks(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	defer crash.OnPanic()
	running := map[*peer]context.CancelFunc{}
	for {
		peers := s.others()
		for p, stop := range running {
			if !slices.Contains(peers, p) {
				stop()
				delete(running, p)
			}
		}
		for _, p := range peers {
			if running[p] == nil {
				peerCtx, stop := context.WithCancel(ctx)
				running[p] = stop
				wg.Go(func() { s.keepLink(peerCtx, p) })
			}
		}
		select {
		case <-s.changed:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Store) keepLink(ctx context.Context, p *peer) {
	for wait := firstRedial; ; wait = min(2*wait, slowestRedial) {
		l, err := s.dial(ctx, p)
		if err == nil {
			wait, err = firstRedial, use(ctx, p, l)
		}
		slog.Debug("no store link", "gateway", p.Name, "error", err)
		if !pace.Sleep(ctx, wait) {
			return
		}
	}
}

func (s *Store) dial(ctx context.Context, p *peer) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, hangUpAfter)
	defer cancel()
	conn, err := transport.Dial(ctx, p.Address, s.tls, limits)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, conn.Close)()
	l, start := &link{conn: conn}, time.Now()
	frame, err := conn.Next()
	if err == nil {
		err = frame.Decode(&l.greeting)
	}
	if name := conn.Peer().Name; err == nil && (name != p.Name || name != l.name) {
		err = fmt.Errorf("%s is gateway %q, not %q", p.Address, name, p.Name)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	l.told, l.roundTrip = l.offered, min(time.Since(start), silenceTimeout)
	l.leastRoundTrip.Store(int64(silenceTimeout)) // Until the first answer.
	return l, nil
}

// use offers l for requests, and pings it while it is idle, until it fails.
func use(ctx context.Context, p *peer, l *link) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, l.conn.Close)
	go func() {
		// Counting turns, not time, keeps this gateway's own pause from looking like the peer's.
		silentTurns := 0
		pace.Repeat(ctx, pingInterval, func() {
			if silentTurns++; l.answering() {
				silentTurns = 0
			}
			if time.Duration(silentTurns)*pingInterval >= hangUpAfter {
				l.conn.Close()
			} else if time.Since(l.conn.Heard()) > pingInterval/2 {
				l.send(request{kind: kindPing}, nil)
			}
		})
	}()
	l.send(request{kind: kindPing}, nil) // The answer says how full the peer is.
	p.link.Store(l)
	defer func() {
		p.lastHeard.Store(new(l.conn.Heard()))
		p.link.Store(nil)
	}()
	return l.read()
}
