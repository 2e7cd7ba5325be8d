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
	noted, end := notedSegment{header.Broadcast, header.Position, now.Trailer != nil}, beginning(in, now).Add(milliseconds(header.NominalMs))
	if noted.whole {
		end = now.Trailer.Ingested
	}
	last := &p.state(header.Channel).noted
	if was := last.Load(); (was == nil || *was != noted) && p.genuine(in, now) {
		go func() {
			if p.Playlists.Note(context.WithoutCancel(ctx), &header, end) == nil {
				last.Store(&noted)
			}
		}()
	}
}
