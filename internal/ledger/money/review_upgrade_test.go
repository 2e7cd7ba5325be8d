package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestAReviewThatAnotherAdminRepeatsAfterTheUpgradeMovesNothing(t *testing.T) {
	w := newWorld(t, fundRules())
	w.fill(funds)
	w.mark(pb.Book_CHARGE_FLAGGED, w.win("acme", 1000))
	w.awaitRefunds()
	old := &moneyv1.Snapshot{}
	require.NoError(t, proto.Unmarshal(w.m.Snapshot(), old))
	old.Version = 6
	snapshot, err := proto.Marshal(old)
	require.NoError(t, err)
	require.NoError(t, w.m.Restore(snapshot))

	review := &pb.ReviewRefundsRequest{RequestId: "case-7", Account: "acme", Approve: 300, Deny: 100}
	require.NoError(t, w.m.Apply(money.Encode(command(admin, review))).(money.Result).Err)
	require.NoError(t, proto.Unmarshal(w.m.Snapshot(), old))
	require.EqualValues(t, 6, old.Version)
	w.must(&moneyv1.Caller{Key: key("colleague"), Admin: true}, review)
	w.requireRefunds(300, 600, 600)
}
