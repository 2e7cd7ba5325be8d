package gateway

import (
	"context"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/gateway/status"
	"github.com/tombola-live/tombola/internal/ledger/audience"
	"github.com/tombola-live/tombola/internal/ledger/history"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// reportAudience tells each of the money group's nodes what this gateway has counted, until ctx ends.
func (g *gateway) reportAudience(ctx context.Context) {
	hadViewers, run := false, g.Incarnation.Key()
	pace.RepeatCall(ctx, audience.ReportEvery, func() (took time.Duration, made bool) {
		report := &v1.ReportAudienceRequest{Run: run[:], Segments: g.viewCounts.Segments(time.Now())}
		if hadViewers || len(report.Segments) > 0 {
			took, made = history.CallEach(ctx, g.ledger, g.ledger.MoneyNodes(), func(ctx context.Context, _ string, node tombolav1connect.AudienceServiceClient) {
				_, _ = node.ReportAudience(ctx, report) // The next takes its place.
			})
		}
		hadViewers = len(report.Segments) > 0
		return took, made
	})
}

// reportFormats tells the history what new broadcasts' encoders send, until ctx ends.
func (g *gateway) reportFormats(ctx context.Context) {
	var sender history.Sender
	go sender.Run(ctx, g.ledger)
	var looked time.Time
	var filter status.FormatFilter
	pace.Repeat(ctx, audience.ReportEvery, func() {
		since := looked.Add(-time.Second) // A segment is noted a moment after its decision.
		looked = time.Now()
		for _, record := range filter.Due(g.Channels.Formats(since)) {
			sender.Add(record)
		}
	})
}
