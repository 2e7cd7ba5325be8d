package segmentstore

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/rendezvous"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

const firstRedial, slowestRedial = 25 * time.Millisecond, 400 * time.Millisecond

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
	stop context.CancelFunc
	// link is the newest, and may have closed. It is nil before the first.
	link atomic.Pointer[link]
	// unaskedAt is when its link was last found idle, with no answer owed.
	unaskedAt atomic.Pointer[time.Time]
	// isPartner says that the last sweep found a segment whose other copy it holds, and namedSilent that a roll call has told
	// of its present silence. Only sweeps use them.
	isPartner, namedSilent bool
}

// SetPeers replaces the list of gateways, which may include this one, and keeps a link to each of the others.
func (s *Store) SetPeers(gateways []Peer) {
	s.peersMu.Lock()
	defer s.peersMu.Unlock()
	peers := []*peer{}
	for _, p := range s.others() {
		if slices.Contains(gateways, p.Peer) {
			peers = append(peers, p)
		} else {
			p.stop()
		}
	}
	for _, g := range gateways {
		if g.Name != s.cfg.Self && s.life.Err() == nil && !slices.ContainsFunc(peers, func(p *peer) bool { return p.Peer == g }) {
			ctx, stop := context.WithCancel(s.life)
			p := &peer{Peer: g, stop: stop}
			peers = append(peers, p)
			s.tasks.Go(func() { s.keepLink(ctx, p) })
		}
	}
	s.peers.Store(&peers)
	s.linkChanges.Add(1)
}

func (s *Store) others() []*peer {
	if peers := s.peers.Load(); peers != nil {
		return *peers
	}
	return nil
}

// alone is false until the peers are known.
func (s *Store) alone() bool { return s.peers.Load() != nil && len(s.others()) == 0 }

// links returns those that are open.
func (s *Store) links() []*link {
	links := make([]*link, 0, len(s.others()))
	for _, p := range s.others() {
		if l := p.link.Load(); l != nil && !l.closed.Load() {
			links = append(links, l)
		}
	}
	return links
}

// CanHold reports whether Hold has a chance: whether this gateway is alone, or has a link to another.
func (s *Store) CanHold() bool { return s.alone() || len(s.links()) > 0 }

func (s *Store) keepLink(ctx context.Context, p *peer) {
	for wait := firstRedial; ; wait = min(2*wait, slowestRedial) {
		l, err := s.dial(ctx, p)
		if err == nil {
			stop := context.AfterFunc(ctx, l.conn.Close)
			l.send(request{kind: kindPing}, nil) // The answer gives the distance.
			p.link.Store(l)
			s.linkChanges.Add(1)
			wait, err = firstRedial, l.read()
			s.linkChanges.Add(1)
			stop()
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
	l, start := &link{peer: p.Peer, conn: conn, awake: s.cfg.Awake, ownLink: &s.ownLink, extra: s.cfg.Extra}, time.Now()
	l.node, l.leastRoundTrip = rendezvous.NodeOf(p.Name), silenceTimeout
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
	l.placement, l.opened = s.cfg.Location.PlacementAt(l.location), time.Now()
	l.told, l.roundTrip = l.offered, min(time.Since(start), silenceTimeout)
	return l, nil
}
