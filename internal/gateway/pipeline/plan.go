package pipeline

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A plan is what a gateway decides of a segment from the first that comes of it. Only restUnwanted changes it,
// before the jobs start. From then on any goroutine may read it.
type plan struct {
	// The Request lacks what depends on the segment's position, which start adds to a copy.
	scheduler.Request
	channel *registry.Channel
	// makers has, for each rung of the channel's ladder, the rung whose job makes it.
	makers  []proof.Profile
	outline *engine.Outline
	// delegated says that this gateway signs for the source.
	delegated bool
	// expectedEnd is when it ended, or else when it should by its header.
	expectedEnd time.Time
	// firstMark is its publisher's signature on the first chunk, if any.
	firstMark *proof.Signed
	// partsObstacle says why it is not to be made in parts, or is empty.
	partsObstacle string
	// onDemand says that a rung with no output lists a lower one. resting names the jobs that nobody wanted.
	onDemand bool
	resting  []string
}

// newPlan takes the header that the workers are to get.
func (p *Pipeline) newPlan(channel *registry.Channel, header *proof.Header, in *ingest.Segment, first segment.Snapshot) (*plan, error) {
	outline, err := engine.Begin(p.Network.Engine, header, first.Data)
	if err != nil {
		return nil, malformed(err)
	}
	jobs, makers := planJobs(channel.Ladder, outline, header.FrameRate)
	pl := &plan{
		channel: channel, makers: makers, outline: outline, delegated: in.Delegated, expectedEnd: gapreports.ExpectedEnd(in, first), firstMark: first.Mark,
		Request: scheduler.Request{
			Header: header, Digest: proof.Digest(p.Network.Key, header), Width: outline.Width, Height: outline.Height,
			Ladder: jobs, StandsAlone: len(channel.Renditions) > len(channel.Ladder),
			Account: channel.Account, RateCap: p.Registry.RateCap(channel.Account),
			Priority: channel.Settings.GetPriority(), CheckPercent: channel.Settings.GetCheckPercent(),
		},
	}
	pl.partsObstacle = p.partsObstacle(pl, first)
	return pl, nil
}

// planJobs decides which rungs of a segment are worth a job. Funds, memory and admission follow from jobs, and
// the listing from makers: a rung that another's job makes is listed as a substitute.
//
// A rung is made as the lowest that would have the same picture. Rungs of one height differ on purpose, and each is made.
func planJobs(ladder []proof.Profile, outline *engine.Outline, frameRate uint32) (jobs, makers []proof.Profile) {
	jobs, makers = make([]proof.Profile, 0, len(ladder)), make([]proof.Profile, len(ladder))
	for i, rung := range ladder {
		maker := rung
		for _, lower := range ladder {
			if frameRate == 0 || lower.Height < maker.Height && outline.SamePicture(frameRate, maker, lower) {
				maker = lower // A source with no picture needs only the last.
			}
		}
		if makers[i] = maker; maker == rung {
			jobs = append(jobs, rung)
		}
	}
	return jobs, makers
}

// madeAs takes a rung of the channel's ladder.
func (pl *plan) madeAs(rung proof.Profile) proof.Profile {
	return pl.makers[slices.Index(pl.channel.Ladder, rung)]
}
