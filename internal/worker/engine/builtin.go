package engine

import (
	"context"
	"encoding/binary"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// builtin needs no codec. It passes real video through, and scales filler. Its work is a chain
// of hashes from the source's hash, whose end is in the output, so there is no short cut.
type builtin struct {
	cost uint32
}

// Transcode implements Engine.
func (b builtin) Transcode(source *validate.Expectation, renditions []Rendition) {
	for i, r := range renditions {
		if b.cost > 0 && i < len(renditions)-1 {
			go func() { r.Done(b.make(r.Ctx, source, r.Profile)) }()
		} else {
			r.Done(b.make(r.Ctx, source, r.Profile))
		}
	}
}

func (b builtin) make(ctx context.Context, e *validate.Expectation, profile proof.Profile) ([]byte, error) {
	mark := proof.Sum(canon.Append(append(make([]byte, 0, 64), e.Hash[:]...), &profile))
	for range uint64(b.cost) * uint64(profile.Height) * uint64(e.DurationMs) / (360 * 2000) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		for range 1000 {
			mark = proof.Sum(mark[:])
		}
	}
	if e.Form.Descriptors == filler.Descriptor {
		width, height := e.Size(profile)
		return checked(e, profile, filler.Fill(binary.BigEndian.Uint64(mark[:]), width, height, e.Times, fillerBytes(e, profile)))
	}
	var video []mpegts.Frame
	track := &e.Info.Video
	for i, kept := range e.KeptUnits() {
		frame := track.Frame(kept)
		if i == 0 && kept > 0 {
			frame.Data = h26x.WithParameters(h26x.Codec(track.Codec), frame.Data, track.Frame(0).Data)
		}
		video = append(video, frame)
	}
	return checked(e, profile, mpegts.Stamp(mpegts.Write(track.Codec, video, e.Info.Audio.Frames()), mark))
}

// fillerKbps is the bitrate that filler stands for: the default ladder's 5,500 are 14/15 of it.
const fillerKbps = 5893

func fillerBytes(e *validate.Expectation, profile proof.Profile) int {
	return min(e.Bytes*int(profile.Kbps)/fillerKbps, proof.MaxOutputBytes-mpegts.PacketBytes)
}
