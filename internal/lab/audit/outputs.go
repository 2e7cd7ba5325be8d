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
		outputs, err := segment.Outputs(c.run.Ladder)
		if err != nil {
			return err
		}
		fits := slices.ContainsFunc(s.shown, func(seen *sighting) bool { return seen != nil && seen.Hash == outputs[seen.read.Rendition] })
		if fits || len(s.segments) == 1 {
			s.listed, right = segment, outputs
		}
	}
	for _, seen := range s.shown {
		if seen != nil && !seen.Gap {
			c.checkOutput(s, seen, right != nil && seen.Hash == right[seen.read.Rendition])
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
	var makers []*run
	origin := "no worker signed it for this source"
	for _, r := range s.runs {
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
	for _, r := range s.runs {
		if r.Rendition == seen.read.Rendition && r.reply != nil && r.reply.Quality == record.Wrong {
			c.checkWrong(s, seen, r, makers)
		}
	}
}

// checkWrong judges a wrong output. If several runs gave it, one that met no check is enough to let it pass.
func (c *channel) checkWrong(s *slot, seen *sighting, wrong *run, makers []*run) {
	check := c.checkOf(s, wrong, seen)
	if check == nil {
		return
	}
	unchecked := slices.ContainsFunc(makers, func(r *run) bool { return c.checkOf(s, r, seen) == nil })
	if c.breaks(passedChecks, wrong.gave(seen.Hash) && !unchecked) {
		c.report(passedChecks, "%s, a wrong output of %s, though %s had the job from %s at %s (dispute: %t)", c.describeEntry(seen),
			c.run.Workers[wrong.Worker].Name, c.run.Workers[check.Worker].Name, c.run.Gateways[check.Gateway], at(check.At), len(check.Claims) > 0)
	}
}

// checkOf returns a run that gave the same gateway cause to doubt a wrong output: a dispute of it, or another
// result. One that came after the job was closed does not count, and the gateway will have cancelled it.
func (c *channel) checkOf(s *slot, wrong *run, seen *sighting) *run {
	claim := record.Claim{Worker: c.run.Workers[wrong.Worker].Key, Output: wrong.reply.Output}
	for _, r := range s.runs {
		if r.Gateway != wrong.Gateway || r.Rendition != wrong.Rendition {
			continue
		}
		if slices.Contains(r.Claims, claim) && !c.mayFollowListing(s, r, wrong) {
			return r
		}
		if c.arrived(r) && !r.gave(claim.Output) && c.before(r.reply.At, seen.read.Received) && !c.pushedAgain(s, r, wrong) && !c.pushedAgain(s, wrong, r) {
			return r
		}
	}
	return nil
}

// mayFollowListing reports whether a dispute could have come of a result that was read after its cancel, once the
// segment was settled. It cannot if some listed rendition had yet to be made.
func (c *channel) mayFollowListing(s *slot, dispute, wrong *run) bool {
	made := func(seen *sighting) bool {
		return slices.ContainsFunc(s.runs, func(r *run) bool {
			return r.Gateway == wrong.Gateway && r.gave(seen.Hash) && !c.before(dispute.At, r.reply.At)
		})
	}
	for _, seen := range s.shown {
		if seen != nil && !seen.Gap && !made(seen) {
			return false
		}
	}
	return slices.ContainsFunc(s.runs, func(r *run) bool {
		return r.Gateway == wrong.Gateway && r.Rendition == wrong.Rendition && !c.run.Workers[r.Worker].Referee && r.reply != nil && !r.gave(wrong.reply.Output) &&
			r.reply.Quality != record.Declined && r.reply.Quality != record.Withheld && r.cancelled <= r.reply.At+crossing && !c.before(dispute.At, r.reply.At)
	})
}

// pushedAgain reports whether two runs at one gateway may belong to two pushes: the first was over,
// and its push had failed, before the second began.
func (c *channel) pushedAgain(s *slot, first, second *run) bool {
	return !c.before(second.At, first.reply.At) && slices.ContainsFunc(s.failed, func(push *record.Attempt) bool {
		return push.Gateway == first.Gateway && !c.before(first.At, push.Sent) && !c.before(second.At, push.Received)
	})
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
