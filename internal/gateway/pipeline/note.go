package pipeline

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/peers"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

type notedSegment struct {
	broadcast uint64
	position  proof.Position
	whole     bool
	end       time.Time
}

// repeats reports whether a note adds nothing to the last, if there is one. The dates of a segment's resends differ a little.
func (n *notedSegment) repeats(last *notedSegment) bool {
	const sameDate = 50 * time.Millisecond
	return last != nil && n.broadcast == last.broadcast && n.position == last.position && n.whole == last.whole && last.end.Sub(n.end) < sameDate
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
	noted := &notedSegment{header.Broadcast, header.Position, now.Trailer != nil, expectedEnd(in, now)}
	if noted.repeats(last.Load()) || !p.genuine(in, now) {
		return
	}
	last.Store(noted)
	go p.Playlists.KeepNoting(context.WithoutCancel(ctx), &header, in.UploadPart(), noted.end, func() bool { return last.Load() == noted })
}
