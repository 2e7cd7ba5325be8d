package lab

import (
	"context"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/cluster"
	"github.com/tombola-live/tombola/internal/lab/network"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// NeedsNamespace reports whether a plan, run on one machine, needs a network namespace of its own.
func NeedsNamespace(plan *scenario.Plan) bool {
	return plan.Has(scenario.CutOff) || plan.Has(scenario.Cut)
}

// openNetwork takes charge of the packets between the nodes, if the plan needs that.
func (h *Host) openNetwork(ctx context.Context) (err error) {
	if len(h.Hosts) > 0 || !NeedsNamespace(h.Plan) {
		return nil
	}
	var nodes []network.Node
	for _, n := range h.Cluster.Nodes() {
		end := endOf(n)
		n.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: end.Group(), NoSetGroups: true}}
		nodes = append(nodes, end)
	}
	h.network, err = network.Open(ctx, nodes)
	return err
}

// endOf sorts a node's ports. They are for ops, for other nodes, and then for the audience.
func endOf(n *cluster.Node) network.Node {
	end := network.Node{Ops: n.Port}
	if n.Role.Ports() > 1 {
		end.Link = n.Port + 1
	}
	for i := 2; i < n.Role.Ports(); i++ {
		end.Public = append(end.Public, n.Port+i)
	}
	return end
}

func (h *Host) ends(names ...string) (ends []network.Node) {
	for _, name := range names {
		if name == record.Audience {
			ends = append(ends, network.Audience)
		} else {
			ends = append(ends, endOf(h.nodes[name].Node))
		}
	}
	return ends
}

// drop holds a cut until wait returns.
func (h *Host) drop(ctx context.Context, cut record.Cut, wait func()) error {
	heal, err := h.network.Cut(ctx, h.ends(cut.Nodes...), h.ends(cut.Others...), cut.OneWay)
	if err != nil {
		return err
	}
	wait()
	return heal()
}

// cut makes a partial cut, heals it and records it. Other faults can strike its nodes meanwhile.
func (h *Host) cut(ctx context.Context, f scenario.Fault) error {
	cut := record.Cut{Nodes: h.resolveLeader(ctx, f.Nodes), OneWay: f.Direction != scenario.Both}
	cut.Others = slices.DeleteFunc(h.resolveLeader(ctx, f.From), func(name string) bool { return slices.Contains(cut.Nodes, name) })
	if len(cut.Nodes) == 0 || len(cut.Others) == 0 {
		return nil // The money group has no leader, or it is on both sides.
	}
	if f.Direction == scenario.In {
		cut.Nodes, cut.Others = cut.Others, cut.Nodes
	}
	cut.Began = h.clock.Now()
	slog.Info("fault", "do", f.Do, "nodes", f.Nodes, "from", f.From, "direction", f.Direction,
		"at", cut.Began.Round(time.Millisecond), "for", f.For.Round(time.Millisecond))
	if err := h.drop(ctx, cut, func() { h.clock.Sleep(ctx, cut.Began+f.For) }); err != nil {
		return err
	}
	cut.Ended = h.clock.Now()
	h.cutsMu.Lock()
	defer h.cutsMu.Unlock()
	h.run.Cuts = append(h.run.Cuts, cut)
	return h.run.Save(h.Dir)
}

// resolveLeader returns the names with the money leader's in place of its stand-in.
func (h *Host) resolveLeader(ctx context.Context, names []string) (resolved []string) {
	for _, name := range names {
		if name == scenario.MoneyLeader {
			name = h.moneyLeader(ctx)
		}
		if name != "" && !slices.Contains(resolved, name) {
			resolved = append(resolved, name)
		}
	}
	return resolved
}
