package transcode

import (
	"context"
	"encoding/binary"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// builtin needs no codec. It passes real video through, and scales filler. Its work is a chain
// of hashes from the source's hash, whose end is in the output, so there is no short cut.
type builtin struct {
	cost uint32
}

// Transcode implements Engine.
func (b builtin) Transcode(source *Expectation, renditions []Rendition) {
	for i, r := range renditions {
		if b.cost > 0 && i < len(renditions)-1 {
			go func() { r.Done(b.make(r.Ctx, source, r.Profile)) }()
		} else {
			r.Done(b.make(r.Ctx, source, r.Profile))
		}
	}
}

func (b builtin) make(ctx context.Context, e *Expectation, profile proof.Profile) ([]byte, error) {
	mark := proof.Sum(canon.Append(append(make([]byte, 0, 64), e.hash[:]...), &profile))
	for range uint64(b.cost) * uint64(profile.Height) * uint64(e.durationMs) / (360 * 2000) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		for range 1000 {
			mark = proof.Sum(mark[:])
		}
	}
	if e.info.Filler {
		width, height := e.size(profile)
		return e.checked(profile, mpegts.Fill(binary.BigEndian.Uint64(mark[:]), width, height, e.times, e.fillerBytes(profile)))
	}
	var video []mpegts.Frame
	track := &e.info.Video
	for i, kept := range e.keptUnits() {
		frame := track.Frame(kept)
		if i == 0 && kept > 0 {
			frame.Data = mpegts.WithParameters(track.Codec, frame.Data, track.Frame(0).Data)
		}
		video = append(video, frame)
	}
	return e.checked(profile, mpegts.Stamp(mpegts.Write(track.Codec, video, e.info.Audio.Frames()), mark))
}

// fillerKbps is the bitrate that filler stands for: the default ladder's 5,500 are 14/15 of it.
const fillerKbps = 5893

func (e *Expectation) fillerBytes(profile proof.Profile) int {
	return min(e.bytes*int(profile.Kbps)/fillerKbps, proof.MaxOutputBytes-mpegts.PacketBytes)
}
