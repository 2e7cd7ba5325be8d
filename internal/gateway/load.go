package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// The fleet and the process's lag are sampled this often.
	sampleEvery = 50 * time.Millisecond
	// segmentTime is how long a channel's segments usually are.
	segmentTime = 2 * time.Second
	// slowCore is what a slow machine's core is worth, in nominal ones.
	slowCore = 0.25
	// New channels may fill this share of the memory for segments.
	storeShare = 13.0 / 16
)

// A sampler averages what moves faster than readings are taken.
type sampler struct {
	mu sync.Mutex
	// fleet is the last sample, but has the sum of all samples' Waiting.
	fleet   scheduler.Fleet
	lag     time.Duration
	samples int
}

// sample waits for the scheduler's lock, which in overload can take longer than a reading should.
func (s *sampler) sample(g *gateway) {
	fleet := g.fleetLoad()
	s.mu.Lock()
	defer s.mu.Unlock()
	fleet.Waiting += s.fleet.Waiting
	s.fleet, s.lag, s.samples = fleet, s.lag+time.Duration(g.lag.Load()), s.samples+1
}

// take returns the fleet, the mean number of segments that waited for it, and the mean lag. With no sample at all, the lag is a whole reading.
func (s *sampler) take() (fleet scheduler.Fleet, waiting float64, lag time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.samples == 0 {
		return s.fleet, 0, admission.ObserveEvery
	}
	fleet, waiting, lag = s.fleet, float64(s.fleet.Waiting)/float64(s.samples), s.lag/time.Duration(s.samples)
	s.fleet.Waiting, s.lag, s.samples = 0, 0, 0
	return fleet, waiting, lag
}

// watchLoad gives the admission controller its readings until ctx ends, and tells broadcasters when their channels step down.
func (g *gateway) watchLoad(ctx context.Context, intake *ingest.Server) {
	var samples sampler
	var last admission.Status
	go pace.Repeat(ctx, sampleEvery, func() { samples.sample(g) })
	pace.Repeat(ctx, admission.ObserveEvery, func() {
		fleet, waiting, lag := samples.take()
		if stuck := g.cores.Lag(time.Now()); stuck > admission.ObserveEvery {
			lag = max(lag, stuck)
		}
		readings := [admission.Resources]admission.Reading{
			admission.Fleet: readFleet(fleet, waiting/float64(max(last.Carried(), 1))), admission.CPU: g.readCPU(lag),
			admission.Link: g.link.read(lag, g.peerSilence.Load() > peerTicks), admission.Memory: g.readMemory(),
		}
		was := last
		g.admission.with(func(a *admission.Controller, now time.Time) {
			a.Observe(now, readings)
			last = a.Status(now)
		})
		g.headroom.Store(int64(min(last.Headroom, math.MaxInt32)))
		reportLevels(intake, &was, &last)
	})
}

// readFleet finds the mean wait for a worker from how many segments are waiting for each channel, by Little's law.
func readFleet(fleet scheduler.Fleet, waiting float64) admission.Reading {
	if fleet.Capacity == 0 {
		return admission.Reading{Estimate: math.Inf(1)} // An outage is no overload.
	}
	return admission.Reading{
		Estimate: fleet.Credit, Busy: 1 - fleet.Free/fleet.Capacity,
		Delay: time.Duration(waiting * float64(segmentTime)),
	}
}

// readCPU counts on each free core for a part of a nominal one, which even a slow machine can give.
func (g *gateway) readCPU(lag time.Duration) admission.Reading {
	use := g.cores.Use()
	return admission.Reading{Estimate: slowCore * use.Free, Busy: use.Busy(), Delay: lag}
}

func (g *gateway) readMemory() admission.Reading {
	size, spare := g.segmentStore.Room()
	// Other gateways' copies take room too, and may have left less than this gateway's channels account for.
	return admission.Reading{Estimate: storeShare * float64(size), Full: float64(spare) < (1-storeShare)*float64(size)}
}

func reportLevels(intake *ingest.Server, was, now *admission.Status) {
	for channel, r := range now.Reduced {
		if r.Level > was.Reduced[channel].Level && r.Level != admission.Refused {
			intake.Report(channel, fmt.Errorf("%w: %w, so the channel %s for now", ingest.ErrOverloaded, &admission.Refusal{Short: r.Short},
				map[admission.Level]string{admission.NoTop: "has no top rendition", admission.LowestAlone: "has only its lowest rendition"}[r.Level]))
		}
	}
	for r, short := range now.Short {
		if resource := admission.Resource(r).String(); short && !was.Short[r] {
			slog.Warn("the gateway is at its capacity", "resource", resource, "channels", now.Carried())
		} else if !short && was.Short[r] {
			slog.Info("the gateway has room again", "resource", resource)
		}
	}
}
