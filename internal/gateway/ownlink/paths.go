package ownlink

import (
	"time"

	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
)

// This file turns the kernel's counts for each connection into what the path to each node has lately shown.

const (
	// window is how many readings a judgement rests on. Fewer have too few packets to show a loss.
	window = 4
	// A connection that has been resending for cutAfter readings with no answer was cut, which says nothing of the link's room.
	// It is no witness until it has been heard in mendedAfter more, in which it sends again what the cut dropped.
	cutAfter, mendedAfter = 5, 3
)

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

// A reading has a connection's counts from when it was last heard.
type reading struct {
	transport.Path
	heard time.Time
	// unanswered counts the readings since then at which it had resent something, and mending those that are still to be left out.
	unanswered, mending int
}

func (p *paths) read(conns []Conn) {
	next, shown := make(map[Conn]reading, len(conns)), map[identity.Peer]health.Path{}
	for _, conn := range conns {
		was, known := p.last[conn]
		now := reading{Path: conn.Path(), heard: conn.Heard()}
		switch {
		case !known, now.Received == 0: // A connection that has closed has no counts.
		case !now.heard.After(was.heard):
			if now.Resent != was.Resent {
				was.unanswered++
			}
			now = was
		case was.unanswered >= cutAfter:
			now.mending = mendedAfter
		case was.mending > 0:
			now.mending = was.mending - 1
		default:
			shown[conn.Peer()] = sum(shown[conn.Peer()], between(was.Path, now.Path))
		}
		next[conn] = now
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
