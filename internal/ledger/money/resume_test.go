package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestResumingShowsTheBackupsDateSellsBooksAndFreesNoMoney(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.withdraw("waiting", 1000, 0)
		s.unixMs += 5000
		s.advance(1)
		lost := s.unixMs
		out, err := s.replay("")
		require.NoError(t, err)
		require.True(t, out.Whole)
		for range 2 {
			s.unixMs += 86_400_000
			s.load(out.Backup)
			s.advance(3)
			s.refused(money.Early, gateway("g0"), &pb.BuyBooksRequest{Run: key("g0"), Orders: []*pb.BuyBooksRequest_Order{s.order("acme", 1, 1)}})
			require.Equal(t, []any{true, lost}, []any{s.inspect().Paused, s.inspect().BackupUnixMs})

			for range 2 { // It is safe to repeat.
				reply := s.must(admin, &pb.ResumeRequest{}).(*pb.ResumeResponse)
				require.Equal(t, []any{true, lost}, []any{reply.WithdrawalsHeld, reply.BackupUnixMs})
			}
			s.pay("acme", "w0", 7)
			s.refused(money.Unmet, as("acme"), &pb.WithdrawFundsRequest{RequestId: "new", Account: "acme", Deposit: 1})
			s.advance(2 * s.rules.UnlockRounds)
			require.Zero(t, s.account("acme").Withdrawn)
		}
		s.release()
		s.advance(1)
		require.EqualValues(t, 1000, s.account("acme").Withdrawn)
	})
}
