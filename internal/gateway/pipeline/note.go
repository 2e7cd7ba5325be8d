package pipeline

import (
	"context"

	"github.com/tombola-live/tombola/internal/gateway/peers"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

type notedSegment struct {
	broadcast uint64
	position  proof.Position
	whole     bool
}

// track has an encoder's position reported through another gateway, should this one be cut off. A publisher takes its own there.
func (p *Pipeline) track(in *ingest.Segment) (forget func()) {
	if !in.Pinned {
		return func() {}
	}
	now := in.Stream.Snapshot()
	return p.Peers.Track(peers.Position{Header: in.Header, Upload: in.UploadPart(), End: expectedEnd(in, now), Whole: now.Trailer != nil})
}

// Note implements ingest.Gateway. It tells the playlist group of a segment that this gateway does not take now, so that its gap is on time if no other does.
func (p *Pipeline) Note(ctx context.Context, in *ingest.Segment) {
	now, header, last := in.Stream.Snapshot(), in.Header, &p.state(in.Header.Channel).noted
	noted, end := &notedSegment{header.Broadcast, header.Position, now.Trailer != nil}, expectedEnd(in, now)
	if was := last.Load(); was != nil && *was == *noted || !p.genuine(in, now) {
		return
	}
	last.Store(noted)
	go p.Playlists.KeepNoting(context.WithoutCancel(ctx), &header, in.UploadPart(), end, func() bool { return last.Load() == noted })
}
