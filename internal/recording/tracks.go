package recording

import (
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// Tracks are those of a segment or of a recording, or 0 if they are not known. Players stop where they change, so a recording ends there.
type Tracks uint32

const (
	videoTrack Tracks = 1 << iota
	audioTrack
	// onlyAudioRendition tells a recording that keeps no other from one of a stream that has no video.
	onlyAudioRendition
	// mayChange is set from a discontinuity until the next segment whose tracks are known. Any other segment that lacks a track is only short.
	mayChange
)

// TracksOf takes what Kept returns.
func TracksOf(renditions []playview.Rendition, ladder []proof.Profile) (tracks Tracks) {
	if len(renditions) > 0 && !slices.ContainsFunc(ladder, func(rung proof.Profile) bool { return rung.Name != proof.AudioRendition }) {
		return onlyAudioRendition
	}
	for _, r := range renditions {
		if r.Width > 0 {
			tracks |= videoTrack
		}
		if r.Name != proof.AudioRendition && strings.Contains(r.Codecs, "mp4a") { // By itself, that one does not show whether there is video.
			tracks |= audioTrack
		}
	}
	return tracks
}

// Then returns a recording's tracks after one more segment, and whether that segment may be in it.
func (t Tracks) Then(segment Tracks, discontinuity bool) (_ Tracks, fits bool) {
	if discontinuity {
		t |= mayChange
	}
	switch known := t &^ mayChange; {
	case segment == 0:
		return t, true
	case known == 0:
		return segment, true
	case t&mayChange != 0, (known|segment)&onlyAudioRendition != 0:
		return known, segment == known
	default:
		return known | segment, true
	}
}

// MayLackPictures reports whether a recording of video has the rendition that a gateway can list with no worker.
func (h *Head) MayLackPictures() bool {
	return h.Tracks&videoTrack != 0 && slices.ContainsFunc(h.Ladder, func(rung proof.Profile) bool { return rung.Name == proof.AudioRendition })
}

// LacksPicture reports whether an entry of such a recording has only that rendition.
func (h *Head) LacksPicture(e *Entry) bool {
	return h.MayLackPictures() && len(e.Listing.Renditions) == 1 && e.Listing.Renditions[0].Name == proof.AudioRendition
}
