package pipeline

import (
	"context"
	"fmt"

	"github.com/tombola-live/tombola/internal/ingest"
)

// FindUploads is that of upload.Cells. The other cell checks the key again, and says whether the channel may broadcast.
func (p *Pipeline) FindUploads(ctx context.Context, key string) (channel string, _ error) {
	r := &ingest.Request{StreamKey: key, Protocol: ingest.ProtocolHTTP}
	name, err := p.channelOfKey(ctx, r)
	if err != nil {
		return "", err
	}
	defer p.Registry.Want(name)()
	if _, elsewhere := p.Registry.FindElsewhere(ctx, name); !elsewhere {
		return "", nil
	}
	isSure := p.opens(r, name) || p.Registry.Confirm(ctx) // The key may be moments old.
	switch {
	case p.opens(r, name):
		p.Registry.Keep(name)
		return name, nil
	case !isSure:
		return "", errOutOfTouch
	}
	return "", fmt.Errorf("%w: no channel has this stream key", ingest.ErrUnauthorized)
}
