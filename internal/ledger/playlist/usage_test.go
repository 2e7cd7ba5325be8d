package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestEachListedPositionIsCountedOnce(t *testing.T) {
	l := newLeader()
	l.apply(newStart("news", "nonce"))
	decide := func(hour uint32, listing playview.Listing) {
		cmd := l.openOf("news", 1, l.machine.channels["news"].shown.next(), "source", 1, 400)
		cmd = decideOf(cmd, listing, l.machine.Now()+30_000)
		cmd.GetDecide().Price = 500
		other := proto.CloneOf(cmd)
		other.Clock, other.GetDecide().Checked = 2, true
		l.commit(&pb.Batch{Hour: hour, Commands: []*pb.Command{cmd, cmd, other}})
		l.restart(t)
		l.elect(0, 0)
		l.commit(&pb.Batch{Hour: hour + 1, Commands: []*pb.Command{cmd}})
	}
	hours := func() []Usage {
		_, history := l.machine.Describe("news")
		return history.ByHour()
	}
	for _, hour := range []uint32{7, 8, 7} { // The next leader's clock is behind.
		decide(hour, listingBy("gateway-1"))
	}
	decide(9, playview.Listing{})
	require.Equal(t, []Usage{{7, 4000, 1000}, {8, 2000, 500}}, hours())

	for hour := range uint32(KeptHours + 1) {
		decide(100+hour, listingBy("gateway-1"))
	}
	require.Len(t, hours(), 1+KeptHours+1)
	require.Equal(t, Usage{0, 6000, 1500}, hours()[0])
}

func TestShownPartsCountOnceWhetherOrNotTheirSegmentIsListed(t *testing.T) {
	for end, want := range map[string]Usage{"listed": {7, 2000, 600}, "overdue": {7, 1000, 300}, "aborted": {7, 1000, 300}} {
		l := newLeader()
		l.apply(newStart("news", "nonce"), l.aboutHeader("lease", 1))
		for index := range 3 {
			cmd, part := l.aboutHeader("lease", 1), playview.Part{Index: index, Renditions: []playview.PartRendition{{Name: "240p"}}}
			add := &pb.AddPart{Segment: SegmentOf(cmd), Part: part.Proto(), Input: &pb.PartInput{Engines: []string{"engine"}}, Price: 100 * uint64(index+1)}
			cmd.Op = &pb.Command_AddPart{AddPart: add}
			l.commit(&pb.Batch{Hour: 7, Commands: []*pb.Command{cmd, cmd}})
		}
		switch l.restart(t); end {
		case "listed":
			cmd := decideOf(l.openOf("news", 1, 0, "source", 1, 0), listingBy("gateway-1"), l.machine.Now()+30_000)
			cmd.GetDecide().Price, cmd.GetDecide().PartsSeen = 600, 3
			l.commit(&pb.Batch{Hour: 7, Commands: []*pb.Command{cmd}})
		case "aborted":
			l.apply(l.aboutHeader("abort", 1))
		}
		l.wait(20_000)
		_, history := l.machine.Describe("news")
		require.Equal(t, []Usage{want}, history.ByHour(), end)
	}
}
