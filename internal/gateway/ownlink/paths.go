package ownlink

import (
	"time"

	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
)

// This file turns the kernel's counts for each connection into what the path to each node has lately shown.

// window is how many readings a judgement rests on. Fewer have too few packets to show a loss.
const window = 4

// A Conn is a connection with a ledger node or another gateway.
type Conn interface {
	Peer() identity.Peer
	Heard() time.Time
	Path() transport.Path
}

type paths struct {
	last map[Conn]reading
	// recent has what each node's path showed at each of the last readings, oldest first.
	recent []map[identity.Peer]health.Path
}

type reading struct {
	transport.Path
	heard time.Time
}

// read asks the kernel only about the connections that have been heard since it last did.
func (p *paths) read(conns []Conn) {
	next, shown := make(map[Conn]reading, len(conns)), map[identity.Peer]health.Path{}
	for _, conn := range conns {
		was, known := p.last[conn]
		if next[conn] = was; known && !conn.Heard().After(was.heard) {
			continue
		}
		now := reading{conn.Path(), conn.Heard()}
		if next[conn] = now; known && now.Received != 0 { // A connection that has closed has no counts.
			shown[conn.Peer()] = sum(shown[conn.Peer()], between(was.Path, now.Path))
		}
	}
	p.last, p.recent = next, append(p.recent[max(len(p.recent)+1-window, 0):], shown)
}

func between(was, now transport.Path) health.Path {
	p := health.Path{
		Packets: int(now.Sent-was.Sent) + int(now.Received-was.Received),
		Lost:    int(now.Resent-was.Resent) - int(now.Needless-was.Needless) + int(now.Reordered-was.Reordered),
	}
	// The kernel's figure is a mean, which falls by an eighth with each round trip once the queue has gone.
	if now.Sent != was.Sent && now.Queue > was.Queue*9/10 {
		p.Queue = now.Queue
	}
	return p
}

func sum(a, b health.Path) health.Path {
	return health.Path{Packets: a.Packets + b.Packets, Lost: a.Lost + b.Lost, Queue: max(a.Queue, b.Queue)}
}

func (p *paths) judge() health.Link {
	byNode := map[identity.Peer]health.Path{}
	for _, shown := range p.recent {
		for node, path := range shown {
			byNode[node] = sum(byNode[node], path)
		}
	}
	all := make([]health.Path, 0, len(byNode))
	for _, path := range byNode {
		path.Lost = max(path.Lost, 0)
		all = append(all, path)
	}
	return health.JudgeLink(all)
}
