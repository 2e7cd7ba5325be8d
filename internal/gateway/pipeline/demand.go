package pipeline

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// This file has the channel setting on_demand. A rung that nobody wants gets no job. One that has no output, for that
// reason or any other, lists the nearest lower one that has.
//
// An unwatched channel then takes a third of the CPU. The setting is off by default, because a rung's first viewer gets a
// lower one for some seconds. It suits channels that are often empty. See journal/decisions/transcoding/rungs-on-demand.md.

// reportedWithin is how long after the setting is turned on every gateway has reported its viewers.
const reportedWithin = 5 * time.Second

var restingJobs = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_gateway_resting_jobs_total", Help: "Jobs that were left out because nobody watched or recorded their rungs.",
})

// demandState is what a gateway remembers of a channel's demand.
type demandState struct {
	// last is the newest that the playlist group has known. It carries the channel through an election.
	last atomic.Pointer[playlist.Demand]
	// offAt is when a segment last began with the setting off.
	offAt atomic.Pointer[time.Time]
}

// take is given the group's word on a segment, which may be nil. It returns nil if every rung must be made.
func (d *demandState) take(now time.Time, onDemand bool, told *playlist.Demand) *playlist.Demand {
	if !onDemand {
		d.offAt.Store(&now)
		return nil
	}
	if offAt := d.offAt.Load(); offAt != nil && now.Sub(*offAt) < reportedWithin {
		told = nil
		d.last.Store(nil)
	}
	if told != nil {
		d.last.Store(told)
	}
	return d.last.Load()
}

// restUnwanted takes jobs out of the plan. It is called once the position is taken, and before any other goroutine reads the ladder.
// A rung whose first part has been shown stays as it was then.
func (t *transcoding) restUnwanted() {
	t.onDemand = t.channel.Settings.GetOnDemand()
	demand, shown := t.state.demand.take(time.Now(), t.onDemand, t.claim.Demand()), t.claim.Committed().Parts
	if demand == nil && len(shown) == 0 {
		return
	}
	all := t.Ladder
	t.Ladder = make([]proof.Profile, 0, len(all))
	for i, job := range all {
		wanted := demand == nil || t.in.WantsRenditions || t.isWanted(job, i == 0, demand)
		if len(shown) > 0 && shown[0].Find(job.Name) != nil {
			wanted = !showsSubstitute(&shown[0], job.Name)
		}
		if wanted || i == len(all)-1 {
			t.Ladder = append(t.Ladder, job)
		} else {
			t.resting, t.onDemand = append(t.resting, job.Name), true
		}
	}
	restingJobs.Add(float64(len(t.resting)))
}

// isWanted reports whether any rendition that a job makes is watched or recorded. The top job also makes a source that cannot be played.
func (t *transcoding) isWanted(job proof.Profile, isTop bool, demand *playlist.Demand) bool {
	settings := t.channel.Settings
	return slices.ContainsFunc(t.channel.Renditions, func(r proof.Profile) bool {
		makes := r.Transcoded() && t.madeAs(r) == job || isTop && r == proof.Profile{Name: proof.SourceRendition} && t.state.ladder.Load().obstructed.Load()
		return makes && (slices.Contains(demand.Renditions, r.Name) || money.IsRecorded(settings) && money.RecordsRendition(settings, r.Name))
	})
}

// showsSubstitute reports whether a part has a lower rung's bytes under a name that it has.
func showsSubstitute(part *playview.Part, name string) bool {
	i := slices.IndexFunc(part.Renditions, func(r playview.PartRendition) bool { return r.Name == name })
	return slices.ContainsFunc(part.Renditions[i+1:], func(lower playview.PartRendition) bool { return lower.ResultID == part.Renditions[i].ResultID })
}

// listedAs returns the job whose output a rung lists, given those that have one. If that is not among them, the rung has a gap.
func (t *transcoding) listedAs(rung proof.Profile, made []proof.Profile) proof.Profile {
	job := t.madeAs(rung)
	if t.onDemand {
		for _, lower := range t.channel.Ladder[slices.Index(t.channel.Ladder, job):] {
			if slices.Contains(made, lower) {
				return lower
			}
		}
	}
	return job
}

func jobsOf(outputs []*scheduler.Output) []proof.Profile {
	jobs := make([]proof.Profile, len(outputs))
	for i, out := range outputs {
		jobs[i] = out.Receipt.Job.Profile
	}
	return jobs
}

// describeOnDemand gives a rung the size and frame rate of its own job, whoever's bytes it has. So the index is the same while it rests.
func (t *transcoding) describeOnDemand(r *rendition, rung proof.Profile, source *validate.Expectation) {
	if !t.onDemand || t.madeAs(rung) != rung || r.Height == 0 {
		return
	}
	if r.Flags |= playview.OnDemand; r.Flags&playview.Substitute != 0 {
		shape := source.ShapeOf(rung)
		r.Width, r.Height, r.FrameRate = shape.Width, shape.Height, listedFrameRate(shape)
	}
}
