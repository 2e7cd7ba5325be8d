package audit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// partSlot returns one part of a slot as a slot of its own, in which each attempt's reply is its receipt for that part.
// So the rules on results and their arrival apply to it too.
func (s *slot) partSlot(index int) *slot {
	part := &slot{position: s.position, segments: s.segments, failed: s.failed, silences: s.silences, shown: make([]*sighting, len(s.shown))}
	for rendition := range s.parts {
		if seen := s.parts[rendition].parts[index]; seen != nil {
			part.shown[rendition] = &seen.sighting
		}
	}
	for _, whole := range s.attempts {
		r := *whole
		r.reply = s.partReply(whole, index)
		// One that was declined before its first part was never a check.
		if len(r.parts) > 0 || whole.reply == nil || whole.reply.Quality != record.Declined {
			part.attempts = append(part.attempts, &r)
		}
	}
	return part
}

// partReply returns an attempt's word on a part, or nil. A referee that hears a dispute signs only a whole output, and so all of that one's parts.
func (s *slot) partReply(r *attempt, index int) *record.Reply {
	if index < len(r.parts) {
		return &record.Reply{At: r.parts[index].At, Quality: record.Right, Output: r.parts[index].Output}
	}
	for _, same := range s.attempts {
		if r.delivered() && same.gave(r.reply.Output) && index < len(same.parts) {
			return &record.Reply{At: r.reply.At, Quality: record.Right, Output: same.parts[index].Output}
		}
	}
	return nil
}

func (c *channel) checkParts(s *slot) {
	if s.parts == nil {
		return
	}
	for rendition := range uint8(len(s.parts)) {
		c.checkPartOrder(s, rendition)
	}
	for rendition := range uint8(len(c.rungs())) {
		c.checkPrefix(s, rendition)
	}
	for index := range proof.MaxParts {
		part := s.partSlot(index)
		for _, seen := range part.shown[:len(c.rungs())] {
			if seen != nil && seen.Hash != (proof.Hash{}) {
				c.checkPartOutput(part, c.asJob(part, seen), c.part(record.PartName{Position: s.position, Index: uint8(index)}, seen.read.Rendition))
			}
		}
	}
}

// checkPartOutput judges a part that was fetched by the receipts that had been sent when it was first seen.
func (c *channel) checkPartOutput(part *slot, seen *sighting, name string) {
	var makers, rivals []*attempt
	for _, r := range part.attempts {
		switch {
		case r.Rendition != seen.read.Rendition || r.reply == nil || c.before(seen.read.Received, r.reply.At):
		case r.gave(seen.Hash):
			makers = append(makers, r)
		default:
			rivals = append(rivals, r)
		}
	}
	what := fmt.Sprintf("%s is %.8s in %s", name, seen.Hash, c.describe(seen.read))
	if c.breaks(partSigned, len(makers) == 0) {
		c.report(partSigned, "%s, but no worker had signed it", what)
		return
	}
	maker := c.run.Workers[makers[0].Worker].Name
	if c.run.CheckPercent == 100 && c.breaks(partCheckAwaited, !c.confirmed(makers)) {
		c.report(partCheckAwaited, "%s, on the word of %s's operator alone, though its channel checks every job", what, maker)
	}
	checks := c.earlyRivals(part, makers[0])
	// Without a segment, the record does not say what was too early for a hedge.
	if len(checks) > 0 && len(part.segments) > 0 && c.breaks(partCheckAwaited, len(makers) == 1 && !c.confirmed(makers)) {
		if i := slices.IndexFunc(checks, func(r *attempt) bool { return !c.mayReplace(makers[0], r) }); i < 0 {
			c.excuse(partCheckMayBeRerun)
		} else {
			c.report(partCheckAwaited, "%s, on the word of %s alone, though %s had the job too at %s", what, maker, c.run.Workers[checks[i].Worker].Name, at(checks[i].At))
		}
	}
	refereed := slices.ContainsFunc(makers, func(r *attempt) bool { return c.run.Workers[r.Worker].Referee })
	for _, rival := range rivals {
		if c.comparedFirst(rival, makers) && c.breaks(partCheckAwaited, !refereed) {
			c.report(partCheckAwaited, "%s, which no referee had made, though %s had signed other bytes at %s", what, c.run.Workers[rival.Worker].Name, at(rival.reply.At))
		}
	}
}

// comparedFirst reports whether every maker's gateway surely had a rival's receipt before that maker sent its own.
func (c *channel) comparedFirst(rival *attempt, makers []*attempt) bool {
	return !c.mayBeLost(rival) && !slices.ContainsFunc(makers, func(r *attempt) bool {
		return !c.sameIncarnation(r, rival) || !c.before(c.arrivedBy(rival), r.reply.At) || c.mayBeDiscarded(rival, r)
	})
}

// checkPrefix requires that one attempt signed all of a rendition's parts that were fetched. Unless gaps follow them,
// they must be the parts of the rendition that is listed.
func (c *channel) checkPrefix(s *slot, rendition uint8) {
	signedAll := func(r *attempt) bool { return s.signedFetchedParts(r, rendition) }
	if !slices.ContainsFunc(s.parts[rendition].parts[:], (*partSighting).wasFetched) {
		return
	}
	if c.breaks(partsArePrefix, !slices.ContainsFunc(s.attempts, signedAll)) {
		c.report(partsArePrefix, "no one worker made all the parts of %s", c.job(s.position, rendition))
		return
	}
	whole := s.shown[rendition]
	if !s.partsMakeUpListed(rendition) {
		return
	}
	if c.breaks(partsArePrefix, !slices.ContainsFunc(s.attempts, func(r *attempt) bool { return r.gave(whole.Hash) && signedAll(r) })) {
		c.report(partsArePrefix, "%s, but its parts are of another output, and none is a gap", c.describeEntry(whole))
	}
}

func (seen *partSighting) wasFetched() bool { return seen != nil && seen.Hash != proof.Hash{} }

// signedFetchedParts reports whether an attempt signed each of a rendition's parts that a viewer fetched.
func (s *slot) signedFetchedParts(r *attempt, rendition uint8) bool {
	if s.parts == nil {
		return true
	}
	for index, seen := range s.parts[rendition].parts {
		if seen.wasFetched() && (index >= len(r.parts) || r.parts[index].Output != seen.Hash) {
			return false
		}
	}
	return true
}

func (s *slot) hasPartGap(rendition uint8) bool {
	return s.parts != nil && slices.ContainsFunc(s.parts[rendition].parts[:], func(seen *partSighting) bool { return seen != nil && seen.Gap })
}

// partsMakeUpListed reports whether a playlist showed a rendition whole, and its parts without a gap.
func (s *slot) partsMakeUpListed(rendition uint8) bool {
	return s.parts != nil && s.parts[rendition].final != nil && !s.hasPartGap(rendition) && s.shown[rendition] != nil && !s.shown[rendition].Gap
}

func (c *channel) verifyPart(e *record.PartFetch) error {
	if e.Media == (proof.Hash{}) {
		return errors.New("it has no proof")
	} else if len(e.Proof) == 0 {
		return nil // The viewer did not keep it.
	}
	var p proof.PartProof
	if err := canon.Unmarshal(e.Proof, &p); err != nil {
		return err
	}
	if p.Channel.Broadcaster != c.run.Accounts[c.Account].Owner {
		return fmt.Errorf("the proof names %s as the broadcaster", p.Channel.Broadcaster)
	}
	return p.Verify(c.run.Network, proof.Segment{Channel: c.Name, Position: e.Position, Rendition: c.run.Ladder[e.Rendition].Name, Hash: e.Media}, int(e.Index))
}
