package pipeline

import (
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/ingest"
)

// ReportGap implements ingest.Gateway. It tells the playlist group of a segment that this gateway does not take now, so that its gap is on time if no other does.
func (p *Pipeline) ReportGap(_ context.Context, in *ingest.Segment) {
	p.addGapReport(in, gapreports.Of(in))
}

func (p *Pipeline) addGapReport(from *ingest.Segment, report gapreports.Report) {
	if p.Peers.GapReports.IsNews(report) && p.genuine(from, from.Stream.Snapshot()) {
		p.Peers.GapReports.Add(report)
	}
}

// ReportOverdue implements ingest.Gateway. It passes on a sender's word that some of its earlier positions are over 6 s old. For an upload
// that must wait until the group has its own position. Otherwise the next owner would count the same missing files again.
func (p *Pipeline) ReportOverdue(in *ingest.Segment) {
	if in.Overdue > 0 {
		p.addGapReport(in, gapreports.Before(&in.Header, in.Overdue))
	}
}

// OweGap implements ingest.Gateway.
func (p *Pipeline) OweGap(channel string, due time.Time) (told func()) {
	return p.Playlists.Owe(channel, due)
}

// reportRefused keeps a refusal from hiding a position. One that was refused for room or funds may be used again, so only
// its sender knows if it is a gap. A pushed segment's word on that has been passed on already.
func (p *Pipeline) reportRefused(ctx context.Context, in *ingest.Segment, refusal error) {
	switch {
	case errors.Is(refusal, ingest.ErrUnavailable):
		p.ReportGap(ctx, in)
	case !in.Pinned, in.Encoder.Protocol == ingest.ProtocolHTTP:
	case errors.Is(refusal, ingest.ErrOverloaded), errors.Is(refusal, ingest.ErrNoFunds):
		p.ReportOverdue(in)
	}
}
