package console

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/proof"
)

func reading(run byte, seconds float64, listed, gaps uint64) *status.Summary {
	report := &vitals.Report{Incarnation: proof.Key{run}, Total: vitals.Traffic{Seconds: seconds, Listed: listed, Gaps: gaps}}
	return &status.Summary{Gateways: []status.Gateway{{Name: "g", Report: report}}}
}

func TestHistoryCountsEachSegmentOnceThroughSilenceAndARestart(t *testing.T) {
	began := time.Now()
	h := newHistory(began)
	for i, s := range []*status.Summary{
		reading(1, 1000, 5000, 70),
		reading(1, 1004, 5040, 70),
		{Gateways: []status.Gateway{{Name: "g"}}},
		reading(1, 1012, 5118, 72),
		reading(2, 2, 20, 0),
	} {
		h.add(began.Add(time.Duration(i)*period), s, i != 3)
	}
	points, _ := h.chart(began.Add(4*period), 5*time.Minute)
	require.Equal(t, []point{
		{12, &vitals.Figures{PerSecond: 10, Listed: 40}, new(0)},
		{8, nil, new(0)},
		{4, &vitals.Figures{PerSecond: 10, Listed: 78, Gaps: 2}, nil},
		{0, &vitals.Figures{PerSecond: 10, Listed: 20}, new(0)},
	}, points)
}

func TestHistoryIsBoundedAndAnHourKeepsOneGap(t *testing.T) {
	now := time.Now()
	h := newHistory(now)
	for i := range uint64(3000) {
		h.add(now, reading(1, float64(4*i), 40*i, i/2500), true)
		now = now.Add(period)
	}
	require.Len(t, h.samples, 900)
	points, step := h.chart(now, time.Hour)
	require.Len(t, points, chartPoints)
	require.Equal(t, 48*time.Second, step)
	gaps := uint64(0)
	for _, p := range points {
		gaps += p.Gaps
		require.InDelta(t, 10, p.PerSecond, 0.1)
	}
	require.EqualValues(t, 1, gaps)
}
