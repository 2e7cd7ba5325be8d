package engine

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// builtin needs no codec. It passes real video through, and scales filler. Its work is a chain
// of hashes from the source's first frame, whose end is in the output, so there is no short cut.
type builtin struct {
	cost uint32
}

// Start implements Engine.
func (b builtin) Start(h *proof.Header, renditions []Rendition, progress Progress) Transcoder {
	return newTranscoder().start(Builtin, &builtinEncoder{cost: b.cost, renditions: make([]builtinRendition, len(renditions))}, h, renditions, progress)
}

type builtinEncoder struct {
	cost       uint32
	renditions []builtinRendition
	// passed counts the frames of real video that have been dealt with, in decoding order.
	passed int
	begun  bool
	spent  atomic.Int64
}

type builtinRendition struct {
	seed, mark proof.Hash
	// rounds is the chain's length so far, in thousands.
	rounds uint64

	filler *filler.Track
	// passed counts the frames of filler that have been scaled, read their packets, and packets those that were made of them.
	passed, read, packets int
	// written counts its own frames.
	written int
}

func (b *builtinEncoder) advance(ctx context.Context, source *arrival, outputs []output) (uint32, bool, error) {
	began := time.Now()
	if !b.begun && !b.begin(source, outputs) {
		return source.prefix.Ms, false, nil
	}
	if source.form.Copied {
		b.copyFrames(source, outputs)
	} else {
		b.scaleFiller(source, outputs)
	}
	b.spent.Add(int64(time.Since(began)))
	var chains sync.WaitGroup
	for i := range outputs {
		if work := func() { b.work(&b.renditions[i], source, &outputs[i]) }; b.cost > 0 {
			chains.Go(work)
		} else {
			work()
		}
	}
	chains.Wait()
	return source.prefix.Ms, source.whole != nil, ctx.Err()
}

// begin starts the chains from the first frame of video, or of audio if there is to be none. It reports whether that has come.
func (b *builtinEncoder) begin(source *arrival, outputs []output) bool {
	track := &source.info.Video
	if source.header.FrameRate == 0 || source.whole != nil && len(track.Units) == 0 {
		track = &source.info.Audio
	}
	if len(track.Units) == 0 {
		return false
	}
	start := slices.Clip(binary.BigEndian.AppendUint64(track.Head(0, 512), uint64(track.Units[0].PTS)))
	for i := range outputs {
		seed := proof.Sum(canon.Append(start, &outputs[i].Profile))
		b.renditions[i].seed, b.renditions[i].mark = seed, seed
	}
	b.begun = true
	return true
}

// work brings a rendition's chain up to the source's length.
func (b *builtinEncoder) work(r *builtinRendition, source *arrival, o *output) {
	for due := uint64(b.cost) * uint64(o.Profile.Height) * uint64(source.prefix.Ms) / (360 * 2000); r.rounds < due && o.Ctx.Err() == nil; r.rounds++ {
		began := time.Now()
		for range 1000 {
			r.mark = proof.Sum(r.mark[:])
		}
		b.spent.Add(int64(time.Since(began)))
	}
	if source.whole != nil {
		r.mark = proof.Sum(slices.Concat(r.mark[:], source.whole.Source.Hash[:]))
		o.stamp = &r.mark
	}
}

// copyFrames passes on the kept frames in decoding order, as far as the first that may or may not be kept.
func (b *builtinEncoder) copyFrames(source *arrival, outputs []output) {
	track, preRoll := &source.info.Video, len(source.shown)-len(source.kept())
	rank := make([]int, len(track.Units))
	for i, unit := range source.shown {
		rank[unit] = i + 1
	}
	isKept := func(rank int) bool { return rank > preRoll }
	for first := slices.IndexFunc(rank, isKept); b.passed < len(rank) && (rank[b.passed] > 0 || source.whole != nil); b.passed++ {
		if !isKept(rank[b.passed]) {
			continue
		}
		frame := track.Frame(b.passed)
		if b.passed == first && first > 0 {
			frame.Data = h26x.WithParameters(h26x.Codec(track.Codec), frame.Data, track.Frame(0).Data)
		}
		for i := range outputs {
			outputs[i].video = append(outputs[i].video, frame)
		}
	}
}

// scaleFiller writes a frame for each that the rendition has, with the rendition's share of its bytes.
func (b *builtinEncoder) scaleFiller(source *arrival, outputs []output) {
	const payloadBytes, otherPackets = mpegts.PacketBytes - 4, 3 // The tables and the stamp.
	for i := range outputs {
		o, r := &outputs[i], &b.renditions[i]
		if o.Ctx.Err() != nil || !o.open(source) {
			continue
		}
		if r.filler == nil {
			width, height := source.form.Size(source.info.Picture, o.Profile)
			r.filler = filler.NewTrack(binary.BigEndian.Uint64(r.seed[:]), width, height)
		}
		picked := source.picked(o.Profile)
		for _, kept := range source.kept()[r.passed:] {
			unit := source.info.Video.Units[kept]
			r.read += (unit.Bytes() + payloadBytes - 1) / payloadBytes
			if r.passed++; r.written == len(picked) || picked[r.written] != kept {
				continue
			}
			r.written++
			due := fillerBytes(o.Profile, validate.Extent{Bytes: r.read * mpegts.PacketBytes}) / mpegts.PacketBytes
			packets := max(due-otherPackets-r.packets, 1)
			r.filler.Add(o.writer, unit.PTS, packets)
			r.packets += packets
		}
	}
}

func (*builtinEncoder) stop() error { return nil }

func (b *builtinEncoder) used() time.Duration { return time.Duration(b.spent.Load()) }

// fillerKbps is the bitrate that filler stands for: the default ladder's 5,500 are 14/15 of it.
const fillerKbps = 5893

func fillerBytes(profile proof.Profile, x validate.Extent) int {
	return min(x.Bytes*int(profile.Kbps)/fillerKbps, proof.MaxOutputBytes-validate.MaxFrames*mpegts.PacketBytes)
}
