package pipeline

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// This file is the path of a low-latency segment's parts, from their marks to their seals. No part is served yet, so
// only the lab should turn the setting on. A part is sealed about 65 ms after its end, for a third more of a gateway's CPU.
// See journal/decisions/checks/signed-parts.md.

var partWait = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "tombola_gateway_part_wait_seconds", Help: "From the end of a part, by its sender's timestamps, until it is sealed.",
	Buckets: prometheus.ExponentialBucketsRange(0.005, 2, 24),
})

// LowLatency implements ingest.Pipeline.
func (p *Pipeline) LowLatency(name string) bool {
	channel := p.Registry.Channel(name)
	return channel != nil && channel.Settings.GetLowLatency()
}

// hasParts reports whether a segment is made in parts, given the first that came of it.
func (t *transcoding) hasParts(first segment.Snapshot) bool {
	if !t.channel.Settings.GetLowLatency() {
		return false
	}
	obstacle := validate.PartsObstacle(t.Header, t.Ladder)
	if first.Trailer != nil {
		obstacle = "it came all at once"
	} else if !t.in.Delegated && first.Mark == nil {
		obstacle = "its publisher signs no marks; upgrade it"
	}
	if obstacle != "" {
		slog.Debug("a segment of a low-latency channel has no parts", "channel", t.Header.Channel, "position", t.Header.Position, "cause", obstacle)
	}
	return obstacle == ""
}

// markParts adds the parts that a chunk finishes. The outline must have taken the chunk.
func (p *Pipeline) markParts(t *transcoding, chunk segment.Snapshot, hasher *proof.Hasher) error {
	if !t.InParts || chunk.Ms < validate.PartEndMs(len(t.Parts())) || !t.in.Delegated && chunk.Mark == nil {
		return nil
	}
	if chunk.Frames == 0 && t.Header.FrameRate > 0 {
		return nil // Its first picture is late.
	}
	mark := t.Header.Mark(len(chunk.Data), hasher.Sum(chunk.Data), chunk.Frames, chunk.Ms)
	soFar, err := t.Outline.ExpectMark(mark)
	if err != nil {
		return malformed(err)
	}
	finishesNext := func() bool {
		return !slices.ContainsFunc(t.Ladder, func(rung proof.Profile) bool { return !soFar.Finishes(rung, len(t.Parts())) })
	}
	if !finishesNext() {
		return nil
	}
	if t.in.Delegated {
		p.Incarnation.Sign(p.Network.Key, mark)
	} else if mark.Signed = *chunk.Mark; !t.channel.Certificate.Broadcaster.Signs(p.Network.Key, mark) {
		return errUnsigned(t.Header.Channel)
	}
	for finishesNext() {
		p.addPart(t, proof.Part{Mark: mark}, soFar)
	}
	return nil
}

// endParts adds the parts that are left when the source is whole.
func (p *Pipeline) endParts(t *transcoding, whole *validate.Expectation) {
	if !t.InParts {
		return
	}
	for count := whole.CountParts(t.Ladder); len(t.Parts()) < count-1; {
		p.addPart(t, proof.Part{Source: &whole.Source}, whole)
	}
	p.addPart(t, proof.Part{Source: &whole.Source, Last: true}, whole)
}

func (p *Pipeline) addPart(t *transcoding, name proof.Part, input *validate.Expectation) {
	name.Index = uint8(len(t.Parts()))
	t.AddPart(&scheduler.Part{Part: validate.Part{Part: name, Expect: input}, ID: name.ID(p.Network.Key)})
}

// followParts seals a segment's parts, in order, as they pass their checks. Call it before the jobs start.
func (p *Pipeline) followParts(t *transcoding) (stop func()) {
	if !t.InParts {
		return func() {}
	}
	passed, began := make(chan []*scheduler.Output, proof.MaxParts), t.end.Add(-milliseconds(t.Header.NominalMs))
	t.OnPart = func(outputs []*scheduler.Output) { passed <- outputs }
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for ctx.Err() == nil || len(passed) > 0 {
			select {
			case outputs := <-passed:
				p.sealPart(t, outputs)
				part := outputs[0].Part
				endMs := min(validate.PartEndMs(int(part.Index)), part.Input().DurationMs)
				partWait.Observe((time.Since(began) - milliseconds(endMs)).Seconds())
			case <-ctx.Done():
			}
		}
	}()
	return stop
}

// A sealedPart is one part of one rendition. It is served as its media, and then the Packets of its proof.
type sealedPart struct {
	rendition
	proof *proof.PartProof
}

// sealPart takes one part of each job, and returns it for each rendition of the channel that has it. The source has no parts.
func (p *Pipeline) sealPart(t *transcoding, outputs []*scheduler.Output) []sealedPart {
	part := outputs[0].Part
	var renditions []rendition
	for _, rung := range t.channel.Renditions {
		if rung.Name == proof.AudioRendition && !rung.Transcoded() && part.Expect.Info.Audio.Codec != 0 {
			renditions = append(renditions, audioRendition(part.Expect, part.Audio(t.Ladder[0])))
		}
		for _, out := range outputs {
			if rung.Transcoded() && out.Receipt.Job.Profile == t.madeAs(rung) {
				renditions = append(renditions, renditionOf(rung.Name, out))
			}
		}
	}
	chain := p.sealChain(t, part.ID, renditions)
	sealed := make([]sealedPart, len(renditions))
	for i, r := range renditions {
		origin, _ := chain.Origin(r.Name)
		sealed[i] = sealedPart{r, &proof.PartProof{
			Channel: chain.Channel, Delegation: chain.Delegation, Part: part.Part.Part, Receipt: origin.Receipt, Gateway: chain.Gateway, Seal: chain.Seal,
		}}
	}
	return sealed
}
