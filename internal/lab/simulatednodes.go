package lab

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tombola-live/tombola/internal/cli/config"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/gateway"
	"github.com/tombola-live/tombola/internal/lab/fleet"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/internal/transport/memnet"
)

// A program runs a node until ctx ends, and calls ready once it serves.
type program func(ctx context.Context, ready func()) error

func (h *Host) programOf(n *cluster.Node) program {
	if i := slices.Index(slices.Concat(h.Cluster.Workers, h.Cluster.Referees), n); i >= 0 {
		part := fleet.NewPart(h.Dir, h.Plan, h.Cluster, n, i)
		return func(ctx context.Context, ready func()) error { return fleet.Simulate(ctx, part, h.clock, ready) }
	}
	return func(ctx context.Context, ready func()) error {
		f, err := config.Load(n.ConfigFile())
		if err != nil {
			return err
		}
		if n.Role == cluster.Ledger || n.Role == cluster.Cell {
			f.Ledger.Ready, f.Ledger.Location = ready, h.Plan.LocationOf(n.Name)
			f.Ledger.Mutes = func(group raft.GroupID) bool { return h.simulated[n.Name].muted[group].Load() }
			return ledger.Run(ctx, f.Ledger)
		}
		f.Gateway.Ready, f.Gateway.Location, f.Gateway.Simulated = ready, h.Plan.LocationOf(n.Name), true
		return client.Afresh(ctx, func() error { return gateway.Run(ctx, f.Gateway) })
	}
}

// A simulatedNode is a program on a host in memory.
type simulatedNode struct {
	host *memnet.Host
	run  program
	// muted is by Raft group, for a ledger node.
	muted [core.MaxGroups]atomic.Bool

	// These are of its last start. failure is set if it ended by itself.
	stop         func()
	ready, ended chan struct{}
	failure      error
}

func (n *simulatedNode) start(name string) {
	ctx, stop := context.WithCancel(context.Background())
	ready, ended := make(chan struct{}), make(chan struct{})
	n.stop, n.ready, n.ended = stop, ready, ended
	go func() {
		defer close(ended)
		n.host.Enter()
		if err := n.run(ctx, sync.OnceFunc(func() { close(ready) })); ctx.Err() == nil {
			n.failure = fmt.Errorf("%s ended by itself: %w", name, err)
		}
	}()
}

// kill is a crash as others see it. A goroutine cannot be killed, so the program winds down, and may still write to its disk.
func (n *simulatedNode) kill() {
	if n.stop != nil {
		n.stop()
	}
	n.host.Crash()
}

func (n *simulatedNode) awaitEnd() {
	if n.ended != nil {
		<-n.ended
	}
}

// simulatedNodes are by name. The audience is one, with no program.
type simulatedNodes map[string]*simulatedNode

func (s simulatedNodes) place(n *cluster.Node) {
	s[n.Name] = &simulatedNode{host: memnet.NewHost()}
	n.Host, n.Port = s[n.Name].host.IP.String(), 1000
	switch n.Role {
	case cluster.Gateway:
		maps.Copy(n.Settings, cluster.Settings{"rtmp": "", "srt": ""})
	case cluster.Ledger, cluster.Cell:
		n.Settings["spread_kb_s"] = 1 << 20 // It would otherwise go by this machine's CPU.
	default:
	}
}

func (s simulatedNodes) start(ctx context.Context, nodes []*cluster.Node) error {
	for _, n := range nodes {
		s[n.Name].start(n.Name)
	}
	for _, n := range nodes {
		if err := s.awaitReady(ctx, n.Name); err != nil {
			return err
		}
	}
	return nil
}

func (s simulatedNodes) awaitReady(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	select {
	case <-s[name].ready:
		return nil
	case <-s[name].ended:
		return s[name].failure
	case <-ctx.Done():
		return fmt.Errorf("%s is not ready: %w", name, ctx.Err())
	}
}

// end returns the failures of the nodes that ended by themselves.
func (s simulatedNodes) end() (err error) {
	for _, n := range s {
		n.kill()
	}
	for _, n := range s {
		n.awaitEnd()
		err = errors.Join(err, n.failure)
	}
	return err
}

// drop holds a cut until wait returns. One that names no others is from everyone.
func (s simulatedNodes) drop(cut record.Cut, wait func()) {
	others := cut.Others
	if len(others) == 0 {
		others = slices.Collect(maps.Keys(s))
	}
	for _, name := range cut.Nodes {
		for _, other := range others {
			if other == name {
				continue
			}
			defer s[name].host.Cut(s[other].host)()
			if !cut.OneWay {
				defer s[other].host.Cut(s[name].host)()
			}
		}
	}
	wait()
}

// fault makes one other than a cut, until wait returns.
func (s simulatedNodes) fault(n *cluster.Node, f scenario.Fault, wait func()) error {
	if f.Do != scenario.MuteGroup {
		return s.restart(n, f.Do, wait)
	}
	muted := &s[n.Name].muted[f.RaftGroup]
	muted.Store(true)
	defer muted.Store(false)
	wait()
	return nil
}

// restart ends a node as a fault says, and starts it again once wait has returned and it has wound down.
func (s simulatedNodes) restart(n *cluster.Node, how scenario.Action, wait func()) (err error) {
	node := s[n.Name]
	if how == scenario.Stop {
		node.stop()
		node.awaitEnd()
	}
	node.kill()
	wait()
	if node.awaitEnd(); how == scenario.Wipe {
		err = errors.Join(os.RemoveAll(n.DataDir()), os.Mkdir(n.DataDir(), 0o700))
	}
	node.start(n.Name)
	return err
}
