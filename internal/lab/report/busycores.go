package report

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// BusyCores accounts for the workers' cores that ran something, in a run with ffmpeg.
type BusyCores struct {
	// The ladders are the first runs of each rendition, for the channels that stayed whole and for the others.
	WholeLadders Number `json:"whole_ladders"`
	OtherLadders Number `json:"other_ladders"`
	// Reruns are checks, hedges and retries on workers.
	Reruns   Number `json:"reruns"`
	Referees Number `json:"referees"`
	// Rest is the workers' own processes, ffmpeg's exits, and the kernel's chores.
	Rest Number `json:"rest"`
}

// busyCores counts the part of each run's CPU that falls after the warm-up, as if it were spread evenly.
func (f *facts) busyCores(busy Number, stayedWhole func(channel uint32) bool) (b BusyCores) {
	// A check of one rendition may begin a moment before its ladder.
	slices.SortFunc(f.engineRuns, func(x, y *record.EngineRun) int {
		return cmp.Or(cmp.Compare(bits.OnesCount8(y.Renditions), bits.OnesCount8(x.Renditions)), cmp.Compare(x.Began, y.Began))
	})
	begun := map[place]uint8{}
	for _, run := range f.engineRuns {
		at, use := place{run.Channel, run.Position}, &b.OtherLadders
		switch {
		case f.run.Workers[run.Worker].Referee:
			use = &b.Referees
		case run.Renditions&^begun[at] == 0:
			use = &b.Reruns
		case stayedWhole(run.Channel):
			use = &b.WholeLadders
		}
		if use != &b.Referees {
			begun[at] |= run.Renditions
		}
		if within := min(run.Ended, f.plan.Duration) - max(run.Began, 0); within > 0 {
			*use += ratio(run.CPU, f.plan.Duration) * ratio(within, run.Ended-run.Began)
		}
	}
	b.Rest = busy - b.WholeLadders - b.OtherLadders - b.Reruns - b.Referees
	return b
}
