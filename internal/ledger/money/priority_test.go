package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestOnlyTheAdminPutsAChannelAheadOfOthers(t *testing.T) {
	w := newWorld(t, shortRules())
	priority := func(p int32) *pb.ChannelSettings { return &pb.ChannelSettings{Priority: &p} }
	w.refused(money.Denied, as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("k"), Settings: priority(1)})
	w.must(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("k"), Settings: priority(-5)})
	w.must(as("acme"), w.settingsUpdate(priority(0)))
	w.refused(money.Denied, as("acme"), w.settingsUpdate(priority(1)))

	w.must(admin, w.settingsUpdate(priority(10)))
	require.EqualValues(t, 10, w.must(as("acme"), w.settingsUpdate(nil)).(*pb.Channel).Settings.GetPriority())
	w.must(as("acme"), w.settingsUpdate(priority(5)))
	w.refused(money.Denied, as("acme"), w.settingsUpdate(priority(6)))
}
