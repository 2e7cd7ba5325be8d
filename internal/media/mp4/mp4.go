// Package mp4 joins segments into an MP4 file, and decodes nothing. It moves no picture in time, and keeps the sound in step with them.
package mp4

import (
	"errors"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// maxStep is how far a segment may begin from the end of the one before, and still be on its timeline.
const maxStep = 20 * mpegts.Second

// A File is built from segments of H.264 or HEVC, and AAC. Its zero value is ready.
type File struct {
	video videoTrack
	audio audioTrack
	// sourceTime is the timestamp at which the last segment began, and fileTime is where the file has that.
	sourceTime mpegts.Time
	fileTime   mpegts.Ticks
}

// Add appends a segment. After a break in the timestamps, it begins where the file ends.
func (f *File) Add(segment []byte, afterBreak bool) error {
	info, err := mpegts.Scan(segment)
	if err != nil {
		return err
	}
	video, audio := info.Video.Frames(), info.Audio.Frames()
	start := slices.MinFunc(slices.Concat(video, audio), func(a, b mpegts.Frame) int { return int(a.PTS.Sub(b.PTS)) }).PTS
	f.sourceTime, f.fileTime = start, f.place(start)
	if end := max(f.video.end(), f.audio.end); afterBreak || end == 0 || mpegts.Apart(f.fileTime, end) > maxStep {
		f.fileTime, f.audio.runsOn = end, false
	}
	for _, frame := range video {
		if err := f.video.add(info.Video.Codec, frame, f.place(frame.DTS)); err != nil {
			return err
		}
	}
	for _, frame := range audio {
		if err := f.audio.add(frame.Data, min(f.place(frame.PTS), f.fileTime+maxStep)); err != nil {
			return err
		}
	}
	return nil
}

func (f *File) place(t mpegts.Time) mpegts.Ticks {
	return f.fileTime + mpegts.Ticks(t.Sub(f.sourceTime))
}

// Finish returns the file's bytes, in pieces, with the index first. It can be called once.
func (f *File) Finish() ([][]byte, error) {
	f.video.orderDecoding()
	start, description := f.video.start(), f.video.description
	var presentation pmp4.Presentation
	for _, t := range []*pmp4.Track{f.video.finish(start), f.audio.finish(start)} {
		if t != nil {
			t.ID, presentation.Tracks = len(presentation.Tracks)+1, append(presentation.Tracks, t)
		}
	}
	if *f = (File{}); len(presentation.Tracks) == 0 {
		return nil, errors.New("it has no keyframe, and no sound")
	}
	var file pieces
	if err := presentation.Marshal(&file); err != nil {
		return nil, err
	}
	unpad(description, file[0])
	return file, nil
}

func newSample(payload []byte, duration int64) *pmp4.Sample {
	return &pmp4.Sample{Duration: uint32(duration), PayloadSize: uint32(len(payload)), GetPayload: func() (data []byte, _ error) {
		data, payload = payload, nil // So the file is not in memory twice.
		return data, nil
	}}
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
