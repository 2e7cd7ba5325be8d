package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func fundingOf(id string) *pb.FundAccountRequest {
	return &pb.FundAccountRequest{RequestId: id, Account: "acme", Deposit: 1000}
}

// A list of invoices that was saved on Windows gives such ids, and each would fund its invoice again.
func TestANewIDThatOnlyLooksLikeAnotherIsRefused(t *testing.T) {
	const id = "facture é 17"
	w := newWorld(t, shortRules())
	require.NoError(t, w.m.Permit(command(admin, fundingOf(id))))
	for _, alike := range []string{id + "\r", "\ufeff" + id, id + " ", "facture é\u00a017"} {
		var refusal *money.Refusal
		require.ErrorAs(t, w.m.Permit(command(admin, fundingOf(alike))), &refusal, "%q", alike)
		require.Equal(t, money.Invalid, refusal.Reason)
		require.Contains(t, refusal.Text, "does not show")
	}
}

func TestATransferThatWasMadeUnderSuchAnIDCanBeRepeated(t *testing.T) {
	w, old := newWorld(t, shortRules()), fundingOf("invoice-1\r")
	w.must(admin, old)
	funded := w.account("acme").Funded
	require.NoError(t, w.m.Permit(command(admin, old)))
	w.must(admin, old)
	require.Equal(t, funded, w.account("acme").Funded)
}
