package pipeline

import (
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// This file bounds the memory that a segment's renditions take.

// bytesSoFar bounds all renditions of a prefix.
func (pl *plan) bytesSoFar(prefix segment.Prefix) (bytes int) {
	for _, profile := range pl.Ladder {
		bytes += pl.outline.MaxBytes(profile, prefix)
	}
	return bytes
}

// mostBytes bounds all renditions of a source.
func (pl *plan) mostBytes(src *fleet.Source) (bytes int) {
	for _, profile := range pl.Ladder {
		bytes += src.Expect.MaxBytes(profile)
	}
	if pl.channel.Adds(proof.SourceRendition) || len(pl.channel.Restreams) > 0 {
		bytes += len(src.Whole.Data)
	}
	if audio := &src.Expect.Info.Audio; pl.channel.Adds(proof.AudioRendition) {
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
