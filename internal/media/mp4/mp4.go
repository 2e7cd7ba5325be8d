// Package mp4 joins segments into an MP4 file, and decodes nothing.
package mp4

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// usualFrame is the length of a picture that has no neighbour to go by.
const usualFrame = mpegts.Second / 30

// A File is built from segments of H.264 and AAC. Its zero value is ready.
type File struct {
	video, audio track
	// sourceTime is the timestamp at which the last segment began, and fileTime is where the file has that.
	sourceTime mpegts.Time
	fileTime   mpegts.Ticks
}

type track struct {
	pmp4.Track
	// last is the decoding time of the last sample, and lastShown the latest time at which one is shown, in the track's time scale.
	last, lastShown int64
}

// Add appends a segment. After a break in the timestamps, it begins where the file ends.
func (f *File) Add(segment []byte, afterBreak bool) error {
	info, err := mpegts.Scan(segment)
	if err != nil {
		return err
	}
	video, audio := info.Video.Frames(), info.Audio.Frames()
	if len(video) > 0 && info.Video.Codec != mpegts.H264 {
		return fmt.Errorf("its video is %s, and not H.264", info.Video.Codec)
	}
	start := slices.MinFunc(slices.Concat(video, audio), func(a, b mpegts.Frame) int { return int(a.DTS.Sub(b.DTS)) }).DTS
	if end := max(f.video.end(), f.audio.end()); afterBreak || end == 0 {
		f.sourceTime, f.fileTime = start, end
	} else {
		f.sourceTime, f.fileTime = start, f.place(start)
	}
	for _, frame := range video {
		if err := f.addPicture(frame); err != nil {
			return err
		}
	}
	for _, frame := range audio {
		if err := f.addSound(frame); err != nil {
			return err
		}
	}
	return nil
}

func (f *File) place(t mpegts.Time) mpegts.Ticks {
	return f.fileTime + mpegts.Ticks(t.Sub(f.sourceTime))
}

// addPicture leaves the parameter sets in each keyframe, by which players follow a change of size.
func (f *File) addPicture(frame mpegts.Frame) error {
	var units h264.AnnexB
	if err := units.Unmarshal(frame.Data); err != nil {
		return err
	}
	if f.video.Codec == nil {
		codec := &codecs.H264{SPS: findUnit(units, h264.NALUTypeSPS), PPS: findUnit(units, h264.NALUTypePPS)}
		if codec.SPS == nil || codec.PPS == nil {
			return nil // Nothing can be decoded before the first keyframe.
		}
		f.video.Codec, f.video.TimeScale = codec, uint32(mpegts.Second)
	}
	payload, err := h264.AVCC(units).Marshal()
	sample := &pmp4.Sample{Duration: uint32(usualFrame), PTSOffset: int32(frame.PTS.Sub(frame.DTS)), IsNonSyncSample: !frame.Key}
	if step := f.video.add(f.place(frame.DTS), sample, payload); step > 0 {
		sample.Duration = step
	}
	return err
}

func findUnit(units [][]byte, kind h264.NALUType) []byte {
	for _, unit := range units {
		if h264.NALUType(unit[0]&0x1f) == kind {
			return unit
		}
	}
	return nil
}

func (f *File) addSound(frame mpegts.Frame) error {
	var packets mpeg4audio.ADTSPackets
	if err := packets.Unmarshal(frame.Data); err != nil {
		return err
	}
	for i, p := range packets {
		config := mpeg4audio.AudioSpecificConfig{Type: p.Type, SampleRate: p.SampleRate, ChannelConfig: p.ChannelConfig}
		if first, ok := f.audio.Codec.(*codecs.MPEG4Audio); !ok {
			f.audio.Codec, f.audio.TimeScale = &codecs.MPEG4Audio{Config: config}, uint32(p.SampleRate)
		} else if first.Config != config {
			return errors.New("its sound changes its sample rate or its channels, which one MP4 cannot hold")
		}
		at := f.place(frame.PTS) + mpegts.Ticks(i*mpeg4audio.SamplesPerAccessUnit)*mpegts.Second/mpegts.Ticks(p.SampleRate)
		f.audio.add(at, &pmp4.Sample{Duration: mpeg4audio.SamplesPerAccessUnit}, p.AU)
	}
	return nil
}

// add appends a sample, and returns the duration that this gives to the one before.
func (t *track) add(at mpegts.Ticks, sample *pmp4.Sample, payload []byte) (step uint32) {
	time := int64((at*mpegts.Ticks(t.TimeScale) + mpegts.Second/2) / mpegts.Second)
	if len(t.Samples) == 0 {
		t.TimeOffset, t.last = int32(time), time
	} else {
		step = uint32(max(time-t.last, 1))
		t.Samples[len(t.Samples)-1].Duration, t.last = step, t.last+int64(step)
	}
	t.lastShown = max(t.lastShown, t.last+int64(sample.PTSOffset))
	sample.PayloadSize = uint32(len(payload))
	sample.GetPayload = func() (data []byte, _ error) {
		data, payload = payload, nil // So the file is not in memory twice.
		return data, nil
	}
	t.Samples = append(t.Samples, sample)
	return step
}

func (t *track) end() mpegts.Ticks {
	if len(t.Samples) == 0 {
		return 0
	}
	return mpegts.Ticks(t.lastShown+int64(t.Samples[len(t.Samples)-1].Duration)) * mpegts.Second / mpegts.Ticks(t.TimeScale)
}

// Finish returns the file's bytes, in pieces, with the index first. It can be called once.
func (f *File) Finish() ([][]byte, error) {
	var presentation pmp4.Presentation
	for _, t := range []*track{&f.video, &f.audio} {
		if t.ID = len(presentation.Tracks) + 1; len(t.Samples) > 0 {
			// Players drop whatever is shown after the sum of the durations, as the last reordered pictures would be.
			t.Samples[len(t.Samples)-1].Duration += uint32(max(t.lastShown-t.last, 0))
			presentation.Tracks = append(presentation.Tracks, &t.Track)
		}
	}
	if len(presentation.Tracks) == 0 {
		return nil, errors.New("it has no keyframe of H.264, and no sound")
	}
	var file pieces
	err := presentation.Marshal(&file)
	return file, err
}

const pieceBytes = 1 << 20

type pieces [][]byte

func (p *pieces) Write(data []byte) (int, error) {
	last := len(*p) - 1
	if last < 0 || len((*p)[last])+len(data) > pieceBytes {
		*p, last = append(*p, make([]byte, 0, pieceBytes)), last+1
	}
	(*p)[last] = append((*p)[last], data...)
	return len(data), nil
}
