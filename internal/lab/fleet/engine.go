package fleet

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

var ladder = proof.DefaultLadder()

func renditionIndex(profile proof.Profile) int {
	return max(0, slices.IndexFunc(ladder, func(p proof.Profile) bool { return p.Name == profile.Name }))
}

type taskName struct {
	gateway string
	id      work.TaskID
}

// An intent tells the link's tap what the engine means by a reply.
type intent struct {
	quality record.Quality
	guessed bool
	// held says that the result is sent only after its segment's deadline.
	held bool
}

// Start implements engine.Engine. Filler gets the builtin engine's output, after its service times
// have been spent on the worker's simulated cores. Real video goes to ffmpeg.
func (a *agent) Start(h *proof.Header, renditions []engine.Rendition, progress engine.Progress) engine.Transcoder {
	renditions = slices.Clone(renditions)
	jobs, chances := make([]job, len(renditions)), make([]chance, len(renditions))
	for i, r := range renditions {
		offer := worker.OfferOf(r.Ctx)
		renditions[i], jobs[i].ctx = a.watchDispute(offer, r), r.Ctx
		if jobs[i].work, chances[i] = a.drawJob(offer, h); chances[i].taken && a.Strategy == scenario.Instant {
			jobs[i].work = burst{}
		}
	}
	if a.Strategy == scenario.Honest {
		return a.startHonest(h, jobs, renditions, progress)
	}
	c := a.newCheater(h, renditions, chances)
	c.Transcoder = a.startHonest(h, jobs, renditions, func(ms uint32, outputs [][]byte) { progress(ms, c.release(ms, outputs)) })
	return c
}

func (a *agent) startHonest(h *proof.Header, jobs []job, renditions []engine.Rendition, progress engine.Progress) engine.Transcoder {
	if a.network.Engine == engine.FFmpeg {
		return a.startMetered(h, renditions, progress)
	}
	if a.scenario.RealVideo() {
		progress = thin(renditions, progress)
	}
	p := &poisoner{poison: a.poison}
	for i, r := range renditions {
		renditions[i].Done = func(output []byte, err error) {
			if p.poisoned.Load() {
				output, err = nil, errors.New("the source is one that the scenario poisons")
			}
			r.Done(output, err)
		}
	}
	p.Transcoder = a.builtin.Start(h, renditions, progress)
	s := simulate(a.cpu, h.NominalMs, jobs, p)
	s.inParts = renditions[0].InParts
	return s
}

// A poisoner notes whether a source is one on which every engine fails.
type poisoner struct {
	engine.Transcoder
	poison   scenario.Poison
	poisoned atomic.Bool
}

// Close implements engine.Transcoder.
func (p *poisoner) Close(source *validate.Expectation) {
	p.poisoned.Store(p.poison.Fails(&source.Source))
	p.Transcoder.Close(source)
}

// A chance says whether a cheat may cheat on a job, and whether it does if its strategy finds the job fit.
type chance struct {
	open, taken bool
}

func (a *agent) drawJob(offer *worker.Offer, h *proof.Header) (burst, chance) {
	cost := float32(1)
	if i, ok := scenario.ChannelIndex(offer.Job.Channel); ok && i < len(a.costs) {
		cost = a.costs[i]
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.scenario.Service
	b := drawBurst(a.random, s, s.Time(a.random, renditionIndex(offer.Job.Profile), cost, time.Duration(h.NominalMs)*time.Millisecond), a.Speed)
	if a.jobs++; a.Strategy == scenario.Honest {
		return b, chance{}
	}
	share, open := a.ShareAt(a.clock().Now(), a.jobs, offer.Job.Profile)
	return b, chance{open, open && a.random.Float64() < share}
}

// drawBurst returns the work of a job that usually takes so long at speed 1. It may be one of the slow ones.
func drawBurst(random *rand.Rand, s scenario.Service, usual time.Duration, speed float64) burst {
	b := burst{cpu: time.Duration(float64(usual) / speed)}
	if slow := random.Float64() < s.SlowShare; slow && s.Starved {
		b.slowdown = s.SlowFactor
	} else if slow {
		b.cpu = time.Duration(float64(b.cpu) * s.SlowFactor)
	}
	return b
}

func (a *agent) intend(offer *worker.Offer, meant intent) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.intents[taskName{offer.Gateway, offer.Task.ID}] = meant
}

// takeIntent returns what a task's answer means, once.
func (a *agent) takeIntent(name taskName) intent {
	a.mu.Lock()
	defer a.mu.Unlock()
	meant, ok := a.intents[name]
	if delete(a.intents, name); !ok {
		meant.quality = record.Right
	}
	return meant
}

// dropIntents forgets the tasks of a gateway's last link, since the next may number its own alike.
func (a *agent) dropIntents(gateway string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.intents, func(name taskName, _ intent) bool { return name.gateway == gateway })
}
