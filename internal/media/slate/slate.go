// Package slate makes the segments that stand in for a sender that has left: a still picture, with silence. It needs no encoder and no worker.
package slate

import (
	"errors"
	"fmt"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	// DurationMs is the length of every slate.
	DurationMs = 2000
	// FrameRate is in frames a second. Each but the first takes one packet.
	FrameRate = 10

	ticksPerSecond = 1000 * mpegts.TicksPerMs
	durationTicks  = DurationMs * mpegts.TicksPerMs
	// firstTime leaves players room to shift timestamps back.
	firstTime = mpegts.Time(10 * ticksPerSecond)
)

// UsualSound is an ADTS header of AAC-LC in stereo at 48 kHz.
var UsualSound = []byte{0xff, 0xf1, 0x4c, 0x80, 0, 0, 0}

// A Slate describes a run of segments.
type Slate struct {
	// Picture is an H.264 keyframe, or nil for no video.
	Picture []byte
	// Sound is an AAC frame whose format the silence takes, or nil for no audio.
	Sound []byte
	// MetadataTrack declares a track of ID3, for players that look for one only in their first segment.
	MetadataTrack bool
}

// Segment returns the one that follows so many others. Its timestamps run on from theirs, whoever made them.
func (s Slate) Segment(index uint32) ([]byte, error) {
	video, err := s.pictures(index)
	if err != nil {
		return nil, fmt.Errorf("the slate's picture cannot be shown: %w", err)
	}
	audio := s.silence(index)
	if len(video)+len(audio) == 0 {
		return nil, errors.New("a slate needs a picture or sound")
	}
	data := mpegts.Write(mpegts.H264, video, audio)
	if s.MetadataTrack {
		data = mpegts.WithID3(data, nil, true)
	}
	return data, nil
}

func (s Slate) pictures(index uint32) (frames []mpegts.Frame, err error) {
	if s.Picture == nil {
		return nil, nil
	}
	var repeater h26x.Repeater
	data := repeater.Pass(append([]byte{0, 0, 0, 1, 9, 0xf0}, s.Picture...), true) // It begins with a delimiter.
	for i := range int64(FrameRate * DurationMs / 1000) {
		at := firstTime.Add(int64(index)*durationTicks + i*ticksPerSecond/FrameRate)
		frames = append(frames, mpegts.Frame{PTS: at, DTS: at, Key: i == 0, Data: data})
		if data, err = repeater.Repeat(); err != nil {
			return nil, err
		}
	}
	return frames, nil
}

// silence has the frames that begin within a segment, in one unit for each picture.
func (s Slate) silence(index uint32) (units []mpegts.Frame) {
	if s.Sound == nil {
		return nil
	}
	frame := aac.SilenceLike(s.Sound)
	if aac.ReadHeader(frame).Size == 0 {
		frame = aac.SilenceLike(UsualSound)
	}
	rate := int64(aac.ReadHeader(frame).Format.SampleRate())
	framesBefore := func(ticks int64) int64 {
		return (ticks*rate + aac.BlockSamples*ticksPerSecond - 1) / (aac.BlockSamples * ticksPerSecond)
	}
	const step = ticksPerSecond / FrameRate
	for from := int64(index) * durationTicks; from < (int64(index)+1)*durationTicks; from += step {
		at := firstTime.Add(framesBefore(from) * aac.BlockSamples * ticksPerSecond / rate)
		unit := mpegts.Frame{PTS: at, DTS: at, Key: true}
		for range framesBefore(from+step) - framesBefore(from) {
			unit.Data = append(unit.Data, frame...)
		}
		if len(unit.Data) > 0 {
			units = append(units, unit)
		}
	}
	return units
}
