package fleet

import (
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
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

// Start implements engine.Engine. It waits for the whole source.
func (a *agent) Start(_ *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return enginetest.AtClose(func(source *validate.Expectation) { a.transcode(source, renditions) })
}

// transcode gives the builtin engine's output, after the service times have been spent on the worker's cores.
func (a *agent) transcode(source *validate.Expectation, renditions []engine.Rendition) {
	if a.network.Engine == engine.FFmpeg {
		a.transcodeVideo(source, renditions)
		return
	}
	if worker.OfferOf(renditions[0].Ctx) == nil {
		engine.StartWhole(a.builtin, source, renditions) // The self-test.
		return
	}
	jobs := make([]job, len(renditions))
	for i, r := range renditions {
		offer := worker.OfferOf(r.Ctx)
		r = a.watchDispute(offer, r)
		cost, chance := a.drawJob(offer)
		if a.gang != nil {
			a.gang.note(offer)
		}
		if chance.taken && a.Strategy == scenario.Instant {
			cost = burst{}
		}
		if jobs[i] = (job{r, cost}); a.Strategy != scenario.Honest {
			jobs[i].Done = a.dishonestly(source, offer, r, chance)
		}
	}
	runProcess(a.cpu, jobs, a.Slots > 2*a.Cores, func(r engine.Rendition) ([]byte, error) {
		if a.poison.Fails(worker.OfferOf(r.Ctx).Source) {
			return nil, errors.New("the source is one that the scenario poisons")
		}
		return engine.Run(r.Ctx, a.builtin, source, r.Profile)
	})
}

// A chance says whether a cheat may cheat on a job, and whether it does if its strategy finds the job fit.
type chance struct {
	open, taken bool
}

func (a *agent) drawJob(offer *worker.Offer) (burst, chance) {
	cost := float32(1)
	if i, ok := scenario.ChannelIndex(offer.Job.Channel); ok && i < len(a.costs) {
		cost = a.costs[i]
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.scenario.Service
	service := float64(s.Time(a.random, renditionIndex(offer.Job.Profile), cost, time.Duration(offer.Source.DurationMs)*time.Millisecond))
	b := burst{cpu: time.Duration(service / a.Speed)}
	if slow := a.random.Float64() < s.SlowShare; slow && s.Starved {
		b.slowdown = s.SlowFactor
	} else if slow {
		b.cpu = time.Duration(float64(b.cpu) * s.SlowFactor)
	}
	if a.jobs++; a.Strategy == scenario.Honest {
		return b, chance{}
	}
	share, open := a.ShareAt(a.clock().Now(), a.jobs, offer.Job.Profile)
	return b, chance{open, open && a.random.Float64() < share}
}

// dishonestly returns a cheat's stand-in for a rendition's Done.
func (a *agent) dishonestly(source *validate.Expectation, offer *worker.Offer, r engine.Rendition, c chance) func([]byte, error) {
	return func(output []byte, err error) {
		if err != nil {
			r.Done(nil, err)
		} else {
			a.answer(source, offer, r, output, c)
		}
	}
}

// answer hands a cheat's output to the worker, which signs it and sends it before Done returns.
func (a *agent) answer(source *validate.Expectation, offer *worker.Offer, r engine.Rendition, right []byte, c chance) {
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
