package playview

import (
	"slices"

	"github.com/tombola-live/tombola/proof"
)

// Holes counts the entries at which Chromium's playlists add a discontinuity, so that they can number those too.
type Holes struct {
	// Sound counts the gaps that have no discontinuity of their own, and Picture all such entries that have no picture, or turn to the source.
	Sound, Picture uint64
}

// Count takes the entry that leaves, and the next, which is zero if there is none. A turn to the source leaves with the entry before it.
func (h *Holes) Count(e, next Shape) {
	if next.turnsToSource(e) {
		h.Picture++
	}
	if e.Gap && !e.Discontinuity {
		h.Sound++
	}
	if !e.HasPicture && !e.Discontinuity {
		h.Picture++
	}
}

// HasPicture reports whether any of its renditions does.
func (e *Entry) HasPicture() bool {
	return slices.ContainsFunc(e.Renditions, func(r Rendition) bool { return r.Height > 0 })
}

// TurnsToSource reports whether only the source has its picture, though the entry before has a worker's, and no discontinuity is between.
func (e *Entry) TurnsToSource(before *Entry) bool { return e.Shape().turnsToSource(before.Shape()) }

func (e Shape) turnsToSource(before Shape) bool {
	return before.Transcoded && e.HasPicture && !e.Transcoded && !e.Discontinuity
}

func (e *Entry) isTranscoded() bool {
	return slices.ContainsFunc(e.Renditions, func(r Rendition) bool { return r.Height > 0 && r.Name != proof.SourceRendition })
}

// A Shape is as much of an entry as the counts of discontinuities and holes depend on.
type Shape struct {
	Discontinuity, Gap bool
	// Transcoded says that a worker made some rendition that has a picture.
	HasPicture, Transcoded bool
}

// Shape returns the entry's.
func (e *Entry) Shape() Shape {
	return Shape{Discontinuity: e.Discontinuity, Gap: e.Gap(), HasPicture: e.HasPicture(), Transcoded: e.isTranscoded()}
}
