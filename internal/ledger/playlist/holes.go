package playlist

import "slices"

// Holes counts the entries at which Chromium's playlists add a discontinuity, so that they can number those too.
type Holes struct {
	// Sound counts the gaps that have no discontinuity of their own, and Picture all such entries that have no picture.
	Sound, Picture uint64
}

func (h *Holes) count(e entryInfo) {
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
