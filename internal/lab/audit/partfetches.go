package audit

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// withdrawWithin is how long after a referee's output has arrived a gateway may still serve bytes that differ.
const withdrawWithin = 2 * time.Second

func (c *channel) notePartFetch(e *record.PartFetch) {
	if e.Status != http.StatusOK {
		if e.Status == http.StatusGone {
			c.goneParts = append(c.goneParts, e)
		} else if e.Listed {
			c.partFailures = append(c.partFailures, e)
		}
		return
	}
	c.breaks(partFetchable, false)
	if err := c.verifyPart(e); c.breaks(partSigned, err != nil || e.Index >= proof.MaxParts) {
		c.report(partSigned, "%s, in %s: %v", c.part(e.PartName, e.Rendition), c.describe(e.Request), err)
		return
	}
	seen := c.sightPart(e.PartName, false, e.Request)
	if seen.served != (proof.Hash{}) && c.breaks(partsAgree, seen.served != e.Served) {
		c.report(partsAgree, "%s is %.8s in %s, and %.8s in another", c.part(e.PartName, e.Rendition), e.Served, c.describe(e.Request), seen.served)
	}
	seen.Hash, seen.served, seen.fetched = e.Media, e.Served, max(seen.fetched, e.Received)
	c.partReads = append(c.partReads, partRead{Request: e.Request, edge: record.PartName{Position: e.Position, Index: e.Index + 1}})
}

// checkPartFailures gives a part the allowances that a segment has. They are counted with the segments'.
func (c *channel) checkPartFailures() {
	for _, e := range c.partFailures {
		s, name := c.slot(e.Position), c.part(e.PartName, e.Rendition)
		part, later := s.partSlot(int(e.Index)), c.partListAfter(e.Received)
		if seen := part.shown[e.Rendition]; seen != nil && seen.Hash == (proof.Hash{}) {
			part.shown[e.Rendition] = c.asFirstMade(part, seen)
		}
		why := c.whyFailed(part, failure{e.Request, wish{position: e.Position, rendition: e.Rendition}}, later)
		if e.Status == 0 && e.Received-e.Sent >= timedOut && (c.sluggish(e.Gateway, e.Sent, e.Received) || c.takerSluggish(s, e.Sent, e.Received)) {
			why = cmp.Or(why, fetchSlow)
		}
		if c.excuse(why) {
			c.breaks(fetchable, true)
		} else if c.breaks(partFetchable, true) {
			c.report(partFetchable, "%s: %s had status %d, though %s still listed it", name, c.describe(e.Request), e.Status, c.describe(later.Request))
		}
	}
}

// asFirstMade names a part that nobody could fetch by its first receipt, since a playlist has no hash of it.
func (c *channel) asFirstMade(part *slot, seen *sighting) *sighting {
	named := *seen
	if i := slices.IndexFunc(part.attempts, func(r *attempt) bool { return r.reply != nil && c.mayFill(r, seen.read.Rendition) }); i >= 0 {
		named.Hash = part.attempts[i].reply.Output
	}
	return &named
}

// partListAfter returns the first low-latency playlist that was asked for after a time, or nil. Its first position is its first part's.
func (c *channel) partListAfter(t record.Time) *read {
	i := slices.IndexFunc(c.partReads, func(r partRead) bool { return r.isList && c.before(t, r.Sent) })
	if i < 0 {
		return nil
	}
	return &read{Request: c.partReads[i].Request, first: c.partReads[i].first}
}

// checkGoneParts requires that a part which is answered with 410 is wrong, follows a wrong one, or belongs to a wrong output that is listed.
// Another worker's cheating is no cause.
func (c *channel) checkGoneParts() {
	for _, e := range c.goneParts {
		s := c.slot(e.Position)
		spoiled := slices.ContainsFunc(c.makersOfShownParts(s, e.Rendition), func(r *attempt) bool {
			wrongWhole := !s.hasPartGap(e.Rendition) && r.delivered() && r.reply.Quality != record.Right
			return wrongWhole || s.hasWrongPart(r, int(e.Index))
		})
		if c.breaks(fetchable, !spoiled) {
			c.report(fetchable, "%s was withdrawn in %s, though it is of no wrong output", c.part(e.PartName, e.Rendition), c.describe(e.Request))
		}
	}
}

// makersOfShownParts returns the attempts in parts that fit all that viewers saw of a rendition.
func (c *channel) makersOfShownParts(s *slot, rendition uint8) (makers []*attempt) {
	for _, r := range s.attempts {
		otherOutput := s.partsMakeUpListed(rendition) && !r.gave(s.shown[rendition].Hash)
		if c.mayFill(r, rendition) && len(r.parts) > 0 && s.signedFetchedParts(r, rendition) && !otherOutput {
			makers = append(makers, r)
		}
	}
	return makers
}

// hasWrongPart looks at an attempt's parts up to an index. A cheat's part is right if an honest worker signed the same.
func (s *slot) hasWrongPart(r *attempt, last int) bool {
	for index, part := range r.parts[:min(last+1, len(r.parts))] {
		honestlySigned := slices.ContainsFunc(s.attempts, func(other *attempt) bool {
			return index < len(other.parts) && !other.parts[index].Spoiled && other.parts[index].Output == part.Output
		})
		if !honestlySigned {
			return true
		}
	}
	return false
}

// checkGoneSegments requires that a whole output which is answered with 410 is itself wrong.
func (c *channel) checkGoneSegments() {
	for _, e := range c.goneSegments {
		s := c.slot(e.Position)
		seen := s.shown[e.Rendition]
		right := seen != nil && slices.ContainsFunc(s.attempts, func(r *attempt) bool { return r.gave(seen.Hash) && r.reply.Quality == record.Right })
		spoiled := slices.ContainsFunc(s.attempts, func(r *attempt) bool {
			madeListed := seen != nil && r.gave(seen.Hash)
			return madeListed || c.mayFill(r, e.Rendition) && s.hasWrongPart(r, proof.MaxParts)
		})
		if c.breaks(fetchable, right || !spoiled) {
			c.report(fetchable, "%s was withdrawn in %s, though it is not a wrong output", c.job(e.Position, e.Rendition), c.describe(e.Request))
		}
	}
}

// checkWithdrawn judges the listed outputs that a referee then found wrong.
func (c *channel) checkWithdrawn(s *slot) {
	for _, r := range s.attempts {
		if !s.refutesListed(r) {
			continue
		}
		seen, due := s.shown[r.Rendition], c.arrivedBy(r)+withdrawWithin
		why := none
		if c.mayBeHeldUp(r, due) {
			why = withdrawalHeldUp
		}
		for _, copied := range s.shown {
			isCopy := copied == seen || copied != nil && copied.standsIn && copied.Hash == seen.Hash
			if isCopy && c.breaks(wrongWithdrawn, c.before(due, copied.askedFor)) && !c.excuse(why) {
				c.report(wrongWithdrawn, "%s, which a referee found wrong at %s, and which was still served at %s", c.describeEntry(copied), at(r.reply.At), at(copied.askedFor))
			}
		}
		for _, e := range c.recorded {
			if e.Position == s.position && c.breaks(wrongWithdrawn, stillServes(e, r.Rendition, seen.Hash)) && !c.excuse(why) {
				c.report(wrongWithdrawn, "%s, which a referee found wrong at %s, and which recording %d still has", c.describeEntry(seen), at(r.reply.At), e.Recording)
			}
		}
	}
}

// refutesListed reports whether an attempt is a referee's that ruled against a listed output.
func (s *slot) refutesListed(r *attempt) bool {
	if !s.shows(r.Rendition) || !r.delivered() {
		return false
	}
	listed := s.shown[r.Rendition].Hash
	ruledOn := slices.ContainsFunc(r.Claims, func(claim record.Claim) bool { return claim.Output == listed })
	return ruledOn && !r.gave(listed)
}

// mayBeHeldUp reports whether a fault may have kept a referee's finding from the ledger until due.
func (c *channel) mayBeHeldUp(r *attempt, due record.Time) bool {
	gateway, found := c.run.Gateways[r.Gateway], r.reply.At
	return c.mayBeLost(r) || c.faulted(gateway, found, due) || c.cutFromCell(gateway, c.Cell, found, due) || c.listingShaky(c.Cell, found, due)
}

func stillServes(e *record.Recorded, rendition uint8, output proof.Hash) bool {
	return e.Hashes[rendition] == output && e.Withdrawn&(1<<rendition) == 0
}
