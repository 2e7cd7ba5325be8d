package pipeline

import (
	"context"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/srt"
)

// opens reports whether a request has a channel's stream key, or what stands for that.
func (p *Pipeline) opens(r *ingest.Request, channel string) bool {
	c := p.Registry.Channel(channel)
	return c != nil && (p.Registry.IsStreamKey(channel, r.StreamKey) || ingest.OpensImported(r.StreamKey, c.ImportedKeyHash) ||
		r.Protocol == ingest.ProtocolSRT && srt.Opens(r.StreamKey, c.SRTPassphrase))
}

// channelOfKey returns the only channel that a request's key could open.
func (p *Pipeline) channelOfKey(ctx context.Context, r *ingest.Request) (string, error) {
	named := ingest.ChannelOf(r.StreamKey)
	if p.opens(r, named) || !ingest.MayHideChannel(r.StreamKey) {
		return named, nil
	}
	switch channel, known := p.Registry.FindImportedKey(ctx, ingest.ImportedKeyHash(r.StreamKey)); {
	case !known:
		return "", errOutOfTouch
	case channel != "":
		return channel, nil
	}
	return named, nil
}
