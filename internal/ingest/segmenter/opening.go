package segmenter

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// openingFrames is how far Opening looks for a picture.
const openingFrames = 32

// Opening returns a checksum of the upload up to its first picture, which is never 0, and whether more frames would leave it as it is.
func (u *Upload) Opening() (sum uint32, settled bool) {
	n := min(len(u.frames), openingFrames)
	if i := slices.IndexFunc(u.frames[:n], func(f uploaded) bool { return f.codec != mpegts.AAC }); i >= 0 {
		n, settled = i+1, true
	}
	return max(u.Sum(0, 0, n), 1), settled || n == openingFrames
}
