package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestAChangeThatComesAfterItsRepeatIsRefused(t *testing.T) {
	w := newWorld(t, shortRules())
	for _, engine := range []string{"a", "b", "c"} {
		w.must(admin, &pb.ApproveEngineRequest{RequestId: w.id(), Id: engine})
	}
	op := as("op")
	for _, c := range []struct {
		caller *moneyv1.Caller
		change func() proto.Message
	}{
		{admin, func() proto.Message { return &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key(w.id())} }},
		{admin, func() proto.Message {
			return &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", StreamKeyHash: key(w.id())}
		}},
		{admin, func() proto.Message { return &pb.SetRateCapRequest{RequestId: w.id(), Account: "acme", RateCap: 7} }},
		{admin, func() proto.Message {
			return &pb.UpdateAccountRequest{RequestId: w.id(), Account: "acme", Suspended: new(false)}
		}},
		{admin, func() proto.Message { return &pb.RetireEngineRequest{RequestId: w.id(), Id: "a"} }},
		{admin, func() proto.Message { return &pb.ApproveEngineRequest{RequestId: w.id(), Id: "a"} }},
		{admin, func() proto.Message {
			return &pb.ReviewRefundsRequest{RequestId: w.id(), Account: "acme", Trusted: new(true)}
		}},
		{admin, func() proto.Message {
			return &pb.UpdateFundRequest{RequestId: w.id(), Limits: &pb.FundLimits{Allowance: new(uint64(5))}}
		}},
		{op, func() proto.Message { return &pb.RetireWorkerRequest{RequestId: w.id(), Worker: key("w0")} }},
		{op, func() proto.Message { return w.join("op", "w0", 0) }},
	} {
		caller, late := proto.CloneOf(c.caller), c.change()
		caller.Seen = new(uint64(0))
		var unseen *money.Unseen
		if err := w.m.Permit(command(caller, late)); err != nil {
			require.ErrorAs(t, err, &unseen)
			caller.Seen = &unseen.Version
		}
		w.must(caller, c.change())
		require.ErrorAs(t, w.do(caller, late).Err, &unseen, "%T", late)
	}
}
