package pipeline

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

// FetchOutputs implements ingest.Gateway.
func (p *Pipeline) FetchOutputs(ctx context.Context, channel string, position proof.Position) (outputs []ingest.Output, _ error) {
	view, err := p.Playlists.Read(ctx, channel, nil)
	if err != nil {
		return nil, passing(err)
	}
	entry := view.EntryAt(position)
	if entry == nil {
		return nil, nil
	}
	for _, listed := range entry.Renditions {
		if listed.StandsIn() || view.Withdrawn(position, listed.ResultID) {
			continue
		}
		pieces, done, err := p.Store.LendEntry(ctx, channel, entry, listed.Hash, func() {})
		if errors.Is(err, segmentstore.ErrNotFound) && position < view.First {
			return nil, nil
		} else if err != nil {
			return nil, fmt.Errorf("%w: the upload is listed, but its renditions cannot be fetched now: %w", ingest.ErrUnavailable, err)
		}
		outputs = append(outputs, ingest.Output{Name: listed.Name, Data: bytes.Join(pieces, nil)})
		done()
	}
	return outputs, nil
}
