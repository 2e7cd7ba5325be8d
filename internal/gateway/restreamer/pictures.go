package restreamer

import (
	"hash/maphash"
	"slices"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// This file tells which of a source's pictures a service's decoder has had. Each source begins at a keyframe, and so may repeat those of the last.
// Timestamps cannot tell, since they move at a discontinuity and while a picture is held. So pictures are known by their bytes.

// A picture is a unit of a source's video.
type picture struct {
	mpegts.AccessUnit
	role role
	// sum is set once the service has had it.
	sum uint64
}

// A role says where a picture is shown: before its segment, in it or after it.
type role int

const (
	leadIn role = iota
	shown
	shownLater
)

var sumSeed = maphash.MakeSeed()

// sumOf leaves out captions, which a picture that is held has lost.
func sumOf(codec mpegts.Codec, data []byte) uint64 {
	return maphash.Bytes(sumSeed, h26x.WithoutCaptions(h26x.Codec(codec), data))
}

// pictures returns those that viewers are shown and those that they are decoded from, in decoding order.
func (s *source) pictures() []picture {
	all, end := make([]picture, len(s.Video.Units)), 0
	for place, i := range validate.DisplayOrder(s.Video.Units) {
		all[i].AccessUnit = s.Video.Units[i]
		if place >= int(s.LeadIn)+int(s.Frames) {
			all[i].role = shownLater
			continue
		} else if place >= int(s.LeadIn) {
			all[i].role = shown
		}
		end = max(end, i+1)
	}
	if s.Frames == 0 {
		return nil
	}
	return all[:end]
}

// overlap returns how many of its pictures, from the first, are the end of those that the service had last. It gives them their sums.
func (s *source) overlap(pictures, last []picture) int {
	summed := 0
	for from, key := range last {
		if !key.Key {
			continue
		}
		// Pictures that lead an open GOP's keyframe are in no source that begins there.
		had := slices.DeleteFunc(slices.Clone(last[from:]), func(p picture) bool { return p.PTS.Sub(key.PTS) < 0 })
		if len(had) > len(pictures) || !s.mayRepeat(had) {
			continue
		}
		same := 0
		for ; same < len(had); same++ {
			if same == summed {
				pictures[same].sum, summed = sumOf(s.Video.Codec, s.Video.Frame(same).Data), summed+1
			}
			if pictures[same].sum != had[same].sum {
				break
			}
		}
		if same == len(had) {
			return same
		}
	}
	return 0
}

// mayRepeat keeps new pictures that look just like the last, as a slate's do, from being taken for them.
// Those that have been shown can only be its lead-in, and the one after that if it is held.
func (s *source) mayRepeat(had []picture) bool {
	past := 0
	for _, p := range had {
		if p.role != shownLater {
			past++
		}
	}
	return past <= int(s.LeadIn)+1
}
