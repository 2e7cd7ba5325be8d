package lab

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tombola-live/tombola/internal/lab/examine"
	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// examineVideo follows a load of real video. It measures ffmpeg alone while the workers are idle, and then completes the record.
func (h *Host) examineVideo(ctx context.Context) error {
	if !h.Plan.RealVideo() {
		return nil
	}
	clips, err := footage.Load(h.Dir, h.Plan.Scenario)
	if err != nil {
		return err
	}
	if h.Plan.Video.Reference {
		if err := h.measurePlain(ctx, clips); err != nil {
			return err
		}
	}
	engine, err := engine.New(h.Cluster.Network)
	if err != nil {
		return err
	}
	slog.Info("examining the sources, and making outputs again")
	return examine.Run(ctx, examine.Config{Dir: h.Dir, Plan: h.Plan, Clips: clips, Engine: engine, Cores: runtime.GOMAXPROCS(0), Record: h.record})
}

// measurePlain records what ffmpeg alone takes for each clip. Only a run that measures capacity waits for it to run in real time too.
func (h *Host) measurePlain(ctx context.Context, clips map[scenario.Clip]*footage.Clip) (err error) {
	references, costs := map[scenario.Clip]*record.Reference{}, map[scenario.Clip]float64{}
	for name, clip := range clips {
		slog.Info("measuring ffmpeg alone", "clip", name.Name())
		if references[name], err = examine.Measure(ctx, h.workerCores(), name, clip); err != nil {
			return err
		}
		costs[name] = references[name].ContinuousCPU.Seconds()
	}
	var realTime map[scenario.Clip]float64
	if h.Plan.Video.Load > 0 {
		if realTime, err = h.costsInRealTime(ctx, clips, costs); err != nil {
			return err
		}
	}
	for name, reference := range references {
		reference.RealTimeCPU = scenario.Seconds(realTime[name])
		h.record.Write(reference)
	}
	return nil
}

// costsInRealTime runs the scenario's mix of channels as plain ladders, on cores that are as busy as a full fleet's.
// A ladder's cost depends on that, so a short round first corrects the guess of how many to run.
func (h *Host) costsInRealTime(ctx context.Context, clips map[scenario.Clip]*footage.Clip, guess map[scenario.Clip]float64) (costs map[scenario.Clip]float64, err error) {
	const busyShare = 0.9
	cores, costs := h.workerCores(), guess
	for _, length := range []time.Duration{6 * time.Second, 16 * time.Second} {
		counts := map[scenario.Clip]int{}
		for group, count := range scaleGroups(h.Plan.Scenario.Channels, costs, busyShare*float64(cores.Count)) {
			counts[h.Plan.Scenario.Channels[group].Clip] += count
		}
		slog.Info("running ffmpeg alone in real time", "length", length)
		if costs, err = examine.InRealTime(ctx, cores, clips, counts, length); err != nil {
			return nil, err
		}
	}
	return costs, nil
}

// meterWorkerCores records how much of the workers' cores real video left idle, and how much the machine's host took.
func (h *Host) meterWorkerCores(ctx context.Context) error {
	if !h.Plan.RunsFFmpeg() || runtime.GOOS != "linux" || !h.clock.Sleep(ctx, 0) {
		return nil
	}
	before, err := unusedTime(h.workerCores())
	if err != nil || !h.clock.Sleep(ctx, h.Plan.Duration) {
		return err
	}
	after, err := unusedTime(h.workerCores())
	if err == nil {
		h.record.Write(&record.UnusedCores{Idle: after.Idle - before.Idle, Stolen: after.Stolen - before.Stolen})
	}
	return err
}

// unusedTime counts from the machine's start.
func unusedTime(cores examine.Cores) (sum record.UnusedCores, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return sum, err
	}
	stat, err := fs.Stat()
	for core, times := range stat.CPU {
		if cores.Names == nil || slices.Contains(cores.Names, fmt.Sprint(core)) {
			sum.Idle += scenario.Seconds(times.Idle + times.Iowait)
			sum.Stolen += scenario.Seconds(times.Steal)
		}
	}
	return sum, err
}

// workerCores joins the workers' budgets. If one has none, they have the cores of this process.
func (h *Host) workerCores() examine.Cores {
	var cores, launcher []string
	for _, n := range h.Cluster.Workers {
		if launcher = slices.Clone(n.Launcher); launcher == nil {
			break
		}
		cores = append(cores, strings.Split(launcher[len(launcher)-1], ",")...)
	}
	if launcher == nil {
		return examine.Cores{Count: runtime.GOMAXPROCS(0)}
	}
	cores = slices.Compact(slices.Sorted(slices.Values(cores)))
	launcher[len(launcher)-1] = strings.Join(cores, ",")
	return examine.Cores{Count: len(cores), Names: cores, Launcher: launcher}
}
