package library

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file ends an ad break that a recording or a clip ends in.

// A pageEnd is what is true after the last of some entries.
type pageEnd struct {
	// known is false if they say nothing of breaks. Otherwise open is the one that is under way, or zero.
	known bool
	open  cues.Break
	// unixMs and durationMs are the last entry's.
	unixMs     uint64
	durationMs uint32
}

func (p *pageEnd) Fields(c *canon.Codec) {
	c.Bool(&p.known)
	canon.U64(c, &p.open.Position)
	canon.U64(c, &p.open.UnixMs)
	canon.U64(c, &p.unixMs)
	canon.U32(c, &p.durationMs)
}

func endOf(entries []recording.Entry) (end pageEnd) {
	for i := range entries {
		switch e := &entries[i]; {
		case cues.Find(e.Listing.BreakCues, proof.BreakStart) != nil:
			end.known, end.open = true, cues.Break{Position: e.Position, UnixMs: e.Listing.Time}
		case e.Listing.EndedBreak != nil, e.Gap == proof.GapLost: // That may have had the end.
			end.known, end.open = true, cues.Break{}
		}
		end.unixMs, end.durationMs = entries[i].Listing.Time, entries[i].DurationMs
	}
	return end
}

// cutEnd returns the tag, if any, that follows all of a playlist's pages.
func cutEnd(pages []piece) []byte {
	for _, page := range slices.Backward(pages) {
		if last := pages[len(pages)-1].end; page.end.open.UnixMs != 0 {
			return cues.AppendCutEnd(nil, &page.end.open, last.unixMs, last.durationMs)
		} else if page.end.known {
			break
		}
	}
	return nil
}
