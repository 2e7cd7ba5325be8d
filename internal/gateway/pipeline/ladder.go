package pipeline

import (
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// madeAs returns the rung whose job makes this one's segment: the lowest that would have the same picture.
// Rungs of one height differ on purpose, and each is made.
func (t *transcoding) madeAs(rung proof.Profile) proof.Profile {
	ladder, frameRate := t.channel.Ladder, t.Header.FrameRate
	if frameRate == 0 {
		return ladder[len(ladder)-1]
	}
	for _, lower := range ladder {
		if lower.Height < rung.Height && t.Outline.SamePicture(frameRate, rung, lower) {
			rung = lower
		}
	}
	return rung
}

// bytesSoFar bounds all renditions of a prefix.
func (t *transcoding) bytesSoFar(prefix segment.Prefix) (bytes int) {
	for _, profile := range t.Ladder {
		bytes += t.Outline.MaxBytes(profile, prefix)
	}
	return bytes
}

// mostBytes bounds all renditions of a source.
func (t *transcoding) mostBytes(src *fleet.Source) (bytes int) {
	for _, profile := range t.Ladder {
		bytes += src.Expect.MaxBytes(profile)
	}
	if t.channel.Adds(proof.SourceRendition) {
		bytes += len(src.Whole.Data)
	}
	if audio := &src.Expect.Info.Audio; t.channel.Adds(proof.AudioRendition) {
		bytes += audio.Bytes + 2*(1+len(audio.Units))*mpegts.PacketBytes
	}
	return bytes
}

// likelyBytes is mostBytes before any work. A first frame says little of a segment's size, so it is taken to be as large as its channel's last.
func (t *transcoding) likelyBytes() int {
	if t.source != nil {
		return t.mostBytes(t.source)
	}
	nominal := segment.Prefix{Data: t.input.Data, Ms: t.Header.NominalMs, Frames: uint32(uint64(t.Header.FrameRate) * uint64(t.Header.NominalMs) / 1e6)}
	return max(t.bytesSoFar(nominal), int(t.state.lastBound.Load()))
}
