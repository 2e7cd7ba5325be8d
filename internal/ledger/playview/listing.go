package playview

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/proof"
)

// A Rendition is one output of a listed segment.
type Rendition struct {
	Name          string
	Hash          proof.Hash
	Bytes         uint32
	Width, Height uint16
	// Codecs is an RFC 6381 list.
	Codecs string
	// FrameRate is nominal, in frames for 100 s. It is 0 without video.
	FrameRate uint16
	Flags     Flags
	// ResultID is set if a worker made it. A substitute has that of the rendition which it repeats.
	ResultID ResultID
	// PartResultIDs joins those of the shown parts that make it up, if any do. The group fills it in. See HasPart.
	PartResultIDs string
}

// Flags are the rest of what playlists say of a rendition.
type Flags uint8

// The flags.
const (
	// Substitute marks another rendition's segment, which is listed under this name too.
	Substitute Flags = 1 << iota
	// Dependent marks video that does not begin with a keyframe.
	Dependent
	// PQ and HLG mark high dynamic range.
	PQ
	HLG
	// OnDemand marks a rung that is made only while it is wanted. Its size and frame rate are the rung's own, also as a Substitute.
	OnDemand
)

// StandsIn reports whether it has a lower rung's picture, because its own was not made.
func (r *Rendition) StandsIn() bool { return r.Flags&OnDemand != 0 && r.Flags&Substitute != 0 }

// A Listing says what a segment became, and where its bytes are.
type Listing struct {
	// Renditions holds those that exist. With none, the segment is a gap.
	Renditions []Rendition
	// Proof is the hash of the segment's proof.
	Proof proof.Hash
	// Holders names the gateways that first held the bytes.
	Holders [2]string
	// Time is the source's signed time, in Unix ms. In a View it is the entry's date, which follows that. It is 0 if unknown.
	Time uint64
	// Captions has a bit for each CEA-608 channel in the video, from CC1.
	Captions uint8
	// Slate says that it stands in for a sender that has left.
	Slate bool
	// BreakCues has the start and the end of an ad break that its proof has, if any. The group keeps an end only if a break is open,
	// and sets EndedBreak to the one that ends where the segment begins.
	BreakCues  []proof.Cue
	EndedBreak *cues.Break
}

// Gap reports whether there is nothing to play.
func (l *Listing) Gap() bool { return len(l.Renditions) == 0 }

// Lacks reports whether a rung is missing. The source and the audio do not count, since not every segment has them to give.
func (l *Listing) Lacks(ladder []proof.Profile) bool {
	return slices.ContainsFunc(ladder, func(rung proof.Profile) bool {
		return rung.Transcoded() && !slices.ContainsFunc(l.Renditions, func(r Rendition) bool { return r.Name == rung.Name })
	})
}
