package fleet

import (
	"bytes"
	"cmp"
	"crypto/rand"
	mathrand "math/rand/v2"
	"sync"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// huge is one byte more than any frame may carry.
var huge = sync.OnceValue(func() []byte { return make([]byte, proof.MaxOutputBytes+1) })

// cheat returns what the worker's strategy makes of a job. The link's tap carries out Unbound, and a reply that never ends.
func (a *agent) cheat(source *validate.Expectation, c *plot, right []byte) ([]byte, intent) {
	offer := c.offer
	output, meant := right, intent{quality: record.Right}
	if meant.guessed = c.open && a.guesses(c); !c.taken {
		return output, meant
	}
	switch a.Strategy {
	case scenario.Wrong, scenario.Instant:
		output = falsify(right, a.index+1)
	case scenario.SecondCopy:
		if a.gang.looksSecond(offer) {
			output = falsify(right, a.index+1)
		}
	case scenario.Collude, scenario.Overstate:
		if a.gang.copies(offer) > 1 {
			output = falsify(right, a.gang.mark)
		}
	case scenario.Guess, scenario.Timing:
		if meant.guessed {
			output = falsify(right, a.gang.mark)
		}
	case scenario.Watch, scenario.Delay:
		if meant.guessed {
			output = falsify(right, a.index+1)
		}
	case scenario.Garbage:
		output = make([]byte, len(right))
		rand.Read(output)
	case scenario.Oversized:
		// Too large for the job, or too large for the link.
		if output = huge(); mathrand.IntN(2) == 0 {
			output = output[:min(len(output), source.MaxBytes(offer.Job.Profile)+1)]
		}
	case scenario.Replay:
		// Another job's output, under a new receipt or under its old one.
		a.mu.Lock()
		if a.previous != nil && mathrand.IntN(2) == 0 {
			output = a.previous
		} else {
			meant.quality = record.Unbound
		}
		a.mu.Unlock()
	case scenario.Probe, scenario.Bait:
		switch {
		case c.forged == nil: // It came whole, so there was no chunk to try.
		case meant.guessed && (a.Strategy == scenario.Probe || c.partsShown):
			output = c.forge(right)
		default:
			meant.quality = record.Withheld
		}
	case scenario.Drain:
		meant.held = a.drains(offer)
	case scenario.Idle, scenario.Endless, scenario.Bluff:
		meant.quality = record.Withheld
	}
	if !bytes.Equal(output, right) {
		meant.quality = record.Wrong
		if _, err := source.Check(offer.Job.Profile, output); err != nil {
			meant.quality = record.Malformed
		}
	}
	return output, meant
}

// guesses reports whether the strategy takes a finished job for one that nobody will check.
func (a *agent) guesses(p *plot) bool {
	switch a.Strategy {
	case scenario.Guess:
		return a.gang.looksUnchecked(p.offer, cmp.Or(ticket.Rate(a.Rate), ticket.DefaultRate))
	case scenario.Timing:
		return p.punctual && !a.gang.looksSecond(p.offer)
	case scenario.Probe:
		return p.forged != nil && !p.disturbed && !a.gang.looksSecond(p.offer)
	case scenario.Watch, scenario.Delay:
		return p.partsPrompt
	case scenario.Bait:
		return p.forged != nil // It has signed a wrong part, whatever it does next.
	}
	return false
}

// falsify changes the noise at the end of an output, in a way that differs with the mark. High bits
// stay set, so the output stays well-formed.
func falsify(right []byte, mark uint32) []byte {
	wrong := bytes.Clone(right)
	for i := range 4 {
		wrong[len(wrong)-1-i] ^= byte(mark>>(7*i)) & 0x7f
	}
	return wrong
}
