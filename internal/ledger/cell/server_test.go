package cell_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/ledger/witness"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A loneCell is a server and a playlist group on one node. The money group answers none of its reports.
type loneCell struct {
	*cell.Server
	t *testing.T

	mu        sync.Mutex
	playlists *playlist.Machine
	restored  playlist.Restored
	catalog   *money.Machine
}

type loneNode struct{ *cell.Machine }

func (n loneNode) Propose(_ raft.GroupID, cmd []byte, done func(any, error)) { done(n.Apply(cmd), nil) }
func (loneNode) ReadIndex(_ raft.GroupID, done func(error))                  { done(nil) }
func (loneNode) Status(raft.GroupID) raft.Status                             { return raft.Status{Leading: true, Term: 1} }

func withLoneCell(t *testing.T, test func(*testing.T, *loneCell)) {
	withLoneCellOf(t, version.Newest, test)
}

func withLoneCellOf(t *testing.T, active uint32, test func(*testing.T, *loneCell)) {
	synctest.Test(t, func(t *testing.T) {
		c, machine := &loneCell{t: t, playlists: playlist.NewMachine(), catalog: money.New()}, cell.New()
		c.found(active)
		c.Server = cell.NewServer(cell.Config{
			Node: loneNode{machine}, Machine: machine, Date: func() int64 { return time.Now().UnixMilli() },
			Report: func(context.Context, *pb.ReportCellRequest) (*pb.ReportCellResponse, error) {
				return nil, errors.New("silent")
			},
			Control: c.control, Enforced: c.enforced, HeldOrders: c.heldOrders, Catalog: func() *money.Machine { return c.catalog },
			CatalogHas: func(_ int64, version uint64) bool { return c.catalog.SyncVersion() >= version },
		})
		c.raiseFloor(life, 1)
		test(t, c)
	})
}

func underBothVersions(t *testing.T, test func(*testing.T, *loneCell)) {
	withLoneCellOf(t, version.V8, test)
	withLoneCellOf(t, version.V9, test)
}

func (c *loneCell) commit(cmd *playlistv1.Command) playlist.Result {
	c.mu.Lock()
	defer c.mu.Unlock()
	cmd.Channel = "news"
	batch := &playlistv1.Batch{Version: version.Newest, Epoch: 1, Begins: true, Commands: []*playlistv1.Command{cmd}, Restored: c.restored.Proto()}
	return c.playlists.Apply(batch).Results[0]
}

func (c *loneCell) control(channel string, control playlist.ChannelControl) (applied bool) {
	c.commit(&playlistv1.Command{Op: &playlistv1.Command_ChannelControl{ChannelControl: control.Proto()}})
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.playlists.HasControl(channel, control)
}

func (c *loneCell) enforced(channel string) (playlist.ChannelControl, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.playlists.Enforced(channel)
}

// start is from a gateway that has read that count of ends.
func (c *loneCell) start(ends uint64) playlist.Result {
	start := &playlistv1.Start{Nonce: make([]byte, 16), Ladder: playview.LadderProto(proof.DefaultLadder()), Sender: &playlistv1.Sender{Ends: ends}}
	return c.commit(&playlistv1.Command{Op: &playlistv1.Command_Start{Start: start}})
}

func (c *loneCell) open(b playview.Broadcast) playview.Refusal {
	digest := proof.Sum(nil)
	segment := &playlistv1.Segment{Broadcast: b.Number, Position: uint64(b.Next), Digest: digest[:], DurationMs: 2000}
	return c.commit(&playlistv1.Command{Op: &playlistv1.Command_Open{Open: &playlistv1.Open{Segment: segment}}}).Refusal
}

// end is by a leader whose copy of the money group has no end of the channel.
func (c *loneCell) end() *pb.CellOrder { return c.stop(anEnd("id")) }

func (c *loneCell) stop(r *pb.UpdateChannelRequest) *pb.CellOrder {
	order, err := c.Stop(c.t.Context(), adminKey, r)
	require.NoError(c.t, err)
	return order
}

func (c *loneCell) raiseFloor(life int64, version uint64) {
	require.NoError(c.t, c.RaiseFloor(c.t.Context(), &pb.RaiseFloorRequest{LifeUnixMs: life, Version: version}))
}

// lease reports whether a gateway that has not heard of any restore gets one.
func (c *loneCell) lease() bool {
	news, err := c.Read(c.t.Context(), &pb.ReadCellRequest{Run: []byte("run"), LifeUnixMs: life, Version: 100, WantsLease: true})
	require.NoError(c.t, err)
	return news.Leased
}

// otherCellsEnds is a channel's count after an order in the cell that had it before.
const otherCellsEnds = 1025

func TestAnEndHoldsForAChannelThatAnotherCellHasEndedBefore(t *testing.T) {
	for name, pushed := range map[string]uint64{"its playlist group has that count": otherCellsEnds, "only its gateway has": 0} {
		t.Run(name, func(t *testing.T) {
			underBothVersions(t, func(t *testing.T, c *loneCell) {
				c.control("news", playlist.ChannelControl{Ends: pushed})
				started := c.start(otherCellsEnds)
				require.Zero(t, started.Refusal)
				c.end()
				require.Equal(t, playview.ErrFenced, c.open(started.Broadcast))
			})
		})
	}
}

func TestAnEndLiftsNoSuspensionThatOnlyThePlaylistGroupKnowsOf(t *testing.T) {
	underBothVersions(t, func(t *testing.T, c *loneCell) {
		c.control("news", playlist.ChannelControl{Ends: 1, Suspended: true})
		c.end()
		require.NotZero(t, c.start(1).Refusal)
	})
}

func TestAnOrderOfVersion8PassesTheControlThatReplacesAStaleOne(t *testing.T) {
	withLoneCellOf(t, version.V8, func(t *testing.T, c *loneCell) {
		require.Zero(t, c.start(0).Refusal)
		c.restored = playlist.Restored{Epoch: 2, Founded: 1, Outlived: true}
		c.control("news", playlist.ChannelControl{})
		time.AfterFunc(time.Second, func() {
			c.commit(&playlistv1.Command{Op: &playlistv1.Command_ResetControl{ResetControl: playlist.ChannelControl{Ends: otherCellsEnds}.Proto()}})
		})
		require.Greater(t, c.end().Ends, uint32(otherCellsEnds))
	})
}

func TestAResumptionWaitsForTheOrdersThatTheCellReportsAgainAfterARestore(t *testing.T) {
	withLoneCell(t, func(t *testing.T, c *loneCell) {
		taken := &cellv1.Settle{LifeUnixMs: life, Version: 2, Orders: []uint32{c.end().Number}}
		c.Machine.Apply(cell.Encode(&cellv1.Command{Change: &cellv1.Command_Settle{Settle: taken}}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, c.RaiseFloor(ctx, &pb.RaiseFloorRequest{LifeUnixMs: life, AwaitsOrders: true}))
		require.ErrorContains(t, c.RaiseFloor(ctx, &pb.RaiseFloorRequest{AwaitsOrders: true}), "needs the money group's life")
		require.ErrorIs(t, c.RaiseFloor(ctx, &pb.RaiseFloorRequest{LifeUnixMs: life + 1, AwaitsOrders: true}), context.DeadlineExceeded)
	})
}

func TestATakedownAfterARestoreWaitsForTheLeasesFromBeforeIt(t *testing.T) {
	withLoneCell(t, func(t *testing.T, c *loneCell) {
		require.True(t, c.lease())
		given := time.Now()
		c.raiseFloor(life+1, 50)
		require.GreaterOrEqual(t, time.Since(given), witness.Lease)
	})
}

// The money group then tells workers the seeds that the restore drew.
func TestACellResetsItsStandbyMoneyOnlyOnceNoGatewayWorksOnACopyFromBeforeTheRestore(t *testing.T) {
	withLoneCell(t, func(t *testing.T, c *loneCell) {
		require.True(t, c.lease())
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		var resetAt time.Time
		var exchanges sync.WaitGroup
		exchanges.Go(func() {
			c.ExchangeStandby(ctx, func(_ context.Context, r *pb.ExchangeStandbyRequest) (*pb.ExchangeStandbyResponse, error) {
				if len(r.Entries) > 0 && r.Entries[0].ResetLifeUnixMs == life+1 {
					resetAt = time.Now()
					stop()
				}
				return &pb.ExchangeStandbyResponse{LifeUnixMs: life + 1}, nil
			})
		})
		time.Sleep(2 * witness.Lease) // The money group's own call is late.
		require.True(t, c.lease())
		given := time.Now()
		c.raiseFloor(life+1, 0)
		require.False(t, c.lease())
		exchanges.Wait()
		stop()
		require.WithinRange(t, resetAt, given.Add(witness.Lease), given.Add(witness.Lease+2*time.Second))
	})
}
