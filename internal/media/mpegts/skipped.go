package mpegts

import (
	"fmt"
	"slices"
)

// This file names the streams of a program that a Reader does not follow.

var dataNames = map[Codec]string{
	0x15: "timed metadata (ID3 or KLV)", 0x86: "SCTE-35", 0x06: "private data (such as subtitles, teletext or Dolby audio)",
}

// noteSkipped takes a packet that starts a message on a stream that is not followed.
func (r *Reader) noteSkipped(pid uint16) {
	i := slices.Index(r.listed, pid)
	if i < 0 || r.OnSkip == nil || r.mayBecomeAudio(pid) {
		return
	}
	switch codec := r.listedAs[i]; {
	case dataNames[codec] != "":
		r.OnSkip(dataNames[codec])
	case codecNames[codec] != "", foreignTypes[codec].name != "":
		r.OnSkip("a further track of " + codec.String())
	default:
		r.OnSkip(fmt.Sprintf("a stream of type 0x%02x", uint8(codec)))
	}
}

// mayBecomeAudio reports whether a track of AAC may be followed from this packet on.
func (r *Reader) mayBecomeAudio(pid uint16) bool {
	s := &r.spare
	rank := slices.Index(s.tracks, pid)
	return rank >= 0 && (s.heard == 0 || rank < slices.Index(s.tracks, s.heard))
}
