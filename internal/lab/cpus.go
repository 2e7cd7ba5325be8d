package lab

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// pin gives this host's nodes their CPU budgets. It moves this process to the cores that are left,
// and so all else that it starts.
func (h *Host) pin(ctx context.Context) error {
	budgets := slices.DeleteFunc(slices.Clone(h.Plan.Budgets), func(b scenario.Budget) bool {
		return !slices.ContainsFunc(b.Nodes, func(name string) bool { return h.nodes[name] != nil })
	})
	if len(budgets) == 0 {
		return nil
	}
	pinned, rest, err := shareCores(h.cores, budgets)
	if err != nil {
		return err
	}
	for name, cores := range pinned {
		if n := h.nodes[name]; n != nil {
			n.Launcher = []string{"taskset", "--cpu-list", cores}
		}
	}
	slog.Info("nodes are pinned", "nodes", len(pinned), "cores_left", rest)
	output, err := exec.CommandContext(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", rest, strconv.Itoa(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("taskset (cpus needs the package util-linux): %w: %s", err, output)
	}
	return nil
}

// hogCores runs the budgets' hogs on the cores of this host's nodes.
func (h *Host) hogCores(ctx context.Context) error {
	var hogs errgroup.Group
	for _, b := range h.Plan.Budgets {
		i := slices.IndexFunc(b.Nodes, func(name string) bool { return h.nodes[name] != nil })
		if i < 0 {
			continue
		}
		for range b.Hogs.Count {
			hogs.Go(func() error { return h.hog(ctx, h.nodes[b.Nodes[i]].Launcher, b.Hogs) })
		}
	}
	return hogs.Wait()
}

// hog keeps a core busy. Its loop also ends if the lab is killed.
func (h *Host) hog(ctx context.Context, launcher []string, when scenario.Hogs) error {
	if !h.clock.Sleep(ctx, scenario.Seconds(when.AtS)) {
		return nil
	}
	args := slices.Concat(launcher, []string{"sh", "-c", "while kill -0 $PPID; do :; done"})
	loop := exec.CommandContext(ctx, args[0], args[1:]...)
	if err := loop.Start(); err != nil {
		return fmt.Errorf("cpus: start a hog: %w", err)
	}
	h.clock.Sleep(ctx, min(h.Plan.Duration, scenario.Seconds(when.AtS+when.ForS)))
	_, _ = loop.Process.Kill(), loop.Wait() // It can only end by a signal.
	return nil
}

// shareCores hands out cores from the last down, since a kernel does its own chores on the first. It returns lists for taskset.
func shareCores(allowed []uint64, budgets []scenario.Budget) (pinned map[string]string, rest string, err error) {
	var cores []string
	for _, core := range allowed {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	wanted := 0
	for _, b := range budgets {
		wanted += b.Cores
	}
	if wanted >= len(cores) {
		return nil, "", fmt.Errorf("cpus asks for %d cores and the lab needs one more, but only %d are allowed here; ask for fewer", wanted, len(cores))
	}
	pinned = map[string]string{}
	for _, b := range budgets {
		left := len(cores) - b.Cores
		for _, name := range b.Nodes {
			pinned[name] = strings.Join(cores[left:], ",")
		}
		cores = cores[:left]
	}
	return pinned, strings.Join(cores, ","), nil
}
