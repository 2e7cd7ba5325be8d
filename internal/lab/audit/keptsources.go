package audit

import (
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// checkKeptSources holds the sources that the store has of a channel against those that its broadcaster offered to be kept.
func (c *channel) checkKeptSources() {
	if c.run.Unfinished {
		return
	}
	sent, stored := map[proof.Hash]*record.Segment{}, map[proof.Hash]bool{}
	for _, segment := range c.offered {
		sent[segment.Source.Hash] = segment
	}
	for _, kept := range c.keptSources {
		if fault := c.faultOf(kept, sent[kept.Hash], stored[kept.Hash]); c.breaks(keptAsSent, fault != "") {
			c.report(keptAsSent, "%s: the source at position %d of recording %d %s", c.Name, kept.Position, kept.Recording, fault)
		}
		stored[kept.Hash] = true
	}
	for _, offer := range c.offers {
		segment := sent[offer.Hash]
		if segment != nil && !c.wasListed(segment) && c.breaks(allKept, !stored[offer.Hash]) {
			c.report(allKept, "%s position %d was not listed, and the store lacks its source (the answer to its offer: %q)", c.Name, segment.Source.Position, offer.Error)
		}
	}
}

// faultOf says what is wrong with a stored source, if anything. segment is the one with its bytes, or nil.
func (c *channel) faultOf(kept *record.KeptSource, segment *record.Segment, repeated bool) string {
	switch {
	case kept.Flaw != "":
		return "fails: " + kept.Flaw
	case segment == nil || segment.Source.Broadcast != kept.Broadcast || segment.Source.Position != kept.Position:
		return "is not one that was sent there"
	case repeated:
		return "is stored twice"
	case c.wasListed(segment):
		return "is of a segment that was listed"
	}
	return ""
}

func (c *channel) wasListed(segment *record.Segment) bool {
	s := c.slots[segment.Source.Position]
	return segment.Outcome == record.Listed || s != nil && s.listed == segment
}
