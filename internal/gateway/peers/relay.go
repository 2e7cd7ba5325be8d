package peers

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file reports positions through another gateway while this one cannot reach their playlist group. An encoder that is
// sent away starts a new broadcast after the last position that the group knows, and no gap can be put before that later.

// relay gives a gateway the gap reports for the groups that it reaches and this one does not.
func (w *Watch) relay(ctx context.Context, client *vitals.Client, address string, own, peer *vitals.Readiness) {
	wanted := func(n *gapreports.Report) bool {
		group := w.Playlists.Group(n.Header.Channel)
		return !own.Reaches(group) && peer.Reaches(group) && time.Since(n.End) < playview.Silence
	}
	w.GapReports.PassOn(vitals.MaxGapReports, wanted, func(reports []*gapreports.Report) bool {
		passed := make([]vitals.GapReport, len(reports))
		for i, n := range reports {
			passed[i] = vitals.GapReport{Header: canon.Marshal(&n.Header), Upload: n.Upload, AgeMs: time.Since(n.End).Milliseconds()}
		}
		return client.PassGapReports(ctx, address, passed)
	})
}

// PassGapReports takes another gateway's gap reports. It does not wait for their groups: while the ledger is slow,
// that gateway would give up, and pass them to one peer after another.
func (w *Watch) PassGapReports(passed []vitals.GapReport) {
	for _, report := range passed {
		var header proof.Header
		if canon.Unmarshal(report.Header, &header) == nil {
			w.GapReports.Add(gapreports.Passed(&header, report.Upload, time.Now().Add(-time.Duration(report.AgeMs)*time.Millisecond)))
		}
	}
}
