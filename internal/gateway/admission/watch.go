package admission

import (
	"context"
	"log/slog"
	"math"
	"runtime"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/cores"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// The fleet and the process's lag move faster than readings are taken, so each reading has this many samples.
	samples = 5
	// segmentTime is how long a channel's segments usually are.
	segmentTime = 2 * time.Second
	// slowCore is what a slow machine's core is worth, in nominal ones.
	slowCore = 0.25
	// New channels may fill this share of the memory for segments.
	storeShare = 13.0 / 16
	// A fleet that is less busy than this trims a ladder only because no worker suits it.
	plenty = 0.7
)

// Watch gives a controller its readings, and the fleet what can be afforded, until ctx ends.
func Watch(ctx context.Context, c *Controller, workers *fleet.Fleet, cpu *cores.Governor, link *LinkMeter, store *segmentstore.Store) {
	var taken, waiting int
	var lags time.Duration
	last := time.Now()
	pace.Repeat(ctx, ObserveEvery/samples, func() {
		load := workers.Load()
		if taken, waiting, lags = taken+1, waiting+load.Waiting, lags+cpu.Lag(time.Now()); time.Since(last) < ObserveEvery-ObserveEvery/samples/2 {
			return
		}
		was, lag, use := c.Status(), lags/time.Duration(taken), cpu.Use()
		size, spare := store.Room()
		readings := [Resources]Reading{
			Fleet: readFleet(load.Fleet, float64(waiting)/float64(taken), &was),
			// Each free core counts for a part of a nominal one, which even a slow machine can give.
			CPU:  {Estimate: slowCore * use.Free, Busy: use.Busy(), Delay: lag},
			Link: link.read(lag, store.Silent(time.Second)),
			// Other gateways' copies take room too, and may have left less than this gateway's channels account for.
			Memory: {Estimate: storeShare * float64(size), Full: float64(spare) < (1-storeShare)*float64(size)},
		}
		taken, waiting, lags, last = 0, 0, 0, time.Now()
		workers.Afford(c.Observe(last, readings))

		now := c.Status()
		slog.Debug("admission", "channels", now.Channels, "share", now.Share, "demand", now.Demand, "capacity", now.Capacity, "readings", readings, "cores", runtime.GOMAXPROCS(0), "fleet_lag", load.Lag)
		for r, short := range now.Short {
			if resource := Resource(r).String(); short && !was.Short[r] {
				slog.Warn("the gateway is at its capacity", "resource", resource, "channels", now.Carried())
			} else if !short && was.Short[r] {
				slog.Info("the gateway has room again", "resource", resource)
			}
		}
	})
}

// readFleet finds the mean wait for a worker from how many segments are waiting for each channel, by Little's law.
// The scheduler keeps that short by trimming, so a fleet that trims is late too.
func readFleet(f scheduler.Fleet, waiting float64, last *Status) Reading {
	if f.Capacity == 0 {
		return Reading{Estimate: math.Inf(1)} // An outage is no overload.
	}
	carried := last.Carried()
	r := Reading{Estimate: f.Credit, Busy: 1 - f.Free/f.Capacity, Delay: time.Duration(waiting / float64(max(carried, 1)) * float64(segmentTime))}
	if len(f.Cuts) > carried/50 && last.Share == 1 && r.Busy > plenty {
		r.Delay = max(r.Delay, tunings[Fleet].late)
	}
	return r
}
