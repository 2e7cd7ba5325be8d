package validate

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// A Shape is what a playlist says of a rendition. Without video, it has only Codecs.
type Shape struct {
	Width, Height uint16
	// Codecs is in the form of RFC 6381.
	Codecs string
	// FrameRate is nominal, in frames for 1,000 s.
	FrameRate uint32
	// Transfer is the code point that tells high dynamic range.
	Transfer uint8
	// Dependent says that it does not begin with a keyframe.
	Dependent bool
}

func shapeOf(info *mpegts.Info, frameRate uint32) Shape {
	if len(info.Video.Units) == 0 {
		return Shape{Codecs: info.Codecs()}
	}
	return Shape{uint16(info.Picture.Width), uint16(info.Picture.Height), info.Codecs(), frameRate, info.Coding.Color.Transfer, !info.Picture.Refresh}
}

// ShapeOf returns the size and the frame rate that a rendition of the source would have. The source must have video.
func (e *Expectation) ShapeOf(profile proof.Profile) Shape {
	width, height := e.Form.Size(e.Info.Picture, profile)
	return Shape{Width: uint16(width), Height: uint16(height), FrameRate: e.frameRateOf(profile)}
}

func (e *Expectation) frameRateOf(profile proof.Profile) uint32 {
	if e.Form.Copied {
		return e.Source.Header().FrameRate
	}
	return profile.FrameRate(e.Source.Header().FrameRate)
}

// browserProfiles begin the names of H.264's Baseline, Main and High profiles, which have 8 bits and 4:2:0.
var browserProfiles = []string{"avc1.42", "avc1.4d", "avc1.64"}

// Passthrough returns the source's own shape if any HLS player can play its bytes as a segment, and otherwise says why not.
func (e *Expectation) Passthrough() (shape Shape, obstacle string) {
	video := &e.Info.Video
	switch {
	case len(video.Units) == 0:
	case !slices.Contains(browserProfiles, video.Name[:min(len(video.Name), len(browserProfiles[0]))]):
		return Shape{}, "browsers cannot play its video (" + video.Name + "); send H.264 with 8 bits and 4:2:0"
	case e.Info.Coding.Interlaced || e.Info.Picture.Orientation != (h26x.Orientation{}):
		return Shape{}, "browsers neither deinterlace nor turn its video; send it progressive and upright"
	case len(e.Times) < len(video.Units) || !e.Info.Picture.Refresh:
		return Shape{}, "its segments do not run from one keyframe to another; send closed GOPs of 1 or 2 s"
	}
	return shapeOf(&e.Info, e.Source.Header().FrameRate), ""
}

// CaptionChannels has a bit for each CEA-608 channel of the frames that are kept, from CC1.
func (e *Expectation) CaptionChannels() (channels uint8) {
	// Captions come before a frame's first slice, and after any parameter sets and encoder's notes.
	const headBytes = 2048
	if e.Form.Descriptors != "" { // Filler has noise there.
		return 0
	}
	var head []byte
	for _, frame := range e.Shown[e.PreRoll:][:len(e.Times)] {
		head = e.Info.Video.AppendHead(head[:0], frame, headBytes)
		channels |= h26x.CaptionChannels(h26x.Codec(e.Info.Video.Codec), head)
	}
	return channels
}

// Audio returns the source's audio as a segment of its own. The source must have some.
func (e *Expectation) Audio() []byte { return mpegts.Write(0, nil, e.Info.Audio.Frames()) }
