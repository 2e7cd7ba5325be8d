package pipeline

import (
	"bytes"
	"log/slog"
	"math"
	"slices"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A rendition is one that is ready to be listed.
type rendition struct {
	playview.Rendition
	// data is what viewers get: its media, whose hash is mediaHash, with any timed metadata.
	data, media []byte
	mediaHash   proof.Hash
	// cues has all of its segment's, if it is whole or the last part.
	cues []proof.Cue
	// receipt is set if it had a job of its own. derived says that the seal must name it instead.
	receipt *proof.Receipt
	derived bool
	price   ticket.Amount
	// engine is empty unless a worker made it.
	engine string
}

// transferFlags marks the code points of high dynamic range.
var transferFlags = map[uint8]playview.Flags{16: playview.PQ, 18: playview.HLG}

func newRendition(name string, hash proof.Hash, data []byte, shape validate.Shape) rendition {
	r := rendition{data: data, media: data, mediaHash: hash, Rendition: playview.Rendition{
		Name: name, Hash: hash, Bytes: uint32(len(data)), Width: shape.Width, Height: shape.Height, Codecs: shape.Codecs,
		FrameRate: listedFrameRate(shape), Flags: transferFlags[shape.Transfer],
	}}
	if shape.Dependent {
		r.Flags |= playview.Dependent
	}
	return r
}

func listedFrameRate(shape validate.Shape) uint16 {
	return uint16(min(shape.FrameRate/10, math.MaxUint16))
}

// renditionOf lists a worker's output under a name, which need not be its job's.
func renditionOf(name string, out *scheduler.Output) rendition {
	r := newRendition(name, out.Receipt.Output, out.Data, out.Shape)
	r.ResultID = playview.ResultIDOf(&out.Receipt)
	if r.engine = out.Receipt.Job.Engine; name == out.Receipt.Job.Profile.Name {
		r.receipt, r.price = &out.Receipt, out.Price
	} else {
		r.Flags, r.derived = r.Flags|playview.Substitute, true
	}
	return r
}

// audioRendition lists a source's audio, or a part of it.
func audioRendition(source *validate.Expectation, data []byte) rendition {
	r := newRendition(proof.AudioRendition, proof.Sum(data), data, validate.Shape{Codecs: source.Info.Audio.Name})
	r.derived = true
	return r
}

// renditions returns all that can be listed of a segment that the scheduler is done with, in the order of its channel's.
func (p *Pipeline) renditions(t *transcoding) []rendition {
	all, source := make([]rendition, 0, len(t.channel.Renditions)), t.source.Expect
	made := make([]proof.Profile, len(t.result.Outputs))
	for i := range made {
		made[i] = t.result.Outputs[i].Receipt.Job.Profile
	}
	for _, rung := range t.channel.Renditions {
		switch {
		case rung.Transcoded():
			if i := slices.Index(made, t.listedAs(rung, made)); i >= 0 {
				all = append(all, renditionOf(rung.Name, &t.result.Outputs[i]))
				t.describeOnDemand(&all[len(all)-1], rung, source)
			}
		case rung.Name == proof.SourceRendition:
			shape, obstacle := source.Passthrough()
			if obstacle == "" {
				// The sender's buffer has room to spare, which the store would keep and not count.
				all = append(all, newRendition(rung.Name, source.Source.Hash, bytes.Clone(source.Data), shape))
				continue
			}
			if !t.state.ladder.Load().obstructed.Swap(true) {
				slog.Warn("the top rendition is listed in place of the source", "channel", t.Header.Channel, "cause", obstacle)
			}
			if len(t.result.Outputs) > 0 {
				all = append(all, renditionOf(rung.Name, &t.result.Outputs[0]))
			}
		case source.Info.Audio.Codec != 0:
			all = append(all, audioRendition(source, source.Audio()))
		}
	}
	t.cues = t.chooseCues(t.claim.DueCues(), t.source, all)
	t.addCues(source, all, true)
	return all
}

// seal returns the encoded proof of a segment's renditions.
func (p *Pipeline) seal(t *transcoding, renditions []rendition) []byte {
	sealed := p.sealChain(t, t.source.Digest, renditions)
	sealed.Source = t.source.Source
	return canon.Append(make([]byte, 0, 512+256*len(renditions)), sealed)
}

// sealChain returns all of a proof but its source, for the renditions of a source or a part with that digest.
func (p *Pipeline) sealChain(t *transcoding, input proof.Hash, renditions []rendition) *proof.Proof {
	sealed := &proof.Proof{Channel: t.channel.Certificate, Gateway: *p.certificate()}
	if t.delegated {
		sealed.Delegation = t.channel.Delegation
	}
	sealed.Receipts = make([]proof.Receipt, 0, len(renditions))
	sealed.Seal = proof.Seal{Source: input, Receipts: make([]proof.Hash, 0, len(renditions))}
	for i := range renditions {
		if r := &renditions[i]; r.receipt != nil {
			sealed.Receipts, sealed.Seal.Receipts = append(sealed.Receipts, *r.receipt), append(sealed.Seal.Receipts, proof.Digest(p.Network.Key, r.receipt))
		} else if r.derived {
			sealed.Seal.Derived = append(sealed.Seal.Derived, proof.Derived{Name: r.Name, Hash: r.mediaHash})
		}
		if r := &renditions[i]; r.Hash != r.mediaHash {
			sealed.Seal.WithMetadata = append(sealed.Seal.WithMetadata, proof.Derived{Name: r.Name, Hash: r.Hash})
		}
		sealed.Seal.Cues = renditions[i].cues
	}
	p.Incarnation.Sign(p.Network.Key, &sealed.Seal)
	return sealed
}
