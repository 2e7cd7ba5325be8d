package ingest_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/proof"
)

// A gateway that is unavailable for a segment has its position made a gap 6 s later, whatever it is told next.
func TestNoSegmentTakesAPositionThatAnOutageHasMadeAGap(t *testing.T) {
	for name, first := range map[string]error{"here": ingest.ErrUnavailable, "at another gateway": ingest.AfterGapReport(ingest.ErrNoFunds)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const gapReported proof.Position = 2
				began, tried := time.Now(), false
				p := &pipeline{submit: func(s submitted) error {
					if s.Source.Position == gapReported && !tried {
						tried = true
						return first
					} else if tried && time.Since(began) < 20*time.Second {
						return ingest.ErrNoFunds
					}
					return nil
				}}
				require.ErrorIs(t, play(t, p, 12, 2*time.Second), ingest.ErrNoFunds)
				require.Equal(t, gapReported+1, p.listed()[gapReported].Source.Position)
				require.True(t, p.listed()[gapReported].Source.Discontinuity)
			})
		})
	}
}

func TestASegmentMovesOnFromAReusedPositionThatHasBecomeAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reused proof.Position = 2
		began := time.Now()
		p := &pipeline{submit: func(s submitted) error {
			switch {
			case s.Source.Position != reused:
				return nil
			case time.Since(began) < 15*time.Second:
				return ingest.ErrNoFunds
			}
			return playview.ErrConflict
		}}
		require.ErrorIs(t, play(t, p, 12, 2*time.Second), ingest.ErrNoFunds)
		moved := p.listed()[reused].Source
		require.Equal(t, reused+1, moved.Position)
		require.True(t, moved.Discontinuity)
		require.Len(t, p.listed(), 8, "all but the four that ended at 8, 10, 12 and 14 s")
	})
}

func TestASegmentMovesOnThoughItLearnsOfTheGapLongAfterItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reused proof.Position = 2
		began := time.Now()
		p := &pipeline{header: func(s ingest.Segment) error {
			if s.Header.Position != reused {
				s.Opened()
				return nil
			} else if time.Since(began) < 9900*time.Millisecond {
				return ingest.ErrNoFunds
			}
			time.Sleep(1500 * time.Millisecond)
			return playview.ErrConflict
		}}
		require.ErrorIs(t, publisher.ServePipe(t.Context(), ingest.NewServer(p), key, captured(piece(0, 16_000), nil)), ingest.ErrNoFunds)
		require.Len(t, p.listed(), 6, "all but the two that ended at 6 and 8 s")
	})
}
