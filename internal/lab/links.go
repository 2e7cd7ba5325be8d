package lab

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/network"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// WantsNamespace reports whether to run a plan, on one machine, in a network namespace of its own.
func WantsNamespace(ctx context.Context, plan *scenario.Plan) bool {
	return plan.NeedsPackets() || len(plan.Links) > 0 && network.CanShape(ctx) == nil
}

// openNetwork takes charge of the packets between the nodes, if the plan asks for that.
func (h *Host) openNetwork(ctx context.Context) (err error) {
	if !h.Plan.NeedsPackets() && (len(h.Plan.Links) == 0 || len(h.Hosts) > 0 || !network.Isolated()) {
		if len(h.Plan.Links) > 0 {
			slog.Warn("workers add all of round_trip_ms to their replies; delaying packets needs one machine, root, iproute2, nftables and iptables")
		}
		return nil
	}
	var nodes []network.Node
	for _, n := range h.Cluster.Nodes() {
		end := endOf(n)
		end.Shape, end.Role = h.Plan.Links[n.Name], string(n.Role)
		n.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: end.Group(), NoSetGroups: true}}
		nodes = append(nodes, end)
	}
	if h.network, err = network.Open(ctx, nodes); err == nil && h.Plan.Network.Congestion != "" {
		err = h.network.UseCongestion(ctx, h.Plan.Network.Congestion)
	}
	if err != nil || len(h.Plan.Links) == 0 {
		return err
	}
	for i := range h.Plan.Workers {
		h.Plan.Workers[i].RoundTrip = 0 // Its packets are delayed instead.
	}
	h.network.LocalAudience = h.Plan.Network.LocalAudience
	h.shaper, err = h.network.Shape(ctx, h.Plan.Network.MTU)
	return err
}

// closeNetwork ends the nodes before their links, and records what those carried.
func (h *Host) closeNetwork() (err error) {
	if h.network == nil {
		return nil
	}
	var unread error
	if h.run.FirewallOverflows, unread = h.network.Overflows(); unread != nil {
		slog.Warn("it is not known whether the lab's firewall dropped connections; use a kernel with CONFIG_NF_CONNTRACK_PROCFS", "error", unread)
	}
	if h.shaper == nil {
		return h.run.Save(h.Dir)
	}
	h.Cluster.Close()
	h.run.Packets, err = h.shaper.Close()
	err = errors.Join(err, os.WriteFile(filepath.Join(h.Dir, "flows.tsv"), h.shaper.Flows(), 0o644))
	h.run.Lossy = map[string]time.Duration{}
	for _, n := range h.Cluster.Nodes() {
		if link := h.Plan.Links[n.Name]; link.Loss > 0 {
			h.run.Lossy[n.Name] = link.RoundTrip + link.SiteRoundTrip
		}
		for _, span := range h.shaper.Full(endOf(n), h.run.Zero) {
			h.run.Narrow = append(h.run.Narrow, record.Cut{Nodes: []string{n.Name}, Began: span[0], Ended: span[1]})
		}
	}
	return errors.Join(err, h.run.Save(h.Dir))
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
	if h.simulated != nil {
		h.simulated.drop(cut, wait)
		return nil
	}
	heal, err := h.network.Cut(ctx, h.ends(cut.Nodes...), h.ends(cut.Others...), cut.OneWay)
	if err != nil {
		return err
	}
	wait()
	return heal()
}

// cut makes a partial cut, heals it and records it. Other faults can hit its nodes meanwhile.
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
