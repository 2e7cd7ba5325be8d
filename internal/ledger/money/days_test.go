package money_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestAnOperatorsMoneyIsDated(t *testing.T) {
	w := newWorld(t, shortRules())
	on := func(day int64) { w.unixMs = day*(24*time.Hour).Milliseconds() + 1 }
	read := func() *pb.GetOperatorResponse {
		require.NoError(t, w.m.Restore(w.m.Snapshot()))
		reply, err := w.m.Operator(as("op"), "op")
		require.NoError(t, err)
		return reply
	}
	late := func(tickets, value uint64) []*pb.Tally_Void {
		return []*pb.Tally_Void{{Cause: pb.Tally_CAUSE_LATE, Tickets: tickets, Value: value}}
	}
	report := func(sequence uint64, worker string) {
		tally := &pb.ReportRequest_WorkerTally{Worker: key(worker), Tally: &pb.Tally{Tickets: 3, Value: 300, Voids: late(1, 100)}}
		w.must(gateway("g0"), &pb.ReportRequest{Run: key("g0"), Sequence: sequence, Tallies: []*pb.ReportRequest_WorkerTally{tally}})
	}
	on(10)
	report(2, "w0")
	report(2, "w0") // A retry.
	report(3, "w1")
	w.pay("acme", "w0", 500)
	w.must(as("op"), &pb.WithdrawEarningsRequest{RequestId: w.id(), Operator: "op", Amount: 7})
	require.Equal(t, []uint64{w.round() + w.rules.UnlockRounds, 7}, []uint64{read().Unlocking[0].Round, read().Unlocking[0].Amount})

	on(11)
	book := w.buy("g0", w.order("acme", 40, 40))
	conviction := w.convict("w0")
	w.advance(w.rules.UnlockRounds)
	w.do(nil, claim(book, "w0", 0, book.Prize))
	on(12)
	w.must(admin, &pb.OverturnRequest{Id: conviction.Id})
	w.convict("w1")
	w.forfeit()
	require.Equal(t, prototext.Format(&pb.GetOperatorResponse{Days: []*pb.Day{
		{Day: 10, Tally: &pb.Tally{Tickets: 6, Value: 600, Voids: late(2, 200)}, Wins: 1, Won: 500, Requested: 7},
		{Day: 11, Held: 40, Withdrawn: 7},
		{Day: 12, Released: 40, Wins: 1, Won: 40, Forfeited: bond},
	}}), prototext.Format(&pb.GetOperatorResponse{Days: read().Days}))

	for day := range int64(200) {
		on(13 + day)
		w.must(admin, &pb.FundOperatorRequest{RequestId: w.id(), Operator: "op", Amount: 1})
	}
	require.Len(t, read().Days, 92)
}
