package cell_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// These tests give the same orders to the money group and to the cell, and pass them on in every sequence.

var adminKey = new(proof.Sum([]byte("admin")))[:]

func anEnd(id string) *pb.UpdateChannelRequest {
	return &pb.UpdateChannelRequest{Name: "news", RequestId: id, End: true}
}

func aSuspension(id string, suspended bool) *pb.UpdateChannelRequest {
	return &pb.UpdateChannelRequest{Name: "news", RequestId: id, Suspended: &suspended}
}

func (c *loneCell) commitInCatalog(cmd *moneyv1.Command) {
	cmd.Caller, cmd.UnixMs, cmd.Version = &moneyv1.Caller{Key: adminKey, Admin: true}, time.Now().UnixMilli(), max(cmd.Version, c.catalog.ActiveVersion())
	require.NoError(c.t, c.catalog.Apply(money.Encode(cmd)).(money.Result).Err)
}

func (c *loneCell) found(active uint32) {
	c.commitInCatalog(&moneyv1.Command{Version: active, Change: &moneyv1.Command_Found{Found: money.DefaultRules()}})
	c.commitInCatalog(&moneyv1.Command{Change: &moneyv1.Command_CreateAccount{CreateAccount: &pb.CreateAccountRequest{Name: "acme", Owner: adminKey}}})
	c.commitInCatalog(&moneyv1.Command{Change: &moneyv1.Command_CreateChannel{CreateChannel: &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: adminKey}}})
}

func (c *loneCell) heldOrders() map[string][]playlist.CellOrder {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.playlists.CellOrders()
}

// update is a call that reaches the money group.
func (c *loneCell) update(r *pb.UpdateChannelRequest) {
	c.commitInCatalog(&moneyv1.Command{Change: &moneyv1.Command_UpdateChannel{UpdateChannel: r}})
}

// report has the money group take the cell's orders.
func (c *loneCell) report() {
	report, settle := c.Machine.Report()
	for _, o := range report.Orders {
		c.commitInCatalog(money.CellOrderCommand(o, c.catalog.ActiveVersion()))
	}
	taken := &pb.ReportCellResponse{LifeUnixMs: life, Version: c.catalog.SyncVersion(), Orders: uint32(len(report.Orders))}
	c.Machine.Apply(cell.Encode(&cellv1.Command{Change: &cellv1.Command_Settle{Settle: settle(taken)}}))
}

// passOn gives the playlist group the catalog's word.
func (c *loneCell) passOn() {
	terms := c.catalog.TermsOf("news")
	control := playlist.ChannelControl{Ends: uint64(terms.Ends), Suspended: terms.Suspended, Counted: playlist.CountedEndsOf(terms.Channel.CountedEnds), Fresh: true}
	require.True(c.t, c.control("news", control))
}

// startAfter is from a gateway that knows of so many of the catalog's ends, and of so many more in the cell.
func (c *loneCell) startAfter(counted, uncounted uint64) playlist.Result {
	nonce := proof.Sum(fmt.Append(nil, time.Now(), counted, uncounted))
	sender := playlist.Sender{Ends: counted + uncounted, UncountedEnds: uncounted}
	return c.commit(&playlistv1.Command{Op: &playlistv1.Command_Start{Start: &playlistv1.Start{Nonce: nonce[:16], Ladder: playview.LadderProto(proof.DefaultLadder()), Sender: sender.Proto()}}})
}

func (c *loneCell) onAirAfter(counted, uncounted uint64) playview.Broadcast {
	started := c.startAfter(counted, uncounted)
	require.Zero(c.t, started.Refusal)
	return started.Broadcast
}

func TestTheMoneyGroupsEndHoldsThoughTheCellHasAnOrderToReport(t *testing.T) {
	withLoneCell(t, func(t *testing.T, c *loneCell) {
		first := c.end()
		broadcast := c.onAirAfter(uint64(first.Ends), min(first.Id, 1))
		c.update(anEnd("second"))
		c.passOn()
		require.Equal(t, playview.ErrFenced, c.open(broadcast), "the end is confirmed, and the broadcast goes on")
	})
}

func TestTheCellsEndHoldsThoughItsLeaderKnowsOfNoEarlierOne(t *testing.T) {
	withLoneCell(t, func(t *testing.T, c *loneCell) {
		c.Enforced = func(string) (playlist.ChannelControl, bool) { return playlist.ChannelControl{}, false } // Its replica is behind.
		c.control("news", playlist.ChannelControl{Ends: otherCellsEnds})
		broadcast := c.onAirAfter(otherCellsEnds, 0)
		c.end()
		require.Equal(t, playview.ErrFenced, c.open(broadcast))
	})
}

func TestARequestThatBothGroupsTakeEndsOneBroadcast(t *testing.T) {
	inCell, direct, report, passOn := func(c *loneCell) { c.end() }, func(c *loneCell) { c.update(anEnd("id")) }, (*loneCell).report, (*loneCell).passOn
	for name, steps := range map[string]struct{ before, after []func(*loneCell) }{
		"only the cell has it":          {[]func(*loneCell){inCell}, []func(*loneCell){report, passOn}},
		"the cell takes it again":       {[]func(*loneCell){inCell}, []func(*loneCell){inCell, report, passOn, inCell, report, passOn}},
		"the call arrives late":         {[]func(*loneCell){inCell}, []func(*loneCell){direct, passOn, report, passOn}},
		"the cell has not heard of it":  {[]func(*loneCell){direct, inCell}, []func(*loneCell){passOn, report, passOn}},
		"the money group was the first": {[]func(*loneCell){direct, passOn}, []func(*loneCell){inCell, report, passOn}},
	} {
		t.Run(name, func(t *testing.T) {
			withLoneCell(t, func(t *testing.T, c *loneCell) {
				first := c.onAirAfter(0, 0)
				for _, step := range steps.before {
					step(c)
				}
				require.Equal(t, playview.ErrFenced, c.open(first))
				second := c.onAirAfter(0, 1)
				for _, step := range steps.after {
					step(c)
				}
				require.Zero(t, c.open(second))
				require.EqualValues(t, 1, c.catalog.TermsOf("news").Ends)
				require.Empty(t, c.heldOrders())
			})
		})
	}
}

func TestTheCellsSuspensionHoldsUntilTheCatalogHasItAndLiftsIt(t *testing.T) {
	withLoneCell(t, func(t *testing.T, c *loneCell) {
		c.stop(aSuspension("suspend", true))
		c.update(anEnd("end"))
		c.passOn()
		require.NotZero(t, c.startAfter(1, 1).Refusal)
		require.False(t, c.playlists.MayRelease("news", 1), "its next cell would not know of the suspension")
		c.report()
		c.passOn()
		require.NotZero(t, c.startAfter(2, 0).Refusal)
		c.update(aSuspension("resume", false))
		c.passOn()
		require.Zero(t, c.startAfter(2, 0).Refusal)
	})
}

func TestAPlaylistGroupLetsGoOfAnOrderThatTheCatalogNoLongerNames(t *testing.T) {
	for name, isDropped := range map[string]bool{"the cell has it": false, "the cell has dropped it": true} {
		t.Run(name, func(t *testing.T) {
			withLoneCell(t, func(t *testing.T, c *loneCell) {
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				c.stop(aSuspension("suspend", true))
				c.report()
				for i := range 100 {
					c.update(anEnd(fmt.Sprint(i)))
				}
				if c.update(aSuspension("resume", false)); isDropped {
					c.raiseFloor(life, c.catalog.SyncVersion())
				}
				go c.Run(ctx)
				time.Sleep(time.Second)
				require.Empty(t, c.heldOrders())
				require.Zero(t, c.startAfter(101, 0).Refusal)
			})
		})
	}
}

func TestAnOrderIsDatedByTheGroupThatTookItFirst(t *testing.T) {
	for name, arrivesLate := range map[string]bool{"only the cell has it": false, "the call arrives late": true} {
		t.Run(name, func(t *testing.T) {
			withLoneCell(t, func(t *testing.T, c *loneCell) {
				c.stop(aSuspension("id", true))
				confirmed := time.Now().UnixMilli()
				if time.Sleep(time.Minute); arrivesLate {
					c.update(aSuspension("id", true))
				}
				c.report()
				record := c.catalog.TermsOf("news").Channel
				require.Len(t, record.Moderations, 1)
				require.LessOrEqual(t, record.Moderations[0].UnixMs, confirmed)
				require.Equal(t, record.Moderations[0].UnixMs, record.CountedEnds[0].UnixMs)
			})
		})
	}
}

func TestALostCellsOrderCountsOnceThoughItsAccountHasForgottenTheRequest(t *testing.T) {
	withLoneCell(t, func(t *testing.T, c *loneCell) {
		order := c.stop(aSuspension("suspend", true))
		c.report()
		c.update(aSuspension("resume", false))
		for i := range 1100 {
			c.update(anEnd(fmt.Sprint(i)))
		}
		c.commitInCatalog(money.CellOrderCommand(order, c.catalog.ActiveVersion()))
		require.False(t, c.catalog.TermsOf("news").Suspended)
	})
}

func TestAnEndIsNotAnsweredWithASuspensionThatTheCatalogHasLifted(t *testing.T) {
	withLoneCell(t, func(t *testing.T, c *loneCell) {
		c.stop(aSuspension("first", true))
		require.True(t, c.ControlOf("news").IsSuspended())
		c.report()
		require.True(t, c.ControlOf("news").IsSuspended())
		c.update(aSuspension("second", false))
		c.passOn()
		c.end()
		require.False(t, c.ControlOf("news").IsSuspended())
	})
}
