package lab

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/lab/examine"
	"github.com/tombola-live/tombola/internal/lab/footage"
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
	for _, name := range h.Plan.Clips() {
		if !h.Plan.Video.Reference {
			break
		}
		slog.Info("measuring ffmpeg alone", "clip", name.Name())
		reference, err := examine.Measure(ctx, h.workerCores(), name, clips[name])
		if err != nil {
			return err
		}
		h.record.Write(reference)
	}
	engine, err := engine.New(h.Cluster.Network)
	if err != nil {
		return err
	}
	slog.Info("examining the sources, and making outputs again")
	return examine.Run(ctx, examine.Config{Dir: h.Dir, Plan: h.Plan, Clips: clips, Engine: engine, Cores: runtime.GOMAXPROCS(0), Record: h.record})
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
	return examine.Cores{Count: len(cores), Launcher: launcher}
}
