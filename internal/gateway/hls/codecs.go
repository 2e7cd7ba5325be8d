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

// codecs holds RFC 6381 names in order, which puts video first. H.264 has one, for a decoder that can play all of it.
type codecs []string

const avcPrefix = "avc1."

func (c *codecs) add(list string) {
	for name := range strings.SplitSeq(list, ",") {
		if name = strings.TrimSpace(name); !codecName.MatchString(name) || slices.Contains(*c, name) {
			continue
		}
		i, had := c.avc()
		if next := parseAVC(name); had != nil && next != nil {
			(*c)[i] = avcPrefix + hex.EncodeToString([]byte{max(had[0], next[0]), had[1] & next[1], max(had[2], next[2])})
			continue
		}
		*c = append(*c, name)
		slices.Sort(*c)
	}
}

// avc finds the name of H.264, and returns its profile, constraints and level, or nil.
func (c codecs) avc() (index int, fields []byte) {
	for i, name := range c {
		if fields = parseAVC(name); fields != nil {
			return i, fields
		}
	}
	return 0, nil
}

func parseAVC(name string) []byte {
	digits, ok := strings.CutPrefix(name, avcPrefix)
	if fields, err := hex.DecodeString(digits); ok && err == nil && len(fields) == 3 {
		return fields
	}
	return nil
}

// avcLevels is part of table A-1 of H.264: macroblocks in a frame and in a second, and kbit/s in the High profile.
var avcLevels = []struct {
	level                 uint8
	perFrame, rate, kbits int
}{
	{30, 1620, 40_500, 12_500}, {31, 3600, 108_000, 17_500}, {32, 5120, 216_000, 25_000}, {40, 8192, 245_760, 25_000},
	{42, 8704, 522_240, 62_500}, {50, 22_080, 589_824, 168_750}, {51, 36_864, 983_040, 300_000}, {52, 36_864, 2_073_600, 300_000},
}

// cover raises H.264's level to what the rung needs at 16:9 and its highest usual frame rate.
// An encoder takes the level from the source's size and rate, and the declaration should not change with those.
func (c codecs) cover(rung proof.Profile) {
	i, fields := c.avc()
	if fields == nil {
		return
	}
	height := int(rung.Height)
	blocks := (height + 15) / 16 * ((height*16/9 + 15) / 16)
	for _, l := range avcLevels {
		if blocks <= l.perFrame && blocks*int(cmp.Or(rung.MaxFrameRate, 60)) <= l.rate && int(rung.Kbps) <= l.kbits {
			fields[2] = max(fields[2], l.level)
			break
		}
	}
	c[i] = avcPrefix + hex.EncodeToString(fields)
}
