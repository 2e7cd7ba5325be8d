package playlist

import (
	"slices"

	"github.com/tombola-live/tombola/proof"
)

// Holes counts the entries at which Chromium's playlists add a discontinuity, so that they can number those too.
type Holes struct {
	// Sound counts the gaps that have no discontinuity of their own, and Picture all such entries that have no picture, or turn to the source.
	Sound, Picture uint64
}

// count takes the entry that leaves, and those after it. A turn to the source leaves with the entry before it.
func (h *Holes) count(listed []entryInfo) {
	e := listed[0]
	if len(listed) > 1 && listed[1].turnsToSource(e) {
		h.Picture++
	}
	if e.gap && !e.discontinuity {
		h.Sound++
	}
	if !e.hasPicture && !e.discontinuity {
		h.Picture++
	}
}

// HasPicture reports whether any of its renditions does.
func (e *Entry) HasPicture() bool {
	return slices.ContainsFunc(e.Renditions, func(r Rendition) bool { return r.Height > 0 })
}

// TurnsToSource reports whether only the source has its picture, though the entry before has a worker's, and no discontinuity is between.
func (e *Entry) TurnsToSource(before *Entry) bool { return e.info().turnsToSource(before.info()) }

func (e entryInfo) turnsToSource(before entryInfo) bool {
	return before.transcoded && e.hasPicture && !e.transcoded && !e.discontinuity
}

func (e *Entry) isTranscoded() bool {
	return slices.ContainsFunc(e.Renditions, func(r Rendition) bool { return r.Height > 0 && r.Name != proof.SourceRendition })
}
