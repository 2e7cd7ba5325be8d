// Package clip holds a short test picture with sound, which loops. It is the demo's broadcast
// where there is no ffmpeg, and the segment on which engines test themselves.
package clip

import (
	"context"
	_ "embed"
	"io"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/process/pace"
)

//go:generate ./make-clip.sh
//go:embed clip.mpegts
var data []byte

const (
	// SegmentMs is the length of each segment.
	SegmentMs = 2000
	// SegmentFrames is how many video frames each segment has. The first is a keyframe.
	SegmentFrames = 60

	segments     = 4
	segmentTicks = SegmentMs * mpegts.TicksPerMs
)

var scanned = sync.OnceValue(func() mpegts.Info {
	info, err := mpegts.Scan(data)
	if err != nil {
		panic(err) // The clip is part of the program.
	}
	return info
})

// Segment returns the n-th segment of the endless loop: 640x360 H.264 with B-frames, and AAC.
func Segment(n uint64) []byte {
	info, part := scanned(), int(n%segments)
	var video, audio []mpegts.Frame
	for i := range SegmentFrames {
		video = append(video, info.Video.Frame(part*SegmentFrames+i))
	}
	for i, unit := range info.Audio.Units {
		if unit.PTS.Sub(info.Video.Units[0].PTS)/segmentTicks == int64(part) {
			audio = append(audio, info.Audio.Frame(i))
		}
	}
	shift := int64(n/segments) * segments * segmentTicks
	for _, track := range [][]mpegts.Frame{video, audio} {
		for i := range track {
			track[i].PTS, track[i].DTS = track[i].PTS.Add(shift), track[i].DTS.Add(shift)
		}
	}
	return mpegts.Write(mpegts.H264, video, audio)
}

// Play writes the loop frame by frame, as an encoder does, until ctx ends or a write fails.
func Play(ctx context.Context, w io.Writer) error {
	start := time.Now()
	for n := 0; ; n++ {
		rest := Segment(uint64(n))
		for frame := 0; len(rest) > 0; frame++ {
			due := time.Duration(n*SegmentMs+frame*SegmentMs/SegmentFrames) * time.Millisecond
			if !pace.Sleep(ctx, time.Until(start.Add(due))) {
				return nil
			}
			end, _ := mpegts.EndOfFrames(rest, true, 1) // After the last picture, it takes all the sound that is left.
			if _, err := w.Write(rest[:end]); err != nil {
				return err
			}
			rest = rest[end:]
		}
	}
}
