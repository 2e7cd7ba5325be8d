package money_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func (w *world) handOver(account, owner, reason string) *pb.UpdateAccountRequest {
	return &pb.UpdateAccountRequest{RequestId: w.id(), Account: account, NewOwner: key(owner), Reason: reason}
}

func TestOnlyAnAccountsNewOwnerCanWithdraw(t *testing.T) {
	w := newWorld(t, shortRules())
	w.unixMs = 1_800_000_000_000
	paidOut := &pb.WithdrawFundsRequest{RequestId: "payout-1", Account: "acme", Deposit: 5}
	w.must(as("acme"), paidOut)
	first := w.handOver("acme", "heir", "the key was lost")
	w.must(admin, first)

	w.refused(money.Denied, as("acme"), &pb.WithdrawFundsRequest{RequestId: w.id(), Account: "acme", Deposit: 1})
	w.must(as("heir"), paidOut)
	w.must(as("heir"), &pb.WithdrawFundsRequest{RequestId: w.id(), Account: "acme", Deposit: 1})
	a := w.account("acme")
	require.EqualValues(t, 6, a.Unlocking, "a withdrawal that the last owner made is not made again")
	require.Len(t, a.FormerOwners, 1)
	was := a.FormerOwners[0]
	require.Equal(t, []any{key("acme"), admin.Key, w.unixMs, "the key was lost"}, []any{was.Key, was.ReplacedBy, was.ReplacedUnixMs, was.Reason})

	w.must(admin, w.handOver("acme", "buyer", "sold"))
	w.must(admin, first)
	require.Equal(t, key("buyer"), w.account("acme").Owner, "a late repeat undoes nothing")
	require.Equal(t, key("acme"), money.FirstOwner(w.account("acme")))
}

func TestAChangeOfOwnerIsRefusedUnlessItCanGoOnTheRecord(t *testing.T) {
	w := newWorld(t, shortRules())
	for _, reason := range []string{"", " ", "two\nlines", strings.Repeat("x", 201)} {
		w.refused(money.Invalid, admin, w.handOver("acme", "heir", reason))
	}
	short, mixed := w.handOver("acme", "heir", "lost"), w.handOver("acme", "heir", "lost")
	short.NewOwner, mixed.Suspended = short.NewOwner[:5], new(false)
	w.refused(money.Invalid, admin, short)
	w.refused(money.Invalid, admin, mixed)
	w.refused(money.Unknown, admin, w.handOver("nobody", "heir", "lost"))
	for i := range 64 {
		w.must(admin, w.handOver("acme", strconv.Itoa(i), "again"))
	}
	w.refused(money.Full, admin, w.handOver("acme", "heir", "again"))
}
