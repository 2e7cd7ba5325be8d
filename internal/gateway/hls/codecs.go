package hls

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/proof"
)

// A codec's name comes from a worker's output, and goes between quotes.
var codecName = regexp.MustCompile(`^[A-Za-z0-9.+-]+$`)

// codecs holds RFC 6381 names. H.264 has one, for a decoder that can play all of it: avc is its profile, constraints and level.
type codecs struct {
	avc    []byte
	others []string
}

func (c *codecs) add(list string) {
	for name := range strings.SplitSeq(list, ",") {
		name = strings.TrimSpace(name)
		digits, isAVC := strings.CutPrefix(name, "avc1.")
		switch next, err := hex.DecodeString(digits); {
		case isAVC && err == nil && len(next) == 3:
			if c.avc != nil {
				next = []byte{max(c.avc[0], next[0]), c.avc[1] & next[1], max(c.avc[2], next[2])}
			}
			c.avc = next
		case codecName.MatchString(name) && !slices.Contains(c.others, name):
			c.others = append(c.others, name)
		}
	}
}

// String puts the names in order, and so video first.
func (c *codecs) String() string {
	names := slices.Clone(c.others)
	if c.avc != nil {
		names = append(names, "avc1."+hex.EncodeToString(c.avc))
	}
	slices.Sort(names)
	return strings.Join(names, ",")
}

// avcLevels is part of table A-1 of H.264: macroblocks in a frame and in a second, and kbit/s in the High profile.
var avcLevels = []struct {
	level                 uint8
	perFrame, rate, kbits int
}{
	{30, 1620, 40_500, 12_500}, {31, 3600, 108_000, 17_500}, {32, 5120, 216_000, 25_000}, {40, 8192, 245_760, 25_000},
	{42, 8704, 522_240, 62_500}, {50, 22_080, 589_824, 168_750}, {51, 36_864, 983_040, 300_000}, {52, 36_864, 2_073_600, 300_000},
}

// cover raises H.264's level to what the rung needs at 16:9 and its highest usual frame rate, and at the size and rate that it has.
// An encoder takes the level from the source's size and rate, and the declaration should not change with those, or while the rung rests.
func (c *codecs) cover(rung proof.Profile, width, height, frameRate int) {
	blocksOf := func(width, height int) int { return (width + 15) / 16 * ((height + 15) / 16) }
	usual, own := blocksOf(int(rung.Height)*16/9, int(rung.Height)), blocksOf(width, height)
	blocks, rate := max(usual, own), max(usual*int(cmp.Or(rung.MaxFrameRate, 60)), own*frameRate)
	for _, l := range avcLevels {
		if c.avc != nil && blocks <= l.perFrame && rate <= l.rate && int(rung.Kbps) <= l.kbits {
			c.avc[2] = max(c.avc[2], l.level)
			return
		}
	}
}
