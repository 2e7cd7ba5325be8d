package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/version"
)

func (s *saga) goBackToVersion6() { s.goBackTo(6) }

// goBackTo goes on as a ledger whose upgrade is not final.
func (s *saga) goBackTo(active uint32) {
	old, m := &moneyv1.Snapshot{}, money.New()
	require.NoError(s, proto.Unmarshal(s.m.Snapshot(), old))
	old.Version, s.version = active, active
	snapshot, err := proto.Marshal(old)
	require.NoError(s, err)
	require.NoError(s, m.Restore(snapshot))
	s.newDisks()
	s.run(m)
}

func TestChangesFromAfterAnUpgradeAreCarriedOverByItsRules(t *testing.T) {
	for _, finalizeIsInTheHole := range []bool{false, true} {
		inSaga(t, func(s *saga) {
			s.goBackToVersion6()
			s.advance(1)
			finalize := func() {
				s.version = 7
				s.must(admin, &pb.RaiseVersionRequest{Version: 7})
			}
			var before string
			if finalizeIsInTheHole {
				before = s.hole(finalize)
			} else {
				before = s.lose()
				finalize()
			}
			s.must(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "acme", Limits: &pb.ChannelSettings{MaxKbps: new(uint32(1000))}})
			s.restore(before)
			require.EqualValues(t, 1000, s.account("acme").OwnLimits.GetMaxKbps())
			require.EqualValues(t, version.Oldest, s.m.ActiveVersion())
		})
	}
}

func TestAnAbandonedBranchFinalizesOnlyForWhatIsCarriedOverAndThatIsSaid(t *testing.T) {
	for _, carries := range []bool{false, true} {
		inSaga(t, func(s *saga) {
			s.goBackTo(version.Oldest)
			s.advance(1)
			s.loseBranch(func() {
				s.version = version.Newest
				s.must(admin, &pb.RaiseVersionRequest{Version: version.Newest})
				s.must(admin, &pb.FundAccountRequest{RequestId: s.id(), Account: "acme", Deposit: 1})
				if carries {
					s.withdraw("payout", 1, 0)
				}
				s.version = version.Oldest
			})
			out := s.restore(s.hash())
			want := map[bool][]uint32{false: {0, version.Oldest}, true: {version.Newest, version.Newest}}[carries]
			require.Equal(t, want, []uint32{out.FinalizedTo, s.m.ActiveVersion()})
		})
	}
}
