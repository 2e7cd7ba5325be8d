package gapreports

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// A group is down until back.
type group struct {
	back  time.Time
	mu    sync.Mutex
	heard []proof.Position
	owed  map[*time.Time]bool
}

func (g *group) Owe(_ string, due time.Time) func() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.owed == nil {
		g.owed = map[*time.Time]bool{}
	}
	g.owed[&due] = true
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.owed, &due)
	}
}

// mark returns the earliest time that is owed, or zero.
func (g *group) mark() (least time.Time) {
	synctest.Wait()
	g.mu.Lock()
	defer g.mu.Unlock()
	for due := range g.owed {
		if least.IsZero() || due.Before(least) {
			least = *due
		}
	}
	return least
}

func (g *group) ReportGap(_ context.Context, h *proof.Header, _ *playlist.UploadPart, _ time.Time) error {
	if !g.Hears("") {
		return playlink.ErrUnavailable
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.heard = append(g.heard, h.Position)
	return nil
}

func (g *group) Hears(string) bool { return !time.Now().Before(g.back) }

func (g *group) AwaitReturn(string) bool {
	time.Sleep(time.Until(g.back))
	return true
}

func (g *group) after(d time.Duration) []proof.Position {
	time.Sleep(d)
	synctest.Wait()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.heard
}

func (g *group) owes() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.owed)
}

func (t *Table) waiting() (reports []*Report) {
	t.PassOn(maxPerChannel, func(*Report) bool { return true }, func(found []*Report) bool { reports = found; return false })
	return reports
}

func segmentAt(p proof.Position, age time.Duration) *ingest.Segment {
	return &ingest.Segment{
		Header: proof.Header{Channel: "c", Broadcast: 1, Position: p, NominalMs: 2000},
		Stream: segment.Whole([]byte("media"), segment.Trailer{Ingested: time.Now().Add(-age)}),
	}
}

func TestAfterAnOutageTheGroupHearsOnceOfEachYoungPositionAndOfTheNewestOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &group{back: time.Now().Add(time.Second)}
		table := NewTable(g)
		for _, p := range []proof.Position{1, 4, 5, 2, 5, 3, 0} { // An older one must not cancel a newer.
			table.Add(Of(segmentAt(p, time.Duration(5-p)*deadlines.SegmentLength)))
		}
		require.Len(t, table.waiting(), 4)
		require.Equal(t, []proof.Position{2, 3, 4, 5}, g.after(time.Second))

		table.Add(Of(segmentAt(5, time.Second)))
		require.Len(t, g.after(2*deadlines.Gap), 4)
		require.Empty(t, table.channels)
	})
}

func TestASegmentThatWaitsForItsPositionIsNotedBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, in := new(group), segmentAt(7, 0)
		table := NewTable(g)
		stop := table.Watch(func() *ingest.Segment { return in }, func(_ context.Context, in *ingest.Segment) { table.Add(Of(in)) })
		defer stop()
		require.Empty(t, g.after(4*time.Second))
		require.Equal(t, []proof.Position{7}, g.after(1500*time.Millisecond))
	})
}

func TestReadsWaitFromAChannelsFirstLostPositionUntilItsGroupHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, firstDue := &group{back: time.Now().Add(time.Minute)}, time.Now().Add(deadlines.Gap)
		table := NewTable(g)
		for p := range proof.Position(20) {
			table.Add(Of(segmentAt(p, 0)))
			time.Sleep(deadlines.SegmentLength)
			require.Equal(t, firstDue, g.mark())
		}
		require.Equal(t, len(table.waiting()), g.owes())
		g.after(time.Minute)
		require.Zero(t, g.mark())
	})
}

func TestReadsWaitForAWatchedSegmentUntilItHasItsPositionOrIsReported(t *testing.T) {
	for _, waits := range []time.Duration{0, time.Second, heldUpAt + lookEvery} {
		synctest.Test(t, func(t *testing.T) {
			g, in, due := new(group), segmentAt(7, 0), time.Now().Add(deadlines.Gap)
			table := NewTable(g)
			stop := table.Watch(func() *ingest.Segment { return in }, func(_ context.Context, in *ingest.Segment) { table.Add(Of(in)) })
			defer stop()
			if time.Sleep(waits); waits < heldUpAt {
				require.Equal(t, due, g.mark())
				stop()
			}
			require.Zero(t, g.mark())
		})
	}
}

func TestALostSegmentCostsItsGroupOneReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, whole := new(group), segmentAt(7, -deadlines.SegmentLength)
		table, arriving := NewTable(g), &ingest.Segment{Header: whole.Header, Stream: segment.New(2000, 0), Began: time.Now()}
		table.Add(Of(arriving))
		time.Sleep(deadlines.SegmentLength)
		table.Add(Of(whole))
		time.Sleep(deadlines.Gap + deadlines.SegmentLength)
		table.Add(Before(&whole.Header, 8))
		require.Equal(t, []proof.Position{7}, g.after(0))

		table.Add(Before(&whole.Header, 9))
		require.Equal(t, []proof.Position{7, 8}, g.after(0))
	})
}

func TestOnlyAReportThatChangesSomethingIsNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole := segmentAt(7, deadlines.Gap)
		table, unread := NewTable(new(group)), Of(whole)
		unread.hasMedia = false
		for _, report := range []Report{unread, Of(whole), Before(&whole.Header, 9)} {
			require.True(t, table.IsNews(report))
			table.Add(report)
			require.False(t, table.IsNews(report))
		}
	})
}

func TestAReportIsPassedOnOnceAndStillSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &group{back: time.Now().Add(time.Second)}
		table, peer, tries := NewTable(g), NewTable(g), 0
		table.Add(Of(segmentAt(7, 0)))
		for range 5 {
			for _, from := range []*Table{table, peer} {
				from.PassOn(10, func(*Report) bool { return true }, func(reports []*Report) bool {
					if tries++; tries > 1 {
						peer.Add(Passed(&reports[0].Header, nil, reports[0].End))
					}
					return tries > 1
				})
			}
		}
		require.Equal(t, 2, tries, "the first fails, and the second is the last")
		require.Equal(t, []proof.Position{7, 7}, g.after(time.Second))
	})
}
