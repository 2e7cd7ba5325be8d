package payments

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
)

func TestReserveNeverPaysForAFirstJob(t *testing.T) {
	s := newShop(0)
	s.reserve = 1e6
	s.Expect("a", need)
	s.sell()
	require.Nil(t, s.Issue("a", false, need.One, proof.Key{}, proof.Hash{}))
	require.NotNil(t, s.Issue("a", true, need.One, proof.Key{}, proof.Hash{}))
}

func TestFirstJobUsesTheDepositsBookForRerunsWhenItsOwnIsFull(t *testing.T) {
	s := newShop(2 * maxLanes * need.One)
	s.Expect("a", need)
	s.sell()
	require.Zero(t, s.accounts["a"].first.left())
	require.NotNil(t, s.Issue("a", false, need.One, proof.Key{}, proof.Hash{}))
}

// Three channels run one account dry, and each segment turns out more expensive than its header said.
func TestSegmentThatIsAdmittedCanPayForItsEnd(t *testing.T) {
	for funds := ticket.Amount(5000); funds < 9000; funds += 137 {
		synctest.Test(t, func(t *testing.T) {
			s, arriving := newShop(funds), need
			s.largestPrize, s.reserve, arriving.Spare = need.All, 1e6, need.All
			ctx, stop := context.WithCancel(t.Context())
			defer time.Sleep(time.Second) // Its errands end at their next turn.
			defer stop()
			go s.Run(ctx)
			for dry := false; !dry; {
				var holds []*Hold
				for range 3 {
					hold, err := s.Admit(t.Context(), "a", arriving)
					if dry = err != nil; dry {
						require.ErrorIs(t, err, ingest.ErrNoFunds)
						break
					}
					for _, price := range []ticket.Amount{200, 133, 100, 66} {
						require.NotNil(t, s.Issue("a", false, price, proof.Key{}, proof.Hash{}))
					}
					hold.Issued()
					holds = append(holds, hold)
				}
				for _, hold := range holds {
					require.NoError(t, hold.Extend(t.Context(), "a", 200), "with funds of %d", funds)
					for range 4 {
						require.NotNil(t, s.Issue("a", false, 50, proof.Key{}, proof.Hash{}))
					}
					hold.Release()
				}
			}
		})
	}
}

func TestSmallBookIsDrawnSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShop(1e9)
		s.largestPrize = need.All
		var wait ticket.Round
		for range 10 {
			s.Expect("a", need)
			s.sell()
			wait = s.Issue("a", false, need.All, proof.Key{}, proof.Hash{}).Book.Draw - s.round
			s.nextRound()
		}
		require.Less(t, time.Duration(uint64(wait)*uint64(s.rules.GetRoundMs()))*time.Millisecond, time.Minute)
	})
}

// See journal/bugs/payments/small-account-refused-after-a-move.md.
func TestAnAccountIsNotRefusedWhileAnotherGatewaysBooksHoldItsMoney(t *testing.T) {
	const symptom = "it was refused with money unspent"
	if knownbug.Fails(t, symptom) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s := newShop(10 * need.All)
		s.Expect("a", need)
		s.sell()
		next := New(s.ledger, proof.Key{1}, s.rules, rand.NewPCG(3, 4), func(string, bool) {})
		next.Advance(s.round, nil)
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Second) // Its errands end at their next turn.
		defer stop()
		go s.Run(ctx)
		go next.Run(ctx)
		_, err := next.Admit(ctx, "a", need)
		require.NotErrorIs(t, err, ingest.ErrNoFunds, symptom)
	})
}
