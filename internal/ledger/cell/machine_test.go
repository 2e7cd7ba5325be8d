package cell_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof"
)

const life = 1000

// playlists keeps all that it is given.
type playlists struct{ state []byte }

func (p *playlists) Apply(entry []byte) any { p.state = append(p.state, entry...); return nil }
func (p *playlists) Restore(s []byte) error { p.state = s; return nil }
func (p *playlists) Freeze() func(io.Writer) error {
	state := bytes.Clone(p.state)
	return func(w io.Writer) error { _, err := w.Write(state); return err }
}

type group struct {
	*cell.Machine
	t         *testing.T
	playlists *playlists
	log       raft.Machine
}

func newGroup(t *testing.T) *group {
	g := &group{Machine: cell.New(), t: t, playlists: new(playlists)}
	g.log = g.Share([]raft.Machine{g.playlists})[0]
	return g
}

func (g *group) try(cmd *cellv1.Command) cell.Result {
	return g.log.Apply(cell.Encode(cmd)).(cell.Result)
}

func (g *group) floor(f *cellv1.Floor) error {
	return g.try(&cellv1.Command{Change: &cellv1.Command_Floor{Floor: f}}).Err
}

func (g *group) order(id string, r *pb.UpdateChannelRequest, endsBefore uint32) *pb.CellOrder {
	r.RequestId = id
	result := g.try(&cellv1.Command{Change: &cellv1.Command_Order{Order: &pb.CellOrder{Request: r, EndsBefore: endsBefore}}})
	require.NoError(g.t, result.Err)
	return result.Reply.(*pb.CellOrder)
}

// withBanAndOrder returns a cell that the money group has yet to hear from.
func withBanAndOrder(t *testing.T) *group {
	g := newGroup(t)
	require.NoError(t, g.floor(&cellv1.Floor{LifeUnixMs: life, Version: 10, Revoked: []*pb.Holder{{Role: "admin", Name: "thief"}}}))
	ban := &cellv1.Ban{Conviction: &pb.Conviction{Id: []byte{1}, Worker: []byte{2}}, Verdict: &pb.ConvictRequest{Receipt: []byte{3}}}
	require.NoError(t, g.try(&cellv1.Command{Change: &cellv1.Command_Ban{Ban: ban}}).Err)
	g.order("first", &pb.UpdateChannelRequest{Name: "news", Suspended: new(true)}, 4)
	return g
}

func (g *group) settle(version uint64) {
	_, settle := g.Report()
	g.try(&cellv1.Command{Change: &cellv1.Command_Settle{Settle: settle(&pb.ReportCellResponse{LifeUnixMs: life, Version: version, Verdicts: 1, Orders: 1})}})
}

// held counts the bans and orders that a copy of this version is told of, and that are still to be reported.
func (g *group) held(version uint64) [2]int {
	news := g.News(g.Life(), version)
	report, _ := g.Report()
	return [2]int{len(news.Bans) + len(news.Orders), len(report.GetVerdicts()) + len(report.GetOrders())}
}

func (g *group) snapshot() []byte {
	var snapshot bytes.Buffer
	require.NoError(g.t, g.log.Freeze()(&snapshot))
	return snapshot.Bytes()
}

func TestALeaseNeedsTheLifeAndTheFloor(t *testing.T) {
	require.False(t, newGroup(t).News(0, 0).Leased)
	g := withBanAndOrder(t)
	require.NoError(t, g.floor(&cellv1.Floor{LifeUnixMs: life, Version: 5}))
	require.Equal(t, []bool{true, false, false}, []bool{g.News(life, 10).Leased, g.News(life, 9).Leased, g.News(life-1, 10).Leased})
}

func TestBansAndOrdersStayUntilNoLeasedCopyCanLackThem(t *testing.T) {
	g := withBanAndOrder(t)
	require.NoError(t, g.floor(&cellv1.Floor{LifeUnixMs: life, Version: 15}))
	require.Equal(t, [2]int{2, 2}, g.held(100))
	g.settle(20)
	require.NoError(t, g.floor(&cellv1.Floor{LifeUnixMs: life, Version: 19}))
	require.Equal(t, [2]int{2, 0}, g.held(19))
	require.Equal(t, [2]int{0, 0}, g.held(20))
	require.NoError(t, g.floor(&cellv1.Floor{LifeUnixMs: life, Version: 20}))
	require.Equal(t, [2]int{0, 0}, g.held(0))
}

func TestARestoredCellReportsAllAgainAndHearsNothingOfTheOldLife(t *testing.T) {
	g := withBanAndOrder(t)
	g.settle(20)
	g.log.Apply(g.RestoreCommand())
	require.False(t, g.News(life, 100).Leased)
	require.Error(t, g.floor(&cellv1.Floor{LifeUnixMs: life, Version: 30}))
	g.settle(30)
	require.NoError(t, g.floor(&cellv1.Floor{LifeUnixMs: life + 1, Version: 3}))
	g.settle(30)
	require.Equal(t, [2]int{2, 2}, g.held(100))
	require.True(t, g.News(life+1, 3).Leased)
	require.True(t, g.IsRevoked(proof.RoleAdmin, "thief"))
}

func TestOrdersCountOnceAndOnlyRise(t *testing.T) {
	g := withBanAndOrder(t)
	first := g.Orders()[0]
	require.Same(t, first, g.order("first", &pb.UpdateChannelRequest{Name: "news", Suspended: new(true)}, 4))
	second := g.order("second", &pb.UpdateChannelRequest{Name: "news", End: true}, 4)
	require.Equal(t, first.Ends, second.EndsBefore)
	require.True(t, second.Suspended, "an end lifts no suspension")
	other := g.order("third", &pb.UpdateChannelRequest{Name: "sport", End: true}, 0)
	require.False(t, other.Suspended)
	require.IsIncreasing(t, []uint32{5, first.Ends, second.Ends, other.Ends})
}

func TestAnEmptyCellLeavesItsGroupsFilesAsTheyWere(t *testing.T) {
	g := newGroup(t)
	g.log.Apply([]byte{6, 1})
	require.Equal(t, []byte{6, 1}, g.snapshot())
	require.Nil(t, g.RestoreCommand())
}

func TestASnapshotKeepsBothStatesAndNoPartOfOneLoads(t *testing.T) {
	g, loaded := withBanAndOrder(t), newGroup(t)
	g.log.Apply([]byte{6, 1, 2, 3})
	snapshot := g.snapshot()
	require.NoError(t, loaded.log.Restore(snapshot))
	require.Equal(t, g.playlists, loaded.playlists)
	require.True(t, proto.Equal(g.News(life, 10), loaded.News(life, 10)))
	require.Equal(t, snapshot, loaded.snapshot())
	for length := 1; length < len(snapshot); length++ {
		require.Error(t, newGroup(t).log.Restore(snapshot[:length]), "%d bytes", length)
	}
	require.NoError(t, loaded.log.Restore([]byte{5}))
	require.Nil(t, loaded.Mark())
}

func TestANewLeaderWaitsOnlyIfLeasesMayBeOut(t *testing.T) {
	var leases cell.Leases
	now := time.Now()
	leases.Lead(now, 1, life, false)
	require.False(t, leases.AnyBelow(now, 10, 1))
	leases.Lead(now, 2, life, true)
	require.True(t, leases.AnyBelow(now.Add(5*time.Second), 10, 1))
	require.False(t, leases.AnyBelow(now.Add(6*time.Second), 10, 1))
}
