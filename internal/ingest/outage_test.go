package ingest_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func TestAfterAnOutageEveryPositionIsSubmittedOrDeclaredOverdue(t *testing.T) {
	for end := 19 * time.Second; end < 21*time.Second; end += 70 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			began, p := time.Now(), &pipeline{}
			var first, overdue proof.Position
			p.submit = func(s submitted) error {
				p.mu.Lock()
				defer p.mu.Unlock()
				switch age := time.Since(began); {
				case age > 5*time.Second && age < end:
					return ingest.ErrUnavailable
				case age >= end && age <= end+200*time.Millisecond:
					if overdue = max(overdue, s.Overdue); first == 0 || s.Source.Position < first {
						first = s.Source.Position
					}
				}
				return nil
			}
			require.ErrorIs(t, play(t, p, 20, 2*time.Second), ingest.ErrUnavailable)
			assert.GreaterOrEqual(t, overdue, first, "an outage that ends at %s", end)
			for _, s := range p.listed() {
				if s.Source.Position < overdue && s.Source.Position >= first {
					assert.GreaterOrEqual(t, end+200*time.Millisecond-s.Ingested.Sub(began), deadlines.Gap, "a young segment was given up")
				}
			}
			assert.Zero(t, p.listed()[len(p.listed())-1].Overdue, "it is not said for ever")
		})
	}
}

func TestAPositionThatIsUsedAgainIsNotOverdue(t *testing.T) {
	var u ingest.Unanswered
	at := func(broadcast uint64, p proof.Position) *proof.Source {
		return &proof.Source{Broadcast: broadcast, Position: p}
	}
	u.Sent(at(1, 4), time.Now().Add(-deadlines.Gap))
	require.EqualValues(t, 5, u.Overdue(at(1, 5)))
	require.Zero(t, u.Overdue(at(1, 4)))
	require.Zero(t, u.Overdue(at(2, 5)))
	u.Sent(at(1, 4), time.Now())
	require.Zero(t, u.Overdue(at(1, 5)))
}

func TestAnEncoderThatIsSentAwayIsNotKeptForAnotherTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tries := map[proof.Position]int{}
		p := &pipeline{}
		p.submit = func(s submitted) error {
			p.mu.Lock()
			defer p.mu.Unlock()
			tries[s.Source.Position]++
			return fmt.Errorf("%w; %w", ingest.ErrUnavailable, ingest.ErrSentAway)
		}
		require.ErrorIs(t, play(t, p, 50, 2*time.Second), ingest.ErrSentAway)
		assert.Equal(t, 1, tries[0])
		assert.Empty(t, p.ends, "the playlist stays open")
	})
}

func TestSegmentsThatMoveToANewBroadcastKeepTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pipeline{submit: func(s submitted) error {
			if s.Source.Broadcast > 1 || s.Source.Position < 2 {
				return nil
			}
			if s.Source.Position == 2 {
				time.Sleep(3 * time.Second) // The next is refused first.
			}
			return playview.ErrTooFarAhead
		}}
		require.NoError(t, play(t, p, 7, 2*time.Second))
		assert.Equal(t, 7, len(p.listed()))
		assert.True(t, slices.IsSortedFunc(p.listed(), func(a, b submitted) int { return a.Ingested.Compare(b.Ingested) }))
	})
}

func TestARestartSkipsNoSegmentThatWasInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		p := &pipeline{submit: func(s submitted) error {
			if s.Source.Broadcast > 1 {
				return nil
			}
			// The answers come after three segments have left, and the second's is the last.
			time.Sleep(time.Until(began.Add([]time.Duration{7000, 9000, 7100}[min(s.Source.Position, 2)] * time.Millisecond)))
			if s.Source.Position == 0 {
				return playview.ErrTooFarAhead
			}
			return playview.ErrFenced
		}}
		require.NoError(t, play(t, p, 6, 2*time.Second))
		assert.Equal(t, []int{0, 1, 2, 3, 4, 5}, (&uploads{pipeline: p, t: t}).order())
	})
}

func TestARestartSkipsNoEarlierSegmentWhoseRefusalComesLater(t *testing.T) {
	for _, delays := range [][]time.Duration{{7200, 7100, 7000}, {7100, 7200, 7000}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			p := &pipeline{submit: func(s submitted) error {
				if s.Source.Broadcast > 1 {
					return nil
				}
				time.Sleep(time.Until(began.Add(delays[min(s.Source.Position, 2)] * time.Millisecond)))
				return playview.ErrTooFarAhead
			}}
			require.NoError(t, play(t, p, 6, 2*time.Second))
			assert.Equal(t, []int{0, 1, 2, 3, 4, 5}, (&uploads{pipeline: p, t: t}).order())
		})
	}
}
