package pipeline

import (
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// Preview implements ingest.Previewer.
func (p *Pipeline) Preview(header *proof.Header, first []byte) error {
	channel, err := p.channel(header.Channel, true)
	if err != nil {
		return nil //nolint:nilerr // Start reads the registry afresh, and says so if it still holds.
	}
	t := &transcoding{channel: channel, state: new(channelState)}
	if t.Outline, err = engine.Begin(p.Network.Engine, header, first); err != nil {
		return ingest.Malformed(err)
	}
	t.Segment.Segment = scheduler.Segment{Header: header, Width: t.Outline.Width, Height: t.Outline.Height}
	t.planJobs()
	return p.checkInput(t, nil)
}
