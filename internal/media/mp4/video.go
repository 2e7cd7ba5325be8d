package mp4

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// usualFrame is the length of a picture that has no neighbour to go by.
const usualFrame = mpegts.Second / 30

type picture struct {
	decoded, shown mpegts.Ticks
	key            bool
	payload        []byte
}

type videoTrack struct {
	codec       mpegts.Codec
	description codecs.Codec
	pictures    []picture
	// lastShown is the latest time at which a picture is shown, and step how long that one is taken to last.
	lastShown, step mpegts.Ticks
}

// add leaves the parameter sets in each keyframe, by which players follow a change of size.
func (v *videoTrack) add(codec mpegts.Codec, frame mpegts.Frame, decoded mpegts.Ticks) error {
	if v.description == nil {
		if v.codec, v.description = codec, describe(h26x.Codec(codec), frame.Data); v.description == nil {
			return nil // Nothing can be decoded before the first keyframe.
		}
	} else if codec != v.codec {
		return fmt.Errorf("its video changes from %s to %s, which one MP4 cannot hold", v.codec, codec)
	}
	p := picture{decoded, decoded + mpegts.Ticks(frame.PTS.Sub(frame.DTS)), frame.Key, make([]byte, 0, len(frame.Data)+16)}
	for unit := range h26x.Units(frame.Data) {
		p.payload = append(binary.BigEndian.AppendUint32(p.payload, uint32(len(unit))), unit...)
	}
	if n := len(v.pictures); n > 0 && decoded > v.pictures[n-1].decoded {
		v.step = decoded - v.pictures[n-1].decoded
	}
	v.pictures, v.lastShown = append(v.pictures, p), max(v.lastShown, p.shown)
	return nil
}

// describe returns nil for a frame that lacks a parameter set.
func describe(codec h26x.Codec, frame []byte) codecs.Codec {
	switch vps, sps, pps := h26x.FirstSets(codec, frame); {
	case sps == nil || pps == nil || codec == h26x.HEVC && vps == nil:
		return nil
	case codec == h26x.HEVC:
		return &codecs.H265{VPS: vps, SPS: padded(sps, new(h265.SPS).Unmarshal(sps)), PPS: pps}
	default:
		return &codecs.H264{SPS: padded(sps, new(h264.SPS).Unmarshal(sps)), PPS: pps}
	}
}

// spsPadding reads as fields that are in range, wherever an SPS stops.
var spsPadding = bytes.Repeat([]byte{0xff}, 64)

// padded makes up the end of an SPS that a camera has cut short. The library refuses one, though it needs only the picture's size.
func padded(sps []byte, refusal error) []byte {
	if refusal == nil {
		return sps
	}
	return slices.Concat(sps, spsPadding)
}

// unpad turns that end into zeros in the start of a file, which decoders pass over.
func unpad(description codecs.Codec, start []byte) {
	var sps []byte
	switch d := description.(type) {
	case *codecs.H264:
		sps = d.SPS
	case *codecs.H265:
		sps = d.SPS
	}
	if at := bytes.Index(start, sps); at >= 0 && bytes.HasSuffix(sps, spsPadding) {
		clear(start[at+len(sps)-len(spsPadding) : at+len(sps)])
	}
}

func (v *videoTrack) end() mpegts.Ticks {
	if len(v.pictures) == 0 {
		return 0
	}
	return v.lastShown + cmp.Or(v.step, usualFrame)
}

// orderDecoding has pictures decoded earlier where the next segment needs it, as one with B-frames does after one with none.
func (v *videoTrack) orderDecoding() {
	for i := len(v.pictures) - 2; i >= 0; i-- {
		v.pictures[i].decoded = min(v.pictures[i].decoded, v.pictures[i+1].decoded-mpegts.Millisecond)
	}
}

// start returns the time at which the file must begin. The first picture may be decoded before anything is played.
func (v *videoTrack) start() mpegts.Ticks {
	if len(v.pictures) == 0 {
		return 0
	}
	return min(v.pictures[0].decoded, 0)
}

func (v *videoTrack) finish(start mpegts.Ticks) *pmp4.Track {
	if len(v.pictures) == 0 {
		return nil
	}
	track := &pmp4.Track{Codec: v.description, TimeScale: uint32(mpegts.Second), TimeOffset: int32(v.pictures[0].decoded - start)}
	for i, p := range v.pictures {
		next := v.end() // Players drop whatever is shown after the sum of the durations, as the last reordered pictures would be.
		if i+1 < len(v.pictures) {
			next = v.pictures[i+1].decoded
		}
		sample := newSample(p.payload, int64(next-p.decoded))
		sample.PTSOffset, sample.IsNonSyncSample = int32(p.shown-p.decoded), !p.key
		track.Samples = append(track.Samples, sample)
	}
	return track
}
