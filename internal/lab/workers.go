package lab

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/fleet"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// startWorkers starts this host's workers and referees. They start before the zero is known, and wait for the file that holds it.
//
// Simulated workers that the plan never singles out share processes. Each keeps its own keys, links, disk and
// simulated cores, but one wake-up of a process serves several. The journal's lab-cpu has what that saves.
func (h *Host) startWorkers(ctx context.Context) error {
	var firsts, guests []*cluster.Node
	var shared *cluster.Node
	alone, small := singledOut(h.Plan), light(h.Plan)
	for i, n := range slices.Concat(h.Cluster.Workers, h.Cluster.Referees) {
		if h.nodes[n.Name] == nil {
			continue
		}
		part := filepath.Join(n.Dir(), "part.json")
		if err := fleet.NewPart(h.Dir, h.Plan, h.Cluster, n, i).Save(part); err != nil {
			return err
		}
		if !alone[n.Name] && shared != nil && len(shared.Args[1:]) < h.Plan.WorkersPerProcess {
			shared.Args, guests = append(shared.Args, part), append(guests, n)
			delete(h.nodes, n.Name)
			continue
		}
		if n.Binary, n.Args = h.Self, []string{"worker", part}; !h.Plan.RunsFFmpeg() {
			n.Env = []string{"GOMAXPROCS=1"}
		}
		if small {
			n.Env = append(n.Env, "GOGC=400")
		}
		if firsts = append(firsts, n); !alone[n.Name] {
			shared = n
		}
	}
	if err := cluster.Start(ctx, firsts...); err != nil {
		return err
	}
	for _, n := range guests {
		if err := n.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// singledOut names the workers that need a process of their own: signals, packet filters and CPU budgets apply to whole processes.
func singledOut(plan *scenario.Plan) map[string]bool {
	alone, heavy := map[string]bool{}, !light(plan)
	for _, w := range plan.Workers {
		alone[w.Name] = w.Referee || w.Strategy != scenario.Honest || heavy || plan.NeedsPackets() || len(plan.Links) > 0
	}
	for _, f := range plan.Faults {
		for _, name := range f.Nodes {
			alone[name] = true
		}
	}
	for _, b := range plan.Budgets {
		for _, name := range b.Nodes {
			alone[name] = true
		}
	}
	return alone
}

// light reports whether all sources are small. At real sizes ten workers can fill their one thread, and a lazy collector takes gigabytes.
func light(plan *scenario.Plan) bool {
	const smallBytes = 64 << 10
	return !plan.RealVideo() && !slices.ContainsFunc(plan.Channels, func(c scenario.Channel) bool { return c.Bytes.Median() > smallBytes })
}
