package raft

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft/core"
)

// greetingTimeout is how long a refusal is put down to nodes that have only just started.
const greetingTimeout = 2 * time.Second

// Members returns the ledger nodes, as far as this node knows.
func (n *Node) Members() []Member {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.core.Members()
}

// OtherMembers returns what a later start may be given as its KnownPeers.
func (n *Node) OtherMembers() KnownPeers {
	n.mu.Lock()
	defer n.mu.Unlock()
	peers := KnownPeers{Version: n.core.MembersVersion()}
	for _, m := range n.core.Members() {
		if m.Name != n.name {
			peers.Addresses = append(peers.Addresses, m.Address)
		}
	}
	return peers
}

// KnownPeers are a node's fellow members at one time.
type KnownPeers struct {
	Addresses []string
	// Version counts the changes of members until then. It is 0 if that is not known.
	Version uint64
}

// AddMember adds a node that is already running, with an empty folder, and returns once it has caught
// up in all groups. It gets its vote only then. It works on group 0's leader only. Repeating it is safe.
func (n *Node) AddMember(ctx context.Context, m Member) error {
	if status := n.Status(0); !status.Leading {
		return &NotLeaderError{Leader: status.Leader}
	}
	conn, err := n.links.dial(ctx, m.Address)
	if err != nil {
		return fmt.Errorf("%w: %w; start %s first", ErrRefused, err, m.Name)
	}
	conn.Close()
	if name := conn.Peer().Name; name != m.Name {
		return fmt.Errorf("%w: the node at %s is %q, not %q", ErrRefused, m.Address, name, m.Name)
	}
	if err := n.teach(ctx, m); err != nil {
		return err
	}
	return n.changeMembers(ctx, m.Name, func(c *core.Core, done func(any, error)) { c.AddMember(m, done) })
}

// teach returns once a node has copied the ledger.
func (n *Node) teach(ctx context.Context, m Member) error {
	for accepted := time.Now(); pace.Sleep(ctx, core.TickInterval); {
		var caughtUp bool
		var err error
		if !n.event(func(c *core.Core) { caughtUp, err = c.Teach(m) }) {
			return &NotLeaderError{}
		}
		switch {
		case caughtUp:
			return nil
		case err == nil:
			accepted = time.Now()
		case !errors.Is(err, ErrRefused) || time.Since(accepted) > greetingTimeout:
			return err
		}
	}
	return fmt.Errorf("%s is still copying the ledger, and is no member yet; repeat the command to wait again: %w", m.Name, ctx.Err())
}

// RemoveMember is the opposite of AddMember. The node may be dead.
func (n *Node) RemoveMember(ctx context.Context, name string) error {
	return n.changeMembers(ctx, name, func(c *core.Core, done func(any, error)) { c.RemoveMember(name, done) })
}

func (n *Node) changeMembers(ctx context.Context, name string, change func(*core.Core, func(any, error))) error {
	var version uint64
	committed := make(chan error, 1)
	done := func(result any, err error) {
		version, _ = result.(uint64)
		committed <- err
	}
	poll := time.Tick(core.TickInterval)
	for began := time.Now(); ; <-poll {
		if !n.event(func(c *core.Core) { change(c, done) }) {
			return &NotLeaderError{}
		}
		var err error
		select {
		case err = <-committed:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err == nil {
			return n.awaitChange(ctx, version, name)
		}
		if !errors.Is(err, ErrRefused) || time.Since(began) > greetingTimeout {
			return err
		}
	}
}

func (n *Node) awaitChange(ctx context.Context, version uint64, name string) error {
	for poll := time.Tick(core.TickInterval); ; {
		changed := false
		if !n.event(func(c *core.Core) { changed = c.Changed(version, name) }) {
			return core.ErrDeposed
		} else if changed {
			return nil
		}
		select {
		case <-poll:
		case <-ctx.Done():
			return fmt.Errorf("the change is made, but not all groups and nodes have caught up with it; repeat it to wait again: %w", ctx.Err())
		}
	}
}
