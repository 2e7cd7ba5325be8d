package restreamer

import (
	"bytes"
	"encoding/binary"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file makes the FLV tags that RTMP carries. HEVC's are those of Enhanced RTMP.

const (
	h264ID, aacID, hevcName = 7, 10, "hvc1"
	// A video tag's first byte says what kind of picture it has.
	keyframeTag, otherPictureTag, enhancedTag = 1 << 4, 2 << 4, 1 << 7
	// For AAC, the rate, depth and channels of an audio tag's first byte are fixed.
	soundTag = aacID<<4 | 0x0f
	// A tag has a track's header, or a frame.
	headerTag, frameTag = 0, 1
)

// An flvWriter declares a connection's tracks, and declares the video again whenever its parameter sets change.
type flvWriter struct {
	tracks tracks
	// send keeps no body.
	send func(kind message.Type, at mpegts.Ticks, body []byte) error

	declared bool
	// config is the video's, as the service was last told it.
	config []byte
	// early has the sound that came before the tracks could be declared, which takes a keyframe.
	early []frame
	body  []byte
}

func (w *flvWriter) write(f frame) (err error) {
	if !w.declared && (f.key || w.tracks.video == 0) {
		err = w.declare(f)
	} else if f.key && w.hasParameters(f) {
		err = w.declareVideo(f.dts, f.data)
	}
	switch {
	case err != nil:
		return err
	case !w.declared:
		w.early = append(w.early, f)
		return nil
	case !f.video:
		w.body = append(append(w.body[:0], soundTag, frameTag), aac.Blocks(f.data)...)
		return w.send(message.TypeAudio, f.dts, w.body)
	}
	shownAfter := f.pts/mpegts.Millisecond - f.dts/mpegts.Millisecond
	w.body = h26x.AppendWithLengths(w.beginVideo(w.body[:0], f.key, frameTag, shownAfter), h26x.Codec(w.tracks.video), f.data)
	return w.send(message.TypeVideo, f.dts, w.body)
}

func (w *flvWriter) beginVideo(body []byte, key bool, kind byte, shownAfterMs mpegts.Ticks) []byte {
	first := byte(otherPictureTag)
	if key {
		first = keyframeTag
	}
	if w.tracks.video != mpegts.HEVC {
		body = append(body, first|h264ID, kind)
	} else if body = append(append(body, enhancedTag|first|kind), hevcName...); kind == headerTag {
		return body
	}
	return append(body, byte(shownAfterMs>>16), byte(shownAfterMs>>8), byte(shownAfterMs))
}

// declare sends the headers that must come before a first keyframe, or before the first frame of a stream with no video.
func (w *flvWriter) declare(f frame) error {
	metadata, err := amf0.Data{"@setDataFrame", "onMetaData", w.metadata(f)}.Marshal()
	if err == nil {
		err = w.send(message.TypeDataAMF0, 0, metadata)
	}
	if err == nil && f.video {
		err = w.declareVideo(0, f.data)
	}
	if err == nil && w.tracks.audio != 0 {
		err = w.send(message.TypeAudio, 0, append([]byte{soundTag, headerTag}, w.tracks.audio.Config()...))
	}
	w.declared = true
	for ; err == nil && len(w.early) > 0; w.early = w.early[1:] {
		err = w.write(w.early[0])
	}
	return err
}

// declareVideo sends a keyframe's parameter sets, unless the service has them.
func (w *flvWriter) declareVideo(at mpegts.Ticks, keyframe []byte) error {
	config, err := h26x.DecoderConfig(h26x.Codec(w.tracks.video), keyframe)
	if err != nil || bytes.Equal(config, w.config) {
		return err
	}
	w.config = config
	return w.send(message.TypeVideo, at, append(w.beginVideo(nil, true, headerTag, 0), config...))
}

// metadata leaves out what is not known, such as the bitrates. It is sent once, since ffmpeg takes a later one for another track.
func (w *flvWriter) metadata(f frame) (all amf0.ECMAArray) {
	add := func(key string, value float64) {
		if value != 0 {
			all = append(all, amf0.ObjectEntry{Key: key, Value: value})
		}
	}
	if f.video {
		track, _ := h26x.Describe(h26x.Codec(w.tracks.video), f.data)
		add("width", float64(track.Picture.Width))
		add("height", float64(track.Picture.Height))
		add("framerate", float64(f.frameRate)/1000)
		id := uint32(h264ID)
		if w.tracks.video == mpegts.HEVC {
			id = binary.BigEndian.Uint32([]byte(hevcName))
		}
		add("videocodecid", float64(id))
	}
	if w.tracks.audio != 0 {
		add("audiosamplerate", float64(w.tracks.audio.SampleRate()))
		add("audiocodecid", aacID)
	}
	return all
}

// hasParameters is false for a keyframe that goes by the sets of an earlier one, as a publisher's may.
func (w *flvWriter) hasParameters(keyframe frame) bool {
	_, sps, pps := h26x.FirstSets(h26x.Codec(w.tracks.video), keyframe.data)
	return sps != nil && pps != nil
}
