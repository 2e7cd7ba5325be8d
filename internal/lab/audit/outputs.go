package audit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// checkOutputs finds out which segment a slot lists, and where each of its outputs came from.
func (c *channel) checkOutputs(s *slot) error {
	if !slices.ContainsFunc(s.shown, func(seen *sighting) bool { return seen != nil && !seen.Gap }) {
		return nil
	}
	var right []proof.Hash
	for _, segment := range s.segments {
		outputs, err := c.rightOutputs(s, segment)
		if err != nil {
			return err
		}
		fits := slices.ContainsFunc(s.shown, func(seen *sighting) bool {
			return seen != nil && !seen.Gap && (seen.Hash == outputs[c.jobShown(s, seen)] || seen.Hash == c.ownBytes(s, segment, seen.read.Rendition))
		})
		if fits || len(s.segments) == 1 {
			s.listed, right = segment, outputs
		}
	}
	for _, seen := range s.shown {
		if seen == nil || seen.Gap {
			continue
		}
		if c.checkTrailer(s, seen); !c.checkAdded(s, seen) {
			c.checkOutput(s, c.asJob(s, seen), right != nil && seen.Hash == right[c.jobShown(s, seen)])
		}
	}
	return nil
}

func (c *channel) checkOutput(s *slot, seen *sighting, right bool) {
	// Sampling lets a wrong output through, if its worker signed it and it looks right.
	quality := record.Wrong
	if right {
		quality = record.Right
	}
	var makers []*attempt
	origin := "no worker signed it for this source"
	for _, r := range s.attempts {
		if r.Rendition != seen.read.Rendition || !r.gave(seen.Hash) || c.before(seen.read.Received, r.reply.At) {
			continue
		}
		switch r.reply.Quality {
		case quality:
			makers = append(makers, r)
		case record.Malformed:
			origin = "it is a malformed output of " + c.run.Workers[r.Worker].Name
		default:
		}
	}
	if len(s.segments) == 0 {
		makers, origin = nil, "the broadcaster sent no such segment"
	}
	if c.breaks(signedOutput, len(makers) == 0) {
		c.report(signedOutput, "%s, but %s", c.describeEntry(seen), origin)
		return
	}
	c.checkWrong(s, seen, makers)
	c.checkConfirmed(s, seen, makers)
	c.checkFullyChecked(seen, makers)
}

func (c *channel) checkProofs() {
	for _, e := range c.proofs {
		if err := c.verify(e); c.breaks(proofHolds, err != nil) {
			c.report(proofHolds, "%s, in %s: %v", c.job(e.Position, e.Rendition), c.describe(e.Request), err)
		}
	}
}

func (c *channel) verify(e *record.Proof) error {
	p, err := proof.Parse(e.Body)
	if err != nil {
		return err
	}
	if p.Channel.Broadcaster != c.run.Accounts[c.Account].Owner {
		return fmt.Errorf("the proof names %s as the broadcaster", p.Channel.Broadcaster)
	}
	signed := p.Source
	signed.Signed = proof.Signed{}
	if !slices.ContainsFunc(c.slot(e.Position).segments, func(s *record.Segment) bool { return s.Source == signed }) {
		return errors.New("the proof's source is not one that the broadcaster sent")
	}
	return p.Verify(c.run.Network, proof.Segment{Channel: c.Name, Position: e.Position, Rendition: c.run.Ladder[e.Rendition].Name, Hash: e.Listed})
}
