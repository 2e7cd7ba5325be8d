package fleet

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transcode"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof"
)

var ladder = proof.DefaultLadder()

func renditionIndex(profile proof.Profile) int { return max(0, slices.Index(ladder, profile)) }

type taskName struct {
	gateway string
	id      work.TaskID
}

// An intent tells the link's tap what the engine means by a reply.
type intent struct {
	quality record.Quality
	guessed bool
}

// Transcode implements transcode.Engine: the builtin engine's output, after a service time.
func (a *agent) Transcode(source *transcode.Expectation, renditions []transcode.Rendition) {
	if a.network.Engine == transcode.FFmpeg {
		a.transcodeVideo(source, renditions)
		return
	}
	began := time.Now()
	for _, r := range renditions {
		offer := worker.OfferOf(r.Ctx)
		r = a.watchDispute(offer, r)
		service, slow, chance := a.drawJob(offer)
		if slow && a.scenario.Service.Starved && r.Starved != nil {
			go starve(r, 1/a.scenario.Service.SlowFactor)
		}
		if a.gang != nil {
			a.gang.note(offer)
		}
		if chance.taken && a.Strategy == scenario.Instant {
			service = 0
		}
		output, err := transcode.Run(r.Ctx, a.builtin, source, r.Profile)
		time.AfterFunc(service-time.Since(began), func() {
			switch {
			case r.Ctx.Err() != nil:
			case err != nil || a.Strategy == scenario.Honest:
				r.Done(output, err)
			default:
				a.answer(source, offer, r, output, chance)
			}
		})
	}
}

// starve says what the ffmpeg engine would of a run that gets this share of a core.
func starve(r transcode.Rendition, share float64) {
	for began := time.Now(); share < 0.5 && pace.Sleep(r.Ctx, transcode.StarvedEvery); {
		r.Starved(transcode.Starvation{Worked: time.Duration(share * float64(time.Since(began))), Share: share})
	}
}

// A chance says whether a cheat may cheat on a job, and whether it does if its strategy finds the job fit.
type chance struct {
	open, taken bool
}

func (a *agent) drawJob(offer *worker.Offer) (time.Duration, bool, chance) {
	cost := float32(1)
	if i, ok := scenario.ChannelIndex(offer.Job.Channel); ok && i < len(a.costs) {
		cost = a.costs[i]
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.scenario.Service
	service := float64(s.Time(a.random, renditionIndex(offer.Job.Profile), cost, time.Duration(offer.Source.DurationMs)*time.Millisecond))
	slow := a.random.Float64() < s.SlowShare
	if slow {
		service *= s.SlowFactor
	}
	a.jobs++
	open := a.Strategy != scenario.Honest && a.jobs > a.AfterJobs && a.clock().Now() >= a.From
	return time.Duration(service / a.Speed), slow, chance{open, open && a.random.Float64() < a.Share}
}

// answer hands a cheat's output to the worker, which signs it and sends it before Done returns.
func (a *agent) answer(source *transcode.Expectation, offer *worker.Offer, r transcode.Rendition, right []byte, c chance) {
	output, meant := a.cheat(source, offer, right, c)
	name := taskName{offer.Gateway, offer.Task.ID}
	a.mu.Lock()
	a.intents[name], a.previous = meant, right
	a.mu.Unlock()
	r.Done(output, nil)
	a.mu.Lock()
	delete(a.intents, name)
	a.mu.Unlock()
}

func (a *agent) intentOf(name taskName) intent {
	a.mu.Lock()
	defer a.mu.Unlock()
	if meant, ok := a.intents[name]; ok {
		return meant
	}
	return intent{quality: record.Right}
}
