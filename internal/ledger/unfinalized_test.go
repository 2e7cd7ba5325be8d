package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

func TestAReviewThatAnotherAdminRepeatsBeforeTheUpgradeIsFinalChangesNothing(t *testing.T) {
	t.Parallel()
	n := released(t, "f416694f")
	n.start(n.members...)
	must(n.admin.CreateAccount(n.ctx, &pb.CreateAccountRequest{Name: "club", Owner: bytesOf(n.incarnation.Key())}))
	trust := func(admin party, id string, trusted bool) bool {
		return must(admin.ReviewRefunds(n.ctx, &pb.ReviewRefundsRequest{RequestId: id, Account: "club", Trusted: &trusted})).Trusted
	}
	require.True(t, trust(n.admin, "case-7", true))
	require.False(t, trust(n.admin, "case-8", false))
	require.False(t, trust(n.party(proof.RoleAdmin), "case-7", true))
	n.stopAll()
	n.start(n.members...)
	require.False(t, trust(n.party(proof.RoleAdmin), "case-7", true), "at a new leader")
	require.True(t, trust(n.party(proof.RoleAdmin), "case-9", true))
}
