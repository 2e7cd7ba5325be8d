package lab

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"os"
	"runtime"
	"slices"

	"github.com/tombola-live/tombola/internal/lab/examine"
	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// FitLoad returns the count of each group of channels at which they come to video.load on this machine.
// Processors differ twofold, so no fixed count would.
func FitLoad(ctx context.Context, plan *scenario.Plan) (counts map[string]int, err error) {
	dir, err := os.MkdirTemp("", "tombola-clips-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if err := footage.Make(ctx, dir, plan.Scenario); err != nil {
		return nil, err
	}
	clips, err := footage.Load(dir, plan.Scenario)
	if err != nil {
		return nil, err
	}
	cores, err := lastCores(plannedWorkerCores(plan))
	if err != nil {
		return nil, err
	}
	costs := map[scenario.Clip]float64{}
	for name, clip := range clips {
		slog.Info("measuring how many channels fit", "clip", name.Name(), "cores", cores.Count)
		cpu, err := examine.Continuous(ctx, cores, name, clip)
		if err != nil {
			return nil, err
		}
		costs[name] = cpu.Seconds()
	}
	return scaleGroups(plan.Scenario.Channels, costs, plan.Video.Load*float64(cores.Count)), nil
}

// lastCores returns about those that the workers will have. ffmpeg's threads would otherwise fill the whole machine, where a ladder costs more.
func lastCores(count int) (examine.Cores, error) {
	const name = "plain"
	allowed, err := allowedCores()
	if err != nil || count >= len(allowed) {
		return examine.Cores{Count: count}, err
	}
	pinned, _, err := shareCores(allowed, []scenario.Budget{{Nodes: []string{name}, Cores: count}})
	return examine.Cores{Count: count, Launcher: []string{"taskset", "--cpu-list", pinned[name]}}, err
}

// plannedWorkerCores adds up the budgets that have a worker. If one has none, the workers have the whole machine.
func plannedWorkerCores(plan *scenario.Plan) (cores int) {
	free := plan.Nodes(scenario.RoleWorker)
	for _, b := range plan.Budgets {
		before := len(free)
		if free = slices.DeleteFunc(free, func(name string) bool { return slices.Contains(b.Nodes, name) }); len(free) < before {
			cores += b.Cores
		}
	}
	if len(free) > 0 {
		return runtime.GOMAXPROCS(0)
	}
	return cores
}

// scaleGroups keeps the groups' proportions as far as it can. The costliest is rounded first, and the rest make up for that.
func scaleGroups(groups map[string]scenario.Channels, costs map[scenario.Clip]float64, cores float64) map[string]int {
	counts, asked := map[string]int{}, 0.0
	for _, g := range groups {
		asked += float64(g.Count) * costs[g.Clip]
	}
	names := slices.Sorted(maps.Keys(groups))
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(costs[groups[b].Clip], costs[groups[a].Clip]) })
	for _, name := range names {
		g, cost := groups[name], costs[groups[name].Clip]
		counts[name] = max(1, int(math.Round(float64(g.Count)*cores/asked)))
		cores, asked = cores-float64(counts[name])*cost, asked-float64(g.Count)*cost
	}
	return counts
}
