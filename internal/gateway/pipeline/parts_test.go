package pipeline

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

var keys = prooftest.NewSigners()

// markClip takes a source through a gateway, frame by frame. The marks are signed by signer or, if that is nil, by the gateway.
func markClip(t *testing.T, signer *proof.Signer) (*Pipeline, *transcoding, *validate.Expectation, error) {
	network, chain, data := keys.Network.Key(), keys.Prove("news", 7, true), clip.Segment(0)
	p := &Pipeline{Registry: registry.New(nil, 1<<20), Network: &identity.Network{Key: network, Engine: engine.Builtin}, Incarnation: identity.Issue(keys.Network, proof.RoleRun, "gateway-1")}
	statement, delegated := chain.Source, signer == nil
	if statement.Hash = proof.Sum(data); delegated {
		p.Incarnation.Sign(network, &statement)
	} else {
		signer.Sign(network, &statement)
	}
	source, err := engine.Expect(engine.Builtin, &statement, data)
	require.NoError(t, err)
	ladder, prefixes := proof.DefaultLadder(), enginetest.Prefixes(source)
	seg := &transcoding{intake: intake{in: &ingest.Segment{Delegated: delegated}}, plan: &plan{delegated: delegated, makers: ladder, channel: &registry.Channel{
		Certificate: chain.Channel, Delegation: chain.Delegation, Ladder: ladder,
		Renditions: slices.Concat([]proof.Profile{{Name: proof.SourceRendition}}, ladder, []proof.Profile{{Name: proof.AudioRendition}}),
	}}}
	seg.Header, seg.Ladder, seg.inParts = new(statement.Header()), ladder, true
	seg.outline, err = engine.Begin(engine.Builtin, seg.Header, prefixes[0].Data)
	require.NoError(t, err)
	var hasher proof.Hasher
	for _, prefix := range prefixes {
		chunk := segment.Snapshot{Prefix: prefix}
		if mark := seg.Header.Mark(len(prefix.Data), proof.Sum(prefix.Data), prefix.Frames, prefix.Ms); !delegated {
			signer.Sign(network, mark)
			chunk.Mark = &mark.Signed
		}
		require.NoError(t, seg.outline.Extend(prefix))
		if err := p.markParts(seg, chunk, &hasher); err != nil {
			return p, seg, source, err
		}
	}
	p.endParts(seg, source)
	return p, seg, source, nil
}

type partEnd struct {
	frames int
	ticks  uint32
}

// leadingFrames returns a stream's pictures or, if it has none, its sound.
func leadingFrames(t *testing.T, stream []byte) []mpegts.AccessUnit {
	info, err := mpegts.Scan(stream)
	require.NoError(t, err)
	if len(info.Video.Units) == 0 {
		return info.Audio.Units
	}
	return info.Video.Units
}

func TestSealedPartsVerifyAndHaveEveryFrameOnce(t *testing.T) {
	for _, signer := range []*proof.Signer{keys.Broadcaster, nil} {
		p, seg, source, err := markClip(t, signer)
		require.NoError(t, err)
		require.Len(t, seg.marked, 6)
		builtin, err := engine.New(p.Network)
		require.NoError(t, err)
		played, ends := map[string][]byte{}, map[string][]partEnd{}
		for index, part := range seg.marked {
			var outputs []*scheduler.Output
			for _, profile := range seg.Ladder {
				whole, err := engine.Run(t.Context(), builtin, source, profile)
				require.NoError(t, err)
				out := &scheduler.Output{Part: part, Data: part.Media(profile, whole)}
				out.Receipt = proof.Receipt{Job: proof.Job{Channel: "news", Position: 7, Source: part.ID, Profile: profile}, Output: proof.Sum(out.Data), Worker: keys.Worker.Key()}
				keys.Worker.Sign(p.Network.Key, &out.Receipt)
				outputs = append(outputs, out)
			}
			all := p.sealPart(seg, part, seg.makePart(part, outputs))
			for i, sealed := range all.Renditions {
				served := slices.Concat(all.blobs[i].Data, all.blobs[i].Suffix)
				require.Len(t, served, int(sealed.Bytes))
				require.NoError(t, prooftest.PartCase{Network: p.Network.Key, Channel: "news", Position: 7, Index: index, Rendition: sealed.Name, Served: served}.Verify())
				require.LessOrEqual(t, len(all.blobs[i].Suffix), 6*mpegts.PacketBytes)
				played[sealed.Name] = append(played[sealed.Name], served...)
				ends[sealed.Name] = append(ends[sealed.Name], partEnd{len(leadingFrames(t, played[sealed.Name])), sealed.EndTicks})
			}
		}
		require.Len(t, played, len(seg.Ladder)+1)
		for name, stream := range played {
			frames := leadingFrames(t, stream)
			for index, end := range ends[name][:5] {
				require.EqualValues(t, frames[end.frames].DTS.Sub(frames[0].DTS), end.ticks, "the end of part %d of %s", index, name)
			}
			require.EqualValues(t, source.Source.DurationMs*mpegts.TicksPerMs, ends[name][5].ticks, "the end of the last part of %s", name)
			got, err := mpegts.Scan(stream)
			require.NoError(t, err)
			if require.Equal(t, source.Info.Audio.Frames(), got.Audio.Frames()); name != proof.AudioRendition {
				require.Equal(t, source.Info.Video.Frames(), got.Video.Frames())
			}
		}
	}
}

func TestAMarkThatIsNotTheBroadcastersGetsNoPart(t *testing.T) {
	_, seg, _, err := markClip(t, keys.Worker)
	require.ErrorIs(t, err, ingest.ErrUnauthorized)
	require.Empty(t, seg.marked)
}
