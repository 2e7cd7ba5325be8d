package mp4

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// Players play an MP4's sound back to back, whatever durations its frames are given. So a hole must be filled, and an overlap cut.

// maxDrift is how far sound may get from its timestamps before that is done. Less is jitter, and mending it would only add clicks.
const maxDrift = 45 * mpegts.Millisecond

type sound struct {
	at    mpegts.Ticks
	frame []byte
	// runsOn says that it follows other sound on its timeline.
	runsOn bool
}

type audioTrack struct {
	// sounds leaves out the silence that ingest made, which may be in another format.
	sounds []sound
	// like is a frame in the track's format. The track lasts from start to end, with that silence.
	like       []byte
	start, end mpegts.Ticks
	runsOn     bool
}

// add takes the frames of one packet. What follows them is damage, and becomes a hole.
func (a *audioTrack) add(data []byte, at mpegts.Ticks) error {
	for h := aac.ReadHeader(data); h.Size > 0 && h.Size <= len(data); h = aac.ReadHeader(data) {
		frame := data[:h.Size]
		if a.like == nil {
			a.like, a.start = frame, at
		}
		switch {
		case bytes.Equal(frame, aac.SilenceLike(frame)) || len(aac.Blocks(frame)) == 0:
			a.runsOn = false
		case len(a.sounds) > 0 && h.Format != aac.ReadHeader(a.like).Format:
			return errors.New("its sound changes its sample rate or its channels, which one MP4 cannot hold")
		default:
			a.sounds, a.like, a.runsOn = append(a.sounds, sound{at, frame, a.runsOn}), frame, true
		}
		at += mpegts.Ticks(h.Blocks*aac.BlockSamples) * mpegts.Second / mpegts.Ticks(h.Format.SampleRate())
		data, a.end = data[h.Size:], max(a.end, at)
	}
	return nil
}

func (a *audioTrack) finish(start mpegts.Ticks) *pmp4.Track {
	if a.like == nil {
		return nil
	}
	format := aac.ReadHeader(a.like).Format
	samplesIn := func(t mpegts.Ticks) int64 { return int64(t) * int64(format.SampleRate()) / int64(mpegts.Second) }
	const stereo = 2 // Frames that describe their own layout override it.
	config := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectType(format.ObjectType()), SampleRate: format.SampleRate(), ChannelConfig: cmp.Or(format.Layout(), stereo)}
	w := soundWriter{silence: aac.SilenceLike(a.like), next: samplesIn(a.start - start)}
	w.Track = pmp4.Track{Codec: &codecs.MPEG4Audio{Config: config}, TimeScale: uint32(config.SampleRate), TimeOffset: int32(w.next)}
	for _, s := range a.sounds {
		due := samplesIn(s.at - start)
		if !s.runsOn || due-w.next > samplesIn(maxDrift) {
			w.fill(due)
		}
		if w.next-due <= samplesIn(maxDrift)+aac.BlockSamples/2 {
			w.write(s.frame)
		}
	}
	if !a.runsOn {
		w.fill(samplesIn(a.end - start))
	}
	if len(w.Samples) == 0 {
		return nil
	}
	return &w.Track
}

// A soundWriter counts time in samples.
type soundWriter struct {
	pmp4.Track
	silence []byte
	next    int64
}

func (w *soundWriter) write(frame []byte) {
	length := int64(aac.ReadHeader(frame).Blocks * aac.BlockSamples)
	w.Samples, w.next = append(w.Samples, newSample(aac.Blocks(frame), length)), w.next+length
}

func (w *soundWriter) fill(until int64) {
	for w.silence != nil && w.next+aac.BlockSamples/2 < until {
		w.write(w.silence)
	}
	if n := len(w.Samples); w.silence == nil && n > 0 && until > w.next { // No silence is known for its layout.
		w.Samples[n-1].Duration, w.next = w.Samples[n-1].Duration+uint32(until-w.next), until
	}
}
