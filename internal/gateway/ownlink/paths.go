package ownlink

import (
	"time"

	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// This file turns the kernel's counts for each connection into what the path to each node has lately shown.

const (
	// window is how many readings a judgement rests on. Fewer have too few packets to show a loss.
	window = 4
	// A connection that has had no acknowledgement for cutAfter readings since it timed out was cut, which says nothing of the link's room.
	// Its peer is no witness for mendedAfter more, in which both ends send again what the cut dropped.
	cutAfter, mendedAfter = 5, 5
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
	// unanswered counts the readings in a row at which it had timed out, and mending those that are still to be left out.
	unanswered, mending int
}

// read reports whether the paths to most nodes are cut, or have only just been mended.
func (p *paths) read(conns []Conn) (mostAreCut bool) {
	isCut := map[identity.Peer]bool{}
	next, shown := make(map[Conn]reading, len(conns)), map[identity.Peer]health.Path{}
	for _, conn := range conns {
		was, known := p.last[conn]
		now := reading{Path: conn.Path(), heard: conn.Heard()}
		timedOut := now.TimedOut
		switch {
		case !known, now.Received == 0: // A connection that has closed has no counts.
		case now.heard.After(was.heard):
			shown[conn.Peer()] = sum(shown[conn.Peer()], between(was.Path, now.Path))
		default:
			now.Path = was.Path
		}
		if now.mending = max(was.mending-1, 0); timedOut {
			now.unanswered = was.unanswered + 1
		}
		if now.unanswered >= cutAfter {
			now.mending = mendedAfter + 1
		}
		next[conn], isCut[conn.Peer()] = now, isCut[conn.Peer()] || now.mending > 0
	}
	cut := 0
	for node := range isCut {
		if isCut[node] {
			delete(shown, node)
			cut++
		}
	}
	p.last, p.recent = next, append(p.recent[max(len(p.recent)+1-window, 0):], shown)
	return 2*cut > len(isCut)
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
	for node, path := range byNode {
		path.Lost, path.ToGateway = max(path.Lost, 0), node.Role == proof.RoleGateway
		all = append(all, path)
	}
	return health.JudgeLink(all)
}
