package scheduler

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

var (
	fleetSeeds     = flag.Uint64("fleet-seeds", 3, "how many times to play each story of a fleet's shortage")
	firstFleetSeed = flag.Uint64("fleet-first-seed", 101, "the first of their seeds")
)

// A fleetStory is a fleet that is nearly full. Then its last workers are lost, or have an eighth of their CPU for 4 s.
type fleetStory struct {
	gateways, workers, channels int
	lost, starved               int
	// Its first workers state four times what they have, and its last really have three times the usual.
	overstatingWorkers, large int
}

// A fleetOutcome counts the segments of the next 35 s. Those that waited for a second or more are late.
type fleetOutcome struct{ gaps, trimmed, late float64 }

func (s fleetStory) network(seed uint64) *network {
	n := new(network)
	for i := range uint64(s.gateways) {
		w := seeded(100*seed+i, s.workers, 1)
		w.everyWorker(func(f *fakeWorker) { f.finite = true })
		for _, f := range w.fleet[:s.overstatingWorkers] {
			f.capacity, f.overstated = 4*f.capacity, 3
		}
		n.gateways = append(n.gateways, w)
	}
	return n
}

func (s fleetStory) play(seed uint64, sum *fleetOutcome) {
	n := s.network(seed)
	last := func(count int, change func(*fakeWorker)) {
		for _, w := range n.gateways {
			for _, f := range w.fleet[s.workers-count : s.workers] {
				change(f)
			}
		}
	}
	last(s.large, func(f *fakeWorker) { f.capacity *= 3 })
	for channel := range s.channels {
		n.start(1, channel%s.gateways)
	}
	n.run(10*time.Second + time.Duration(seed%20)*100*time.Millisecond)
	from := n.gateways[0].clock.Add(-segmentTime)
	last(s.lost, func(f *fakeWorker) { f.frozen = true })
	last(s.starved, func(f *fakeWorker) { f.overstated = 7 })
	n.run(4 * time.Second)
	last(s.starved, func(f *fakeWorker) {
		f.overstated, f.busyUntil = 0, f.world.clock.Add(f.busyUntil.Sub(f.world.clock)/8)
	})
	n.run(31 * time.Second)
	for _, o := range slices.Concat(n.segments...) {
		if !o.done || o.first.Before(from) {
			continue
		}
		if len(o.Outputs) == 0 {
			sum.gaps++
		} else if len(o.Outputs) < len(o.Ladder) {
			sum.trimmed++
		}
		if o.wait >= time.Second {
			sum.late++
		}
	}
}

// Each story has the most that its mean may be. See journal/decisions/scheduling/delivered-capacity.md.
func TestAShortageCostsLittleWhetherOrNotWorkersOverstate(t *testing.T) {
	for name, c := range map[string]struct {
		fleetStory
		most fleetOutcome
	}{
		"lost":                      {fleetStory{gateways: 4, workers: 12, channels: 125, lost: 4}, fleetOutcome{0, 900, 200}},
		"lost with 12 gateways":     {fleetStory{gateways: 12, workers: 12, channels: 125, lost: 4}, fleetOutcome{1, 1000, 900}},
		"one starved":               {fleetStory{gateways: 1, workers: 10, channels: 110, starved: 1}, fleetOutcome{0, 8, 100}},
		"four starved":              {fleetStory{gateways: 1, workers: 10, channels: 100, starved: 4}, fleetOutcome{2, 220, 400}},
		"a large one starved":       {fleetStory{gateways: 1, workers: 10, channels: 125, starved: 1, large: 1}, fleetOutcome{2, 450, 400}},
		"boast":                     {fleetStory{gateways: 4, workers: 12, channels: 125, lost: 4, overstatingWorkers: 1}, fleetOutcome{0, 900, 300}},
		"overstated to 12 gateways": {fleetStory{gateways: 12, workers: 12, channels: 125, lost: 4, overstatingWorkers: 1}, fleetOutcome{1, 1000, 1200}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var sum fleetOutcome
			for i := range *fleetSeeds {
				c.play(*firstFleetSeed+i, &sum)
			}
			seeds := float64(*fleetSeeds)
			t.Logf("%s: gaps %.1f, trimmed %.0f, late %.0f", name, sum.gaps/seeds, sum.trimmed/seeds, sum.late/seeds)
			assert.LessOrEqual(t, sum.gaps/seeds, c.most.gaps, "gaps")
			assert.LessOrEqual(t, sum.trimmed/seeds, c.most.trimmed, "trimmed")
			assert.LessOrEqual(t, sum.late/seeds, c.most.late, "late")
		})
	}
}
