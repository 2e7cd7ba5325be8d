package admission

import (
	"context"
	"log/slog"
	"math"
	"runtime"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/cores"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/ration"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/rank"
)

const (
	// segmentTime is how long a channel's segments usually are.
	segmentTime = 2 * time.Second
	// slowCore is the least that a core is worth, in nominal ones, on a slow machine whose other programs grow with the channels.
	slowCore = 0.1
	// A segment's end waits for the gateway's CPU about this many times.
	lagWaits = 8
	// As a machine's use goes from crowded to saturated, the blame for a segment's whole wait passes to its CPU.
	crowded, saturated = 0.85, 0.95
	// A fleet that is less busy than this has room, whatever it trims.
	plenty = 0.7
	// Fewer segments than this give no rate.
	fewestSegments = 10
	// A virtual machine may book stolen time as the process's own, so its use never proves that more than this is served.
	mostPaidFor = 0.85
	// New channels may fill this share of the memory for segments.
	storeShare = 13.0 / 16
	// Checks take checkShare of what the channels do, since each decodes again.
	checkShare = 0.09
	// Credit comes and goes by creditNoise ladders, with their checks.
	creditNoise = 3
)

// Watch gives a controller its readings, and the fleet what can be afforded, until ctx ends.
func Watch(ctx context.Context, c *Controller, workers *fleet.Fleet, cpu *cores.Governor, link *LinkMeter, store *segmentstore.Store, ledger func() rank.CutOff) {
	last, sent, flow, cost := time.Now(), new(packets), new(flow), new(cpuCost)
	var lags [3]time.Duration
	pace.Repeat(ctx, ObserveEvery, func() {
		// A process that is given its CPU in slices, as under a quota, is late for this reading though its sockets are read at once.
		push(lags[:], max(cpu.Lag(time.Now()), time.Since(last)-ObserveEvery))
		// One freeze delays a segment once, and not at each of its steps.
		was, lag, load := c.Status(), quantile(lags[:], 0.5), workers.Load().Fleet
		size, spare := store.Room()
		wait, use := flow.wait(time.Now(), c.Ended.Load(), c.Finished.Load(), &was), cpu.Use()
		own := readCPU(lag, wait, was.Demand[CPU], use)
		own.Served = cost.paidFor(use.Used, was.Demand[CPU], own.Delay)
		// A copy waits for the CPU too. A few channels are seldom sent away for that, so their link must still show.
		forCPU := own.Delay
		if was.Demand[CPU] <= tunings[CPU].usualFloor {
			forCPU /= 2
		}
		link.clear = workers.Load().LinkIsClear()
		var resent float64
		if !cpu.Simulated && was.Demand[Link] > leastBlamed/2 {
			resent = sent.resentShare()
		}
		readings := [Resources]Reading{
			Fleet: readFleet(load, &was),
			CPU:   own,
			Link:  link.read(forCPU, store.Silent(time.Second), resent, was.Demand[Link]),
			// Other gateways' copies take room too, and may have left less than this gateway's channels account for.
			Memory: {Estimate: storeShare * float64(size), Full: float64(spare) < (1-storeShare)*float64(size)},
		}
		last = time.Now()
		c.Obey(ledger())
		c.Cover(load.Watched, load.MoreExpensive)
		workers.Afford(c.Observe(last, readings))

		now := c.Status()
		slog.Debug("admission", "channels", now.Channels, "share", now.Share, "demand", now.Demand, "capacity", now.Capacity, "readings", readings, "use", use, "lag", lag, "wait", wait, "threads", runtime.GOMAXPROCS(0))
		for r, short := range now.Short {
			if resource := Resource(r).String(); short && !was.Short[r] {
				slog.Warn("the gateway is at its capacity", "resource", resource, "channels", now.Carried())
			} else if !short && was.Short[r] {
				slog.Info("the gateway has room again", "resource", resource)
			}
		}
	})
}

// meanWait finds how long segments wait from how many are waiting, by Little's law. Unlike their times, that is known before they end.
func meanWait(waiting int, last *Status) time.Duration {
	return segmentTime * time.Duration(waiting) / time.Duration(max(last.Carried(), 1))
}

// A flow has the counts of ended segments at the last readings.
type flow struct {
	times [segmentTime/ObserveEvery + 1]time.Time
	ended [segmentTime/ObserveEvery + 1]int64
}

// wait is like meanWait, but goes by the segments that have lately ended. So it does not leap when channels are refused.
func (f *flow) wait(now time.Time, ended, finished int64, status *Status) time.Duration {
	push(f.times[:], now)
	push(f.ended[:], ended)
	if lately := ended - f.ended[0]; !f.times[0].IsZero() && lately >= fewestSegments {
		return now.Sub(f.times[0]) * time.Duration(ended-finished) / time.Duration(lately)
	}
	return meanWait(int(ended-finished), status)
}

// A cpuCost has the cores that the process used at the last readings, and those that a nominal core of demand took while it kept up.
type cpuCost struct {
	used    [3]float64
	perCore float64
}

// paidFor returns the share of the demand that the cores which the process now gets would carry, or 0 if that is not known.
func (c *cpuCost) paidFor(used, demand float64, delay time.Duration) float64 {
	if push(c.used[:], used); demand > 0 && delay < tunings[CPU].calm {
		c.perCore += (used/max(demand, tunings[CPU].laggingFloor) - c.perCore) / 10
	}
	if c.perCore*demand == 0 {
		return 0
	}
	return min(mean(c.used[:])/(c.perCore*demand), mostPaidFor)
}

// readCPU takes how long messages lie unread, and how long segments wait in all.
func readCPU(lag, wait time.Duration, demand float64, use cores.Use) Reading {
	r := Reading{Estimate: slowCore * (use.Used + use.Free), Busy: use.Busy, Delay: lagWaits * lag}
	if demand < slowCore*use.Used {
		return r // Viewers are using most of it, and give way.
	}
	r.Lagging = r.Delay >= tunings[CPU].late
	// The gateway may read promptly while one of its goroutines starves, or a ledger node or a worker beside it.
	r.Delay = max(r.Delay, time.Duration(float64(wait)*min((use.Busy-crowded)/(saturated-crowded), 1)))
	return r
}

// readFleet reads the wait for a worker. The scheduler keeps that short by trimming,
// so a fleet that trims is late too, unless it has plenty and no worker suits the ladder.
func readFleet(f scheduler.Fleet, last *Status) Reading {
	if f.Capacity == 0 {
		return Reading{Estimate: math.Inf(1)} // An outage is no overload.
	}
	r := Reading{Estimate: fleetEstimate(f, last), Busy: 1 - f.Free/f.Capacity, Delay: meanWait(f.Waiting, last)}
	if f.Ration.Scope == ration.Nobody {
		r.Delay = min(r.Delay, tunings[Fleet].calm) // The scheduler takes it for a backlog that will pass.
	}
	if len(f.Cuts) > last.Carried()/50 && last.Share == 1 && r.Busy > plenty {
		r.Delay = max(r.Delay, tunings[Fleet].late)
	}
	return r
}

// fleetEstimate is over the demand if there is room for more, and under it only if channels must leave.
func fleetEstimate(f scheduler.Fleet, last *Status) float64 {
	demand := last.Demand[Fleet]
	ladder := demand / float64(max(last.Carried(), 1))
	roomByCredit := f.Credit / (1 + checkShare)

	// The plan's room rests on other gateways' reports. Credit shows a surge there sooner, and its end, but is noisy.
	// So the plan's figure counts as far as it is within that noise.
	room := min(f.Admissible, roomByCredit+creditNoise*ladder)
	room = max(room, roomByCredit-creditNoise*ladder)

	// A lack of room only keeps new channels out. Just two things send away those on air.
	estimate := max(room, demand)
	if f.Surplus > 0 {
		withoutSurplus := ration.Sum(f.Ration.Channels).Whole - f.Surplus
		estimate = min(estimate, withoutSurplus)
	}
	if trimsEverybody := f.Ration.Scope == ration.Everybody && f.Ration.Load > 1; trimsEverybody {
		estimate = min(estimate, roomByCredit) // Even the lowest renditions may not fit.
	}
	return estimate
}
