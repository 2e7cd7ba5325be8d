package whip

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/media/h26x"
)

const (
	startCode = "\x00\x00\x00\x01"
	// Encoders use one or two of each kind, of some tens of bytes.
	maxSets, maxSetBytes = 16, 1 << 10
)

// parameterSets are those that the segmenter has not had, oldest first: the offer's, and those of frames that were left out.
// A sender need not give them again (RFC 6184, 8.4).
type parameterSets [][]byte

// setsIn reads those of an offer's format parameters.
func setsIn(fmtp string) (sets parameterSets) {
	for parameter := range strings.SplitSeq(fmtp, ";") {
		if name, list, _ := strings.Cut(strings.TrimSpace(parameter), "="); strings.EqualFold(name, "sprop-parameter-sets") {
			for text := range strings.SplitSeq(list, ",") {
				if unit, err := base64.RawStdEncoding.DecodeString(strings.Trim(text, `"= `)); err == nil {
					sets.keep(append([]byte(startCode), unit...))
				}
			}
		}
	}
	return sets
}

func kindOf(unit []byte) byte { return unit[0] & 0x1f }

func (s *parameterSets) keep(frame []byte) {
	for unit := range h26x.Units(frame) {
		if kind := kindOf(unit); (kind == spsUnit || kind == ppsUnit) && len(unit) <= maxSetBytes {
			*s = slices.DeleteFunc(*s, func(kept []byte) bool { return bytes.Equal(kept, unit) })
			*s = append((*s)[max(0, len(*s)+1-maxSets):], bytes.Clone(unit))
		}
	}
}

// giveTo returns a keyframe with those of the kinds that it lacks, and forgets them all.
func (s *parameterSets) giveTo(keyframe []byte, has [32]bool) []byte {
	var lacking []byte
	for _, unit := range *s {
		if !has[kindOf(unit)] {
			lacking = slices.Concat(lacking, []byte(startCode), unit)
		}
	}
	if *s = nil; lacking == nil {
		return keyframe
	}
	return h26x.WithParameters(h26x.H264, keyframe, lacking)
}
