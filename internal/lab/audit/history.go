package audit

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// A read is a gateway's answer about a playlist. With status 200 it showed [first, end).
type read struct {
	record.Request
	first, end, wait proof.Position
}

func (r *read) ok() bool { return r.Status == http.StatusOK }

func (c *channel) notePlaylist(e *record.Playlist) {
	if e.Status == http.StatusOK && c.breaks(wellFormed, e.Malformed != "") {
		c.report(wellFormed, "%s, in %s: %s", c.Name, c.describe(e.Request), e.Malformed)
		return
	}
	if e.Status != http.StatusOK && e.Status != http.StatusNotFound && e.Status != http.StatusBadRequest {
		return // It says nothing about the playlist.
	}
	c.reads = append(c.reads, read{e.Request, e.First, e.First + proof.Position(e.Count), e.Wait})
	if e.Status != http.StatusOK {
		return
	}
	if known, ok := c.discontinuities[e.First]; ok && c.breaks(oneHistory, known != e.Discontinuities) {
		c.report(oneHistory, "%s: %d discontinuities before position %d in %s, and %d in another",
			c.Name, e.Discontinuities, e.First, c.describe(e.Request), known)
	}
	c.discontinuities[e.First] = e.Discontinuities
	for _, entry := range e.Changes {
		c.noteEntry(&sighting{Entry: entry, read: e.Request, fetched: -record.Never, proved: -record.Never, askedFor: -record.Never})
	}
}

func (c *channel) noteEntry(seen *sighting) {
	rendition := seen.read.Rendition
	if c.breaks(inOrder, seen.Named != seen.Position) {
		c.report(inOrder, "%s holds segment %d in %s", c.job(seen.Position, rendition), seen.Named, c.describe(seen.read))
	}
	s := c.slot(seen.Position)
	for r, known := range s.shown {
		if known == nil {
			continue
		}
		same := known.DurationMs == seen.DurationMs && known.Discontinuity == seen.Discontinuity && known.Date == seen.Date
		if c.breaks(oneHistory, !same || r == int(rendition) && known.Entry != seen.Entry) {
			c.report(oneHistory, "%s, but %s", c.describeEntry(known), c.describeEntry(seen))
		}
	}
	known := s.shown[rendition]
	if known == nil {
		s.shown[rendition] = seen
		return
	}
	if (known.Gap || seen.Gap) && c.breaks(gapStays, known.Gap != seen.Gap) {
		c.report(gapStays, "%s, but %s", c.describeEntry(known), c.describeEntry(seen))
	}
	if known.Entry == seen.Entry && seen.read.Received < known.read.Received {
		known.read = seen.read
	}
}

func (c *channel) describeEntry(s *sighting) string {
	what := "a gap"
	if !s.Gap {
		what = fmt.Sprintf("%.8s", s.Hash)
	}
	return fmt.Sprintf("%s is %s (%d ms, discontinuity %t, date %d) in %s",
		c.job(s.Position, s.read.Rendition), what, s.DurationMs, s.Discontinuity, s.Date, c.describe(s.read))
}

// checkAnswers holds what the broadcaster was told against what viewers saw.
func (c *channel) checkAnswers(s *slot) {
	allGaps := !slices.ContainsFunc(s.shown, func(seen *sighting) bool { return seen == nil || !seen.Gap })
	for _, segment := range s.segments {
		switch segment.Outcome {
		case record.Listed:
			if c.breaks(oneHistory, allGaps || s.listed != nil && s.listed != segment) {
				c.report(oneHistory, "%s position %d: the broadcaster was told at %s that it was listed, but playlists show a gap or another segment",
					c.Name, s.position, at(segment.Answered))
			}
		case record.Gap:
			if c.breaks(gapStays, s.listed == segment) {
				c.report(gapStays, "%s position %d: the broadcaster was told at %s that it was a gap, but playlists list it",
					c.Name, s.position, at(segment.Answered))
			}
		default:
		}
	}
}

func (c *channel) checkOrder(slots []*slot) {
	var last *slot
	for _, s := range slots {
		if s.listed == nil {
			continue
		}
		if last != nil && c.breaks(inOrder, s.listed.Index <= last.listed.Index) {
			c.report(inOrder, "%s: the encoder's segment %d is at position %d, and its segment %d at position %d",
				c.Name, last.listed.Index, last.position, s.listed.Index, s.position)
		}
		last = s
	}
}

// checkReads compares each read with those that ended before it began, in any rendition.
func (c *channel) checkReads() {
	ended := slices.DeleteFunc(slices.Clone(c.reads), func(r read) bool { return !r.ok() })
	slices.SortFunc(ended, func(x, y read) int { return cmp.Compare(x.Received, y.Received) })
	var longest, newest *read
	for _, r := range c.reads {
		for ; len(ended) > 0 && c.before(ended[0].Received, r.Sent); ended = ended[1:] {
			if longest == nil || ended[0].end > longest.end {
				longest = &ended[0]
			}
			if newest == nil || ended[0].first > newest.first {
				newest = &ended[0]
			}
		}
		if longest == nil {
			continue
		}
		earlier, less := longest, r.end < longest.end
		switch {
		case r.Status == http.StatusNotFound:
			less = true
		case r.Status == http.StatusBadRequest:
			less = r.wait <= longest.end+1 // It called a position too far ahead that is not.
		case r.first < newest.first:
			earlier, less = newest, true
		}
		if c.breaks(neverLess, less) {
			c.report(neverLess, "%s: %s showed [%d, %d), and then %s had status %d and showed [%d, %d)", c.Name,
				c.describe(earlier.Request), earlier.first, earlier.end, c.describe(r.Request), r.Status, r.first, r.end)
		}
	}
}
