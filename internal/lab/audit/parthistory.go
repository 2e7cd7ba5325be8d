package audit

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// This file holds low-latency playlists and their parts to P1 and P2. partoutputs.go has P3, and partfetches.go P9.

// shownParts is what viewers saw of the parts of one rendition at one position.
type shownParts struct {
	parts [proof.MaxParts]*partSighting
	// final is a read in which the segment was listed too, so that no part may follow the count that it had.
	final *record.Request
	count uint8
}

// A partSighting is one part. Its read is the first that showed or served it, and its Hash is that of its media, once it has been fetched.
type partSighting struct {
	sighting
	// listed says that a playlist had it, so that its duration is known.
	listed bool
	served proof.Hash
}

// A partRead is an answer which showed that every part before edge was committed.
type partRead struct {
	record.Request
	edge record.PartName
	// isList says that it was a playlist, which then had no later part. It had none before the position first.
	isList bool
	first  proof.Position
}

func (c *channel) partsAt(position proof.Position, rendition uint8) *shownParts {
	s := c.slot(position)
	if s.parts == nil {
		s.parts = make([]shownParts, len(c.run.Ladder))
	}
	return &s.parts[rendition]
}

func (c *channel) part(name record.PartName, rendition uint8) string {
	return fmt.Sprintf("part %d of %s", name.Index, c.job(name.Position, rendition))
}

func (c *channel) notePartList(e *record.PartList) {
	if e.Status != http.StatusOK {
		return
	}
	tooMany := slices.ContainsFunc(e.Parts, func(p record.Part) bool { return p.Index >= proof.MaxParts })
	if c.breaks(wellFormed, e.Malformed != "" || tooMany) {
		c.report(wellFormed, "%s, in %s: %s", c.Name, c.describe(e.Request), cmp.Or(e.Malformed, "a segment has too many parts"))
		return
	}
	read := partRead{Request: e.Request, edge: record.PartName{Position: e.Next}, isList: true, first: e.Next}
	for i, part := range e.Parts {
		c.noteListedPart(part, e.Request)
		read.first = min(read.first, part.Position)
		if part.Position == e.Next {
			read.edge.Index++
		} else if i+1 == len(e.Parts) || e.Parts[i+1].Position != part.Position {
			c.noteLastPart(part.PartName, e.Request)
		}
	}
	c.partReads = append(c.partReads, read)
}

// sightPart returns what is known of a part, having added a read in which it was or was not a gap.
func (c *channel) sightPart(name record.PartName, gap bool, read record.Request) *partSighting {
	known := &c.partsAt(name.Position, read.Rendition).parts[name.Index]
	if *known == nil {
		*known = &partSighting{sighting: sighting{Entry: record.Entry{Position: name.Position, Gap: gap}, read: read, fetched: -record.Never}}
	}
	seen := *known
	if c.breaks(partGapStays, seen.Gap != gap) {
		c.report(partGapStays, "%s (a gap: %t) in %s, but not so in %s", c.part(name, read.Rendition), seen.Gap, c.describe(seen.read), c.describe(read))
	} else if read.Received < seen.read.Received {
		seen.read = read
	}
	return seen
}

func (c *channel) noteListedPart(part record.Part, read record.Request) {
	seen := c.sightPart(part.PartName, part.Gap, read)
	if seen.listed && c.breaks(partsAgree, seen.DurationMs != part.DurationMs) {
		c.report(partsAgree, "%s has %d ms in %s, and %d in another", c.part(part.PartName, read.Rendition), part.DurationMs, c.describe(read), seen.DurationMs)
	}
	seen.listed, seen.DurationMs = true, part.DurationMs
}

// noteLastPart takes the last part of a segment that a read listed whole too.
func (c *channel) noteLastPart(last record.PartName, read record.Request) {
	if shown := c.partsAt(last.Position, read.Rendition); shown.final == nil || last.Index < shown.count {
		shown.final, shown.count = &read, last.Index+1
	}
}

// checkPartOrder holds one rendition's parts to their order: gaps come last, and nothing is added once the segment is listed.
func (c *channel) checkPartOrder(s *slot, rendition uint8) {
	shown, afterGap := &s.parts[rendition], false
	for index, seen := range shown.parts {
		if seen == nil {
			continue
		}
		name := c.part(record.PartName{Position: s.position, Index: uint8(index)}, rendition)
		if shown.final != nil && c.breaks(partGapStays, uint8(index) >= shown.count) {
			c.report(partGapStays, "%s is in %s, though its segment was listed with %d parts in %s", name, c.describe(seen.read), shown.count, c.describe(*shown.final))
		}
		if c.breaks(partsArePrefix, afterGap && !seen.Gap) {
			c.report(partsArePrefix, "%s follows a gap, in %s", name, c.describe(seen.read))
		}
		afterGap = afterGap || seen.Gap
	}
}

// checkPartReads compares each low-latency playlist with the playlists and parts that had been served before it was asked for.
func (c *channel) checkPartReads() {
	ended := slices.SortedFunc(slices.Values(c.partReads), func(x, y partRead) int { return cmp.Compare(x.Received, y.Received) })
	slices.SortFunc(c.partReads, func(x, y partRead) int { return cmp.Compare(x.Sent, y.Sent) })
	var furthest partRead
	for _, r := range c.partReads {
		for ; len(ended) > 0 && c.before(ended[0].Received, r.Sent); ended = ended[1:] {
			if furthest.edge.Before(ended[0].edge) {
				furthest = ended[0]
			}
		}
		if r.isList && c.breaks(partsNeverFewer, r.edge.Before(furthest.edge)) {
			c.report(partsNeverFewer, "%s: %s reached to %+v, and then %s only to %+v", c.Name, c.describe(furthest.Request), furthest.edge, c.describe(r.Request), r.edge)
		}
	}
}
