package pipeline

import (
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/proof"
)

// This file begins a segment's second copy while it is still being made. offer ends it.

// beginCopy returns what the fleet should give workers' outputs to, or nil. A low-latency segment's outputs are copied as its parts,
// and those of a channel with a track for metadata are not what is listed.
func (p *Pipeline) beginCopy(t *transcoding) fleet.EarlyCopy {
	if t.state.small.Load() {
		return nil
	}
	t.early = p.Store.BeginCopy(t.Header.Channel, t.Header.Position, t.Header.NominalMs)
	if t.inParts || t.channel.Settings.GetMetadataTrack() {
		return nil
	}
	return t.early
}

// copySourceEarly passes on what has come of a source that the store will hold.
func (p *Pipeline) copySourceEarly(t *transcoding) {
	if t.early == nil {
		return
	}
	isListed := t.channel.Adds(proof.SourceRendition) && !t.channel.Settings.GetMetadataTrack() && !t.state.ladder.Load().obstructed.Load()
	if !isListed && len(p.Registry.Restreams(t.Header.Channel)) == 0 {
		return
	}
	t.early.Add("", 0, t.input.Data, t.input.Ms) // No rendition has an empty name.
	// A whole source would hold up the same bytes on their way to the workers, so it leaves with their first outputs.
	if t.source == nil {
		t.early.SendDue(false)
	}
}
