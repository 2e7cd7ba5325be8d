package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A cheater stands between a dishonest worker and an honest transcoder.
type cheater struct {
	engine.Transcoder
	agent *agent
	plots []*plot
	watch *watch
	// keepsEndFromMs is how far into the source it begins to keep its last packet back, which it may yet falsify.
	keepsEndFromMs uint32

	mu     sync.Mutex
	prefix segment.Prefix
	source *validate.Expectation
	rhythm rhythm
}

// A plot is one job in a cheat's hands.
type plot struct {
	ctx   context.Context
	offer *worker.Offer
	chance
	// forged is the output that has been sent, once any of it is wrong.
	forged []byte
	// At its end, punctual says that its chunks came more evenly than usual, and disturbed that the gateway has cancelled a part of its attempt.
	punctual, disturbed bool
	// partsShown says that the cheat saw its first parts appear, and partsPrompt that they did so sooner than usual.
	partsShown, partsPrompt bool
}

// forge continues the wrong output with the right one.
func (p *plot) forge(right []byte) []byte { return slices.Concat(p.forged, right[len(p.forged):]) }

// newCheater puts itself in each rendition's Done.
func (a *agent) newCheater(h *proof.Header, renditions []engine.Rendition, chances []chance) *cheater {
	c := &cheater{agent: a, rhythm: rhythm{assigned: time.Now()}, watch: a.watchOfOffer(worker.OfferOf(renditions[0].Ctx))}
	if renditions[0].InParts {
		c.keepsEndFromMs = h.NominalMs * 9 / 10 // Any sooner would delay a part.
	}
	for i, r := range renditions {
		p := &plot{ctx: r.Ctx, offer: worker.OfferOf(r.Ctx), chance: chances[i]}
		if c.plots = append(c.plots, p); a.gang != nil {
			a.gang.note(p.offer)
		}
		renditions[i].Done = func(output []byte, err error) {
			if err != nil {
				r.Done(nil, err)
			} else {
				c.answer(p, output, r.Done)
			}
		}
	}
	return c
}

// Write implements engine.Transcoder.
func (c *cheater) Write(p segment.Prefix) {
	c.mu.Lock()
	c.rhythm.note(time.Now(), p.Ms)
	c.prefix = p
	c.mu.Unlock()
	if held := c.watch.heldFor(); held > 0 {
		time.AfterFunc(held, c.passSourceOn)
	} else {
		c.passSourceOn()
	}
}

func (c *cheater) passSourceOn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.source == nil {
		c.Transcoder.Write(c.prefix)
	}
}

// Close implements engine.Transcoder.
func (c *cheater) Close(source *validate.Expectation) {
	c.mu.Lock()
	c.source = source
	punctual := c.agent.habit.judge(&c.rhythm)
	disturbed := slices.ContainsFunc(c.plots, func(p *plot) bool { return p.ctx.Err() != nil })
	shown, _ := c.watch.seen()
	prompt := c.agent.habit.judgeParts(c.watch)
	for _, p := range c.plots {
		p.punctual, p.disturbed, p.partsShown, p.partsPrompt = punctual, disturbed, shown, prompt
	}
	c.mu.Unlock()
	c.Transcoder.Close(source)
}

// release returns what the worker may send of each output so far, so that the ending it has in mind can still follow.
func (c *cheater) release(ms uint32, outputs [][]byte) [][]byte {
	outputs = slices.Clone(outputs)
	for i, p := range c.plots {
		if !p.taken || p.ctx.Err() != nil {
			continue
		}
		switch c.agent.Strategy {
		case scenario.Garbage, scenario.Oversized, scenario.Replay, scenario.Endless:
			outputs[i] = nil
		case scenario.Bluff, scenario.Probe, scenario.Bait:
			outputs[i] = c.spoil(p, outputs[i])
		default:
			if ms >= c.keepsEndFromMs {
				outputs[i] = outputs[i][:max(len(outputs[i])-mpegts.PacketBytes, 0)]
			}
		}
	}
	return outputs
}

// spoil makes each chunk of a bluff wrong, and the first of a probe.
func (c *cheater) spoil(p *plot, right []byte) []byte {
	const tableBytes = 2 * mpegts.PacketBytes
	switch {
	case len(right) <= max(len(p.forged), tableBytes):
	case p.forged == nil:
		c.agent.intend(p.offer, intent{quality: record.Withheld, guessed: c.agent.Strategy == scenario.Bait}) // Unless it gets to sign.
		fallthrough
	case c.agent.Strategy == scenario.Bluff:
		p.forged = falsify(p.forge(right), c.agent.index+1)
	default:
		p.forged = p.forge(right)
	}
	return p.forged
}

// answer hands a cheat's output to the worker, which signs it and sends it. A job whose
// end is withheld stays in the worker's hands, which shows life and answers a cancel as usual.
func (c *cheater) answer(p *plot, right []byte, done func([]byte, error)) {
	a := c.agent
	c.mu.Lock()
	source := c.source
	c.mu.Unlock()
	output, meant := a.cheat(source, p, right)
	a.intend(p.offer, meant)
	a.mu.Lock()
	a.previous = right
	a.mu.Unlock()
	if meant.quality != record.Withheld || a.Strategy == scenario.Endless {
		done(output, nil)
	}
}
