package pipeline

import (
	"cmp"
	"slices"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// This file says where a low-latency segment's parts end, and marks its source for them. See journal/decisions/checks/signed-parts.md.

// LowLatency implements ingest.Pipeline.
func (p *Pipeline) LowLatency(name string) bool {
	channel := p.Registry.Channel(name)
	return channel != nil && channel.Settings.GetLowLatency()
}

// partsObstacle says why a segment is not made in parts, given the first that came of it. It is empty if it is.
func (p *Pipeline) partsObstacle(pl *plan, first segment.Snapshot) string {
	switch {
	case !pl.channel.Settings.GetLowLatency():
		return "its channel does not have low_latency"
	case len(pl.Ladder) == 0:
		return "its channel transcodes nothing, and the source has no parts"
	case first.Trailer != nil:
		return "it came all at once, as an upload does, or a stream after a stall"
	case !pl.delegated && first.Mark == nil:
		return "its publisher signed no marks; if that goes on, upgrade it"
	}
	return cmp.Or(validate.PartsObstacle(pl.Header, pl.Ladder), p.Fleet.Load().PartsObstacle(pl.Header.Channel))
}

// markParts adds the parts that a chunk finishes. The outline must have taken the chunk.
func (p *Pipeline) markParts(t *transcoding, chunk segment.Snapshot, hasher *proof.Hasher) error {
	if !t.inParts || t.earlierInput != nil || chunk.Ms < validate.PartEndMs(len(t.marked)) || !t.in.Delegated && chunk.Mark == nil {
		return nil
	}
	if chunk.Frames == 0 && t.Header.FrameRate > 0 {
		return nil // Its first picture is late.
	}
	mark := t.Header.Mark(len(chunk.Data), hasher.Sum(chunk.Data), chunk.Frames, chunk.Ms)
	soFar, err := t.outline.ExpectMark(mark)
	if err != nil {
		return malformed(err)
	}
	finishesNext := func() bool {
		return !slices.ContainsFunc(t.Ladder, func(rung proof.Profile) bool { return !soFar.Finishes(rung, len(t.marked)) })
	}
	if !finishesNext() {
		return nil
	}
	if t.in.Delegated {
		p.Incarnation.Sign(p.Network.Key, mark)
	} else {
		mark.Signed = *chunk.Mark
		if err := p.checkSigned(t.channel, "segment", mark); err != nil {
			return err
		}
	}
	for finishesNext() {
		p.addPart(t, proof.Part{Mark: mark}, soFar)
	}
	return nil
}

// endParts adds the parts that are left when the source is whole.
func (p *Pipeline) endParts(t *transcoding, whole *validate.Expectation) {
	if !t.inParts {
		return
	}
	for count := whole.CountParts(t.Ladder); len(t.marked) < count-1; {
		p.addPart(t, proof.Part{Source: &whole.Source}, whole)
	}
	p.addPart(t, proof.Part{Source: &whole.Source, Last: true}, whole)
}

func (p *Pipeline) addPart(t *transcoding, name proof.Part, input *validate.Expectation) {
	name.Index = uint8(len(t.marked))
	t.marked = append(t.marked, &scheduler.Part{Part: validate.Part{Part: name, Expect: input}, ID: name.ID(p.Network.Key)})
}
