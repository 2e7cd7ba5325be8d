package pipeline

import (
	"context"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

type notedSegment struct {
	broadcast uint64
	position  proof.Position
	whole     bool
}

// Note implements ingest.Noter. It tells the playlist group of a segment that this gateway does not take now, so that its gap is on time if no other does.
func (p *Pipeline) Note(ctx context.Context, in *ingest.Segment) {
	now, header := in.Stream.Snapshot(), in.Header
	channel, err := p.channel(header.Channel, in.Delegated)
	if err != nil || now.Err != nil {
		return
	}
	noted, end := notedSegment{header.Broadcast, header.Position, now.Trailer != nil}, beginning(in, now).Add(milliseconds(header.NominalMs))
	if noted.whole {
		end = now.Trailer.Ingested
	}
	last := &p.state(header.Channel).noted
	if was := last.Load(); was != nil && *was == noted {
		return
	}
	// A stream key alone must not be enough to make a gap.
	signer, key := &channel.Certificate.Broadcaster, p.Network.Key
	if in.Delegated || signer.Signs(key, &header) || noted.whole && now.Trailer.Source.Follows(&header) && signer.Signs(key, &now.Trailer.Source) {
		go func() {
			if p.Playlists.Note(context.WithoutCancel(ctx), &header, end) == nil {
				last.Store(&noted)
			}
		}()
	}
}
