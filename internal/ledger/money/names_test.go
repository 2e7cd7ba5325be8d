package money_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestDeletingAChannelMakesRoomForAnother(t *testing.T) {
	const symptom, most = "a deleted channel still counts", 100_000
	w := newWorld(t, shortRules())
	w.twin = nil
	named := func(i int) *pb.Channel {
		return &pb.Channel{Name: fmt.Sprint("event-", i), Account: "acme", StreamKeyHash: key("key")}
	}
	for i := range most {
		w.must(as("acme"), named(i))
	}
	w.refused(money.Full, as("acme"), named(most))
	w.must(as("acme"), &pb.UpdateChannelRequest{RequestId: w.id(), Name: named(0).Name, Delete: true})
	require.NoError(t, w.do(as("acme"), named(most)).Err, symptom)
	again := named(0)
	again.StreamKeyHash = key("another")
	w.refused(money.Full, as("acme"), again)
}
