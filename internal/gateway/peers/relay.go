package peers

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file reports positions through another gateway while this one cannot reach their playlist group. An encoder that is
// sent away starts a new broadcast after the last position that the group knows, and no gap can be put before that later.

// relay gives a gateway the gap reports for the groups that it reaches and this one does not.
func (w *Watch) relay(ctx context.Context, client *vitals.Client, address string, own, peer *vitals.Readiness) {
	unacknowledged := w.GapReports.Unacknowledged(vitals.MaxGapReports, func(n *gapreports.Report) bool {
		group := w.Playlists.Group(n.Header.Channel)
		return !own.Reaches(group) && peer.Reaches(group) && time.Since(n.End) < playview.Silence
	})
	passed := make([]vitals.GapReport, len(unacknowledged))
	for i, n := range unacknowledged {
		passed[i] = vitals.GapReport{Header: canon.Marshal(&n.Header), Upload: n.Upload, AgeMs: time.Since(n.End).Milliseconds()}
	}
	if len(passed) > 0 && client.PassGapReports(ctx, address, passed) {
		for _, n := range unacknowledged {
			w.GapReports.Acknowledge(n)
		}
	}
}

// PassGapReports tells the playlist groups of another gateway's positions, and reports whether they have all answered.
func (w *Watch) PassGapReports(ctx context.Context, passed []vitals.GapReport) bool {
	var passing sync.WaitGroup
	var failed atomic.Bool
	for _, report := range passed {
		var header proof.Header
		if canon.Unmarshal(report.Header, &header) != nil {
			continue
		}
		end := time.Now().Add(-time.Duration(report.AgeMs) * time.Millisecond)
		passing.Go(func() {
			if err := w.Playlists.ReportGap(ctx, &header, report.Upload, end); errors.Is(err, playlink.ErrUnavailable) {
				failed.Store(true)
			}
		})
	}
	passing.Wait()
	return !failed.Load()
}
