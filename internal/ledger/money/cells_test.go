package money_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

// newCellsWorld adds cells 1 and 2 to newWorld, with the gateways "g1" and "g2".
func newCellsWorld(t *testing.T) *world {
	w := newWorld(t, money.DefaultRules())
	for cell := uint32(1); cell <= 2; cell++ {
		w.must(nil, &pb.Cell{Number: cell, History: 7})
		run := start(fmt.Sprint("g", cell))
		run.Cell = cell
		w.must(gateway(fmt.Sprint("g", cell)), run)
	}
	return w
}

func (w *world) createIn(cell uint32, name string) *pb.Channel {
	return w.must(admin, &pb.Channel{Name: name, Account: "acme", StreamKeyHash: key(name + w.id()), Cell: cell}).(*pb.Channel)
}

func (w *world) edit(r *pb.UpdateChannelRequest) *pb.Channel {
	r.RequestId = w.id()
	return w.must(admin, r).(*pb.Channel)
}

func (w *world) finishMove(c *pb.Channel) {
	w.must(nil, &moneyv1.MoveChannel{Channel: c.Name, Epoch: c.Move.Epoch})
	w.must(nil, &moneyv1.MoveChannel{Channel: c.Name, Epoch: c.Move.Epoch, Confirmed: true})
}

func (w *world) restartFromSnapshot() {
	restored := money.New()
	require.NoError(w, restored.Restore(w.m.Snapshot()))
	w.m = restored
}

func TestACellThatHasLostItsHistoryOrIsUnknownIsRefused(t *testing.T) {
	w := newCellsWorld(t)
	w.must(nil, &pb.Cell{Number: 1, History: 7})
	w.refused(money.Denied, nil, &pb.Cell{Number: 1, History: 8})
	_, err := w.m.Catalog(1, &pb.ReadCatalogRequest{History: 8})
	require.ErrorContains(t, err, "another number")
	w.refused(money.Unknown, admin, &pb.Channel{Name: "c", Account: "acme", StreamKeyHash: key("c"), Cell: 3})
	w.refused(money.Unknown, admin, &pb.SetOperatorCellsRequest{RequestId: "1", Operator: "op", Cells: []uint32{1, 3}})
	w.refused(money.Unknown, gateway("g3"), &pb.StartRunRequest{Run: key("g3"), LinkAddress: "g3:1", Url: "http://g3", Cell: 3})
}

func TestNewChannelsGoToTheCellsThatHaveWorkersInTurn(t *testing.T) {
	w := newCellsWorld(t)
	w.advance(1)
	require.Zero(t, w.m.CellForChannel("first"))
	for cell, name := range []string{"one", "two"} {
		w.addOperator(name)
		w.must(admin, &pb.SetOperatorCellsRequest{RequestId: "1", Operator: name, Cells: []uint32{uint32(cell + 1)}})
		w.must(as(name), w.join(name, name, 0))
	}
	w.advance(1)
	counts := map[uint32]int{}
	for i := range 9 {
		name := fmt.Sprint("c", i)
		counts[w.createIn(w.m.CellForChannel(name), name).Cell]++
		w.restartFromSnapshot()
	}
	require.Equal(t, map[uint32]int{0: 3, 1: 3, 2: 3}, counts)
}

func TestNoMoveGoesOnUntilARestoreHasItsDate(t *testing.T) {
	w := newCellsWorld(t)
	w.createIn(1, "c")
	w.edit(&pb.UpdateChannelRequest{Name: "c", Cell: new(uint32(2))})
	lostLife := w.m.Stats().Life
	w.m.Apply(money.RestoreCommand(w.m.Snapshot()))
	require.Equal(t, lostLife, w.m.Stats().Life, "a cell that has not heard of the restore would confirm it")
	require.Empty(t, w.m.MovingChannels())
	w.advance(1)
	require.NotEqual(t, lostLife, w.m.Stats().Life)
	require.Len(t, w.m.MovingChannels(), 1)
}

func TestATakedownWaitsForAChannelsOldCellUntilItsMoveIsConfirmed(t *testing.T) {
	w := newCellsWorld(t)
	w.createIn(1, "c")
	stale := w.edit(&pb.UpdateChannelRequest{Name: "c", Cell: new(uint32(0))})
	c := w.edit(&pb.UpdateChannelRequest{Name: "c", Cell: new(uint32(2))})
	w.refused(money.Unmet, nil, &moneyv1.MoveChannel{Channel: "c", Epoch: stale.Move.Epoch})
	require.Equal(t, []uint32{1}, w.m.CellsOfChannel("c"))
	w.must(nil, &moneyv1.MoveChannel{Channel: "c", Epoch: c.Move.Epoch})
	w.restartFromSnapshot()
	require.Equal(t, []uint32{1, 2}, w.m.CellsOfAccount("acme"))
	require.Len(t, w.m.MovingChannels(), 1)
	w.finishMove(c)
	require.Equal(t, []uint32{2}, w.m.CellsOfChannel("c"))
	require.Empty(t, w.m.MovingChannels())

	w.edit(&pb.UpdateChannelRequest{Name: "c", Delete: true})
	require.EqualValues(t, 2, w.m.CellForChannel("c"))
	again := w.createIn(1, "c")
	require.EqualValues(t, 2, again.Cell, "the name's positions are there")
	require.EqualValues(t, 1, again.Move.GetTo())
}

func TestAWorkerServesOneCellAndNoneWhileItMoves(t *testing.T) {
	w := newCellsWorld(t)
	served := func() (names []string) {
		for _, g := range w.poll("w0", 0).Gateways {
			names = append(names, g.Name)
		}
		return names
	}
	send := func(cell uint32) (moves *moneyv1.MoveWorkers) {
		w.must(admin, &pb.SetOperatorCellsRequest{RequestId: w.id(), Operator: "op", Cells: []uint32{cell}})
		moves = new(moneyv1.MoveWorkers)
		for leaving := range w.m.LeavingWorkers(0) {
			moves.Moves = append(moves.Moves, &moneyv1.MoveWorkers_Move{Worker: leaving.Key[:], Version: leaving.Version})
		}
		return moves
	}
	require.Equal(t, []string{"g0"}, served())
	stale := send(2)
	require.Empty(t, served())
	send(0)
	require.Equal(t, []string{"g0"}, served())
	moves := send(2)
	w.must(nil, stale)
	require.Empty(t, served(), "it has worked since that wait began")
	w.must(nil, moves)
	require.Equal(t, []string{"g2"}, served())
}

// standbyOf makes a cell's exchanges until it has all that it is granted, and returns that.
func (w *world) standbyOf(cell uint32) (granted uint64) {
	r := &pb.ExchangeStandbyRequest{LifeUnixMs: w.m.Stats().Life, Entries: []*pb.StandbyEntry{{Number: 1, ResetLifeUnixMs: w.m.Stats().Life}}}
	for range 3 {
		plan, err := w.m.PlanStandby(cell, proto.CloneOf(r), nil)
		require.NoError(w, err)
		if grants := w.must(nil, plan.Exchange).(*pb.ExchangeStandbyResponse).Grants; grants.GetNumber() > r.GrantsSeen {
			r.GrantsSeen = grants.Number
			for _, g := range grants.Amounts {
				granted += g.Amount
			}
		}
	}
	return granted
}

func TestEachCellHasItsChannelsShareOfTheStandbyMoney(t *testing.T) {
	w := newCellsWorld(t)
	w.addAccount("small", 120_000, 0)
	for i, cell := range []uint32{1, 2, 2} {
		w.must(admin, &pb.Channel{Name: fmt.Sprint("c", i), Account: "small", StreamKeyHash: key("c"), Cell: cell})
	}
	require.Equal(t, []uint64{0, 20_000, 40_000}, []uint64{w.standbyOf(0), w.standbyOf(1), w.standbyOf(2)})
	w.restartFromSnapshot()
	w.refused(money.Unmet, as("small"), &pb.WithdrawFundsRequest{RequestId: "1", Account: "small", Deposit: 60_001})

	for _, name := range []string{"c0", "c1", "c2"} {
		w.finishMove(w.edit(&pb.UpdateChannelRequest{Name: name, Cell: new(uint32(0))}))
	}
	require.EqualValues(t, 20_000, w.standbyOf(0), "the silent cells keep theirs, and a third stays with the money group")
}

// A mirrorOf follows a world's catalog for one cell, and restarts from its snapshot after each entry.
type mirrorOf struct {
	*world
	source *world
	cell   uint32
	orders map[string]uint32
}

func (w *world) newMirror(cell uint32) *mirrorOf {
	m := &mirrorOf{world: &world{TestingT: w.TestingT, m: money.New()}, source: w, cell: cell, orders: map[string]uint32{}}
	m.must(nil, &pb.Catalog{Cell: &pb.Cell{Number: cell, History: 7}})
	return m
}

// read reports whether there is more.
func (m *mirrorOf) read() bool {
	news, err := m.source.m.Catalog(m.cell, m.m.MirrorRequest(m.cell))
	require.NoError(m, err)
	m.m.Hook(money.Hooks{Cell: m.cell, Order: func(channel string, ends uint32, _ bool) { m.orders[channel] = ends }})
	m.must(nil, news)
	require.Equal(m, news.HasMore, !m.m.MirrorHas(m.source.m.Stats().Life, m.source.m.SyncVersion()))
	before := m.m.MirrorRequest(m.cell)
	m.restartFromSnapshot()
	require.True(m, proto.Equal(before, m.m.MirrorRequest(m.cell)))
	return news.HasMore
}

func TestAMirrorHasItsCellsChannelsAndOrdersAndNoMoney(t *testing.T) {
	w := newCellsWorld(t)
	mirror := w.newMirror(1)
	for i := range 1200 {
		w.createIn(uint32(1+i%2), fmt.Sprint("c", i))
	}
	w.must(admin, &pb.Holder{Role: "referee", Name: "thief"})
	w.must(admin, &pb.CommitTakedownsRequest{Takedowns: []*pb.Takedown{{Recording: key("first")[:12]}}})
	require.True(t, mirror.read())
	w.edit(&pb.UpdateChannelRequest{Name: "c0", End: true})
	w.edit(&pb.UpdateChannelRequest{Name: "c1", End: true})
	w.must(admin, &pb.CommitTakedownsRequest{Takedowns: []*pb.Takedown{{Recording: key("second")[:12]}}})
	require.False(t, mirror.read())
	require.Equal(t, map[string]uint32{"c0": 1}, mirror.orders)

	w.must(admin, &pb.UpdateAccountRequest{RequestId: "1", Account: "acme", Suspended: new(true)})
	w.edit(&pb.UpdateChannelRequest{Name: "c1", Cell: new(uint32(1))})
	mirror.read()
	require.Len(t, mirror.orders, 601)
	require.EqualValues(t, 2, mirror.orders["c1"])
	require.True(t, mirror.m.Revoked(proof.RoleReferee, "thief"))
	feed := func(m *money.Machine) *pb.Feed {
		feed, err := m.RecorderFeed(nil)
		require.NoError(t, err)
		return feed
	}
	require.True(t, proto.Equal(feed(w.m), feed(mirror.m)))
	state := mirror.inspect()
	require.Empty(t, state.Workers)
	require.Zero(t, state.Funded+state.Accounts[0].Deposit)
}

func TestAMirrorTakesNoCatalogTwice(t *testing.T) {
	w := newCellsWorld(t)
	mirror := w.newMirror(1)
	w.createIn(1, "c")
	stale, err := w.m.Catalog(1, mirror.m.MirrorRequest(1))
	require.NoError(t, err)
	w.edit(&pb.UpdateChannelRequest{Name: "c", Suspended: new(true)})
	mirror.read()
	mirror.refused(money.Unmet, nil, stale)
}
