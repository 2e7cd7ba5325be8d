package validate

import (
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// A Form is what an engine says that its outputs of one source look like.
type Form struct {
	// Copied says that they have the source's own frames. Otherwise they have H.264 of the profile's size, without B-frames.
	Copied bool
	// Descriptors are those that their PMT has for the program.
	Descriptors string
	// VideoBytes bounds the video of one of them. It never falls as the extent grows.
	VideoBytes func(proof.Profile, Extent) int
}

// An Extent measures a source, or the start of one.
type Extent struct {
	Picture h26x.Picture
	// Frames counts the video frames that are kept, and Bytes all of the MPEG-TS.
	Frames, Bytes int
	Ms            uint32
	// AudioBytes bounds the audio's packets in an output.
	AudioBytes int
}

// MaxBytes bounds a rendition of that much source, with room to spare for any honest one.
func (f Form) MaxBytes(profile proof.Profile, x Extent) int {
	// Each frame may waste most of two packets, and the tables and a stamp take three.
	size := x.AudioBytes + (3+2*x.Frames)*mpegts.PacketBytes
	if x.Frames > 0 {
		size += f.VideoBytes(profile, x) + min(x.AudioBytes, 1)*maxRepeats*mpegts.PacketBytes
	}
	return min(size+size/16, proof.MaxOutputBytes)
}

// Size returns a rendition's picture: the source's shape, upright and in square pixels, with
// its shorter side at most the profile's height, and both sides even.
func (f Form) Size(p h26x.Picture, profile proof.Profile) (width, height int) {
	if f.Copied {
		return p.Width, p.Height
	}
	width, height = shownWidth(p), p.Height
	if p.Turns%2 == 1 {
		width, height = height, width
	}
	short := min(width, height)
	want := max(2, min(short, int(profile.Height))&^1)
	scale := func(side int) int { return min((side*want+short)/(2*short)*2, side&^1) }
	return scale(width), scale(height)
}
