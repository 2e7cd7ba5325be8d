package pushclient_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/proof"
)

// A fullGateway notes the overdue positions of the segments that it refuses unread.
type fullGateway struct {
	*gateway
	heard chan *ingest.Segment
}

func (g fullGateway) ReportOverdue(s *ingest.Segment) {
	if s.Overdue > 0 {
		g.heard <- s
	}
}

func TestARefusedPublisherReportsEachStrandedPositionOnceAndOnTime(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		g := fullGateway{f.gateways[0], make(chan *ingest.Segment, 100)}
		g.handler.Store(httppush.New(ingest.NewServer(g), g))
		g.set(referTo(""))
		s, began := f.sender("show.secret"), time.Now()
		var told []proof.Position
		// Positions 0 and 1 are refused, the second without a request, and stay used. Each later segment takes 2 again.
		for try := range 40 {
			src := &proof.Source{Position: proof.Position(min(try, 2)), DurationMs: 2000}
			s.Sign(src, nil)
			_, err := s.Send(f.t.Context(), src, nil, time.Now())
			require.ErrorIs(f.t, err, ingest.ErrOverloaded)
			for len(g.heard) > 0 {
				report := <-g.heard
				require.Equal(f.t, src.Signed, report.Stream.Snapshot().Trailer.Source.Signed)
				due := deadlines.Gap + time.Duration(report.Overdue-1)*ingest.RefusalPause
				require.WithinRange(f.t, time.Now(), began.Add(due), began.Add(due+ingest.RefusalPause))
				told = append(told, report.Overdue)
			}
			time.Sleep(ingest.RefusalPause)
		}
		require.Equal(f.t, []proof.Position{1, 2}, told)
	})
}

// A starvedGateway takes seconds to refuse a segment that reports an overdue position.
type starvedGateway struct {
	*gateway
	segments *atomic.Int64
}

func (g starvedGateway) ReportOverdue(s *ingest.Segment) {
	if g.segments.Add(1); s.Overdue > 0 {
		time.Sleep(3 * time.Second)
	}
}

func TestARefusalStandsWhileAStrandedPositionIsBeingReported(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		g := starvedGateway{f.gateways[0], new(atomic.Int64)}
		g.handler.Store(httppush.New(ingest.NewServer(g), g))
		g.set(referTo(""))
		s := f.sender("show.secret")
		var sending sync.WaitGroup
		// Position 0 is stranded, and each later segment takes 1.
		for try := range 20 {
			sending.Go(func() {
				src := &proof.Source{Position: proof.Position(min(try, 1)), DurationMs: 2000}
				s.Sign(src, nil)
				_, err := s.Send(f.t.Context(), src, nil, time.Now())
				assert.ErrorIs(f.t, err, ingest.ErrOverloaded)
			})
			time.Sleep(ingest.RefusalPause + time.Millisecond)
		}
		sending.Wait()
		require.EqualValues(f.t, 2, g.segments.Load(), "the first, and the one that reports it")
	})
}
