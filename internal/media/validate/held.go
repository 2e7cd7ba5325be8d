package validate

import (
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// ShareTicks is how much video an engine measures before it starts, if the header has no keyframe share.
const ShareTicks = 400 * mpegts.TicksPerMs

// Deinterlaced reports whether an engine takes the video to have fields. Its filter refuses the tiniest pictures.
func Deinterlaced(p h26x.Picture, c h26x.Coding) bool {
	return c.Interlaced && min(p.Width, p.Height) >= 16
}

// ReordersFully reports whether a decoder must hold back as many frames as the video's level allows.
// Left to guess how far frames are reordered, it drops one whenever it has guessed too low.
func ReordersFully(info *mpegts.Info) bool {
	return info.Coding.Unstated && info.Video.Units[0].PTS != info.Video.Units[0].DTS
}

// HeldFrames is how many frames go into an engine before the first reaches its encoders.
func HeldFrames(info *mpegts.Info) int {
	held := info.Coding.Reorder
	if info.Coding.Unstated && !ReordersFully(info) {
		held = 1
	}
	if Deinterlaced(info.Picture, info.Coding) {
		held++
	}
	return held
}
