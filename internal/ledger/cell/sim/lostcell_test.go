package sim

import (
	"cmp"
	"context"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/lostcell"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft"
)

// This file loses a cell that has nodes of its own. Staff then empty it with the real command, through models of the money group's handlers.

// A loss says how much of a cell's state its archives have.
type loss struct {
	group *cellGroup
	// With neither, they have only what the cell has waited for.
	whole, noArchive bool
}

// loseOwnCell kills its nodes, or cuts them off together with their gateways, which then go on working.
func (w *world) loseOwnCell() {
	g := pick(w.dice, slices.DeleteFunc(slices.Clone(w.cells), func(g *cellGroup) bool { return g.number == 0 })...)
	w.lose(&loss{group: g, whole: w.oneIn(2), noArchive: w.oneIn(5)}, w.oneIn(2), w.oneIn(2))
}

func (w *world) lose(lost *loss, afterOutage, livesOn bool) {
	g := lost.group
	if afterOutage { // So that it alone has books and bans.
		away := w.upTo(time.Minute)
		w.cutOffMoney(away+time.Second, append(w.gatewayNames(g), g.end, atReferee)...)
		pace.Sleep(w.ctx, away)
	}
	w.tell("%s is lost, with its whole archive: %t, with none: %t", g.end, lost.whole, lost.noArchive)
	if w.noteLoss(lost); livesOn {
		w.cutOffMoney(forGood, append(w.gatewayNames(g), g.end)...)
	} else {
		w.net.lose(g.end)
	}
	w.emptying.Add(1)
	w.after(w.upTo(30*time.Second), func() {
		defer w.emptying.Done()
		w.empty(lost)
	})
}

// empty returns once the faults have ended and the cell is empty. A restore may undo some of that meanwhile.
func (w *world) empty(lost *loss) {
	request, ledger := lostcell.Request{Cell: lost.group.number, Heir: &w.otherThan(lost.group).number}, staffClient{w}
	for done := false; w.ctx.Err() == nil && (!done || !w.isHealed()); pace.Sleep(w.ctx, time.Second) {
		stranded, err := w.money.current().machine.Stranded(request.Cell, w.channelNames())
		if done = err == nil && len(stranded) == 0; done {
			continue
		}
		if _, err := ledger.FenceCell(w.ctx, &pb.FenceCellRequest{Cell: request.Cell, Heir: request.Heir}); err != nil {
			continue
		}
		request.Dead = nil
		for _, h := range w.gateways {
			if !h.running.Load() {
				request.Dead = append(request.Dead, h.name)
			}
		}
		var outcome lostcell.Outcome
		err = outcome.Empty(w.ctx, ledger, request, lost.remains)
		w.tell("staff empty %s, with %v dead: %+v, %v", lost.group.end, request.Dead, outcome, err)
		w.count(func(c *counts) {
			c.rescued, c.importedBooks = c.rescued+outcome.Channels, c.importedBooks+outcome.Books
		})
	}
}

func (w *world) otherThan(g *cellGroup) *cellGroup {
	return w.cells[(slices.Index(w.cells, g)+1)%len(w.cells)]
}

// remains has the playlists of an old backup. Staff and referees call the cell no more, though its nodes may live.
func (l *loss) remains() (lostcell.Remains, error) {
	g, machine, playlists := l.group, cell.New(), playlist.NewMachine()
	if !g.unlisted.Swap(true) && l.noArchive {
		g.w.forgetStops()
	}
	g.mu.Lock()
	archive := g.log
	g.mu.Unlock()
	if !l.whole {
		archive.loseEnd(g.w.dice)
	}
	if !l.noArchive {
		archive.catchUp(machine.Share([]raft.Machine{noPlaylists{}})[0])
		must(playlists.Restore(g.playlists.lastBackup()))
	}
	return lostcell.Remains{Machine: machine, Handover: playlists.Handover, FileDisputes: func(context.Context, uint32) error { return nil }}, nil
}

// staffClient implements lostcell.Ledger.
type staffClient struct{ *world }

func (c staffClient) FenceCell(ctx context.Context, r *pb.FenceCellRequest) (*pb.FenceCellResponse, error) {
	return callMoney(ctx, c.world, atStaff, r, func(l *moneyLeader, _ context.Context, r *pb.FenceCellRequest) (*pb.FenceCellResponse, error) {
		if fence := l.machine.Fence(r.Cell); fence != nil {
			return fence, nil
		}
		return replyAs[*pb.FenceCellResponse](l.archive(l.commit(admin, &moneyv1.Command{Change: &moneyv1.Command_FenceCell{FenceCell: r}})))
	})
}

func (c staffClient) ImportCell(ctx context.Context, r *pb.ImportCellRequest) (*pb.ImportCellResponse, error) {
	return callMoney(ctx, c.world, atStaff, r, func(l *moneyLeader, ctx context.Context, r *pb.ImportCellRequest) (*pb.ImportCellResponse, error) {
		if err := l.machine.CheckLost(r.Cell); err != nil {
			return nil, err
		}
		report := l.takeReport(ctx, r.Report)
		answer, err := replyAs[*pb.ExchangeStandbyResponse](l.archive(l.commit(nil, money.Import(r, l.entropy()))))
		return &pb.ImportCellResponse{Report: report, HandedOver: answer.GetHandedOver()}, err
	})
}

func (c staffClient) EmptyCell(ctx context.Context, r *pb.EmptyCellRequest) (*pb.EmptyCellResponse, error) {
	return callMoney(ctx, c.world, atStaff, r, func(l *moneyLeader, _ context.Context, r *pb.EmptyCellRequest) (*pb.EmptyCellResponse, error) {
		return replyAs[*pb.EmptyCellResponse](l.archive(l.commit(admin, &moneyv1.Command{Change: &moneyv1.Command_EmptyCell{EmptyCell: r}})))
	})
}

func (c staffClient) RescueChannels(ctx context.Context, r *pb.RescueChannelsRequest) (*pb.RescueChannelsResponse, error) {
	return callMoney(ctx, c.world, atStaff, r, func(l *moneyLeader, ctx context.Context, r *pb.RescueChannelsRequest) (*pb.RescueChannelsResponse, error) {
		for _, asked := range r.Channels {
			if len(l.machine.BoundForLostCells([]string{asked.Name})) > 0 && l.restartMove(asked.Name) != nil {
				return nil, errUnavailable
			}
			stranded, err := l.machine.Stranded(r.Cell, []string{asked.Name})
			if err == nil && len(stranded) > 0 {
				err = l.rescue(ctx, stranded[0], asked.Handover)
			}
			if err != nil {
				return nil, err
			}
		}
		return replyAs[*pb.RescueChannelsResponse](l.archive(nil, nil))
	})
}

func (l *moneyLeader) rescue(ctx context.Context, c *pb.Channel, handover []byte) error {
	heir, dates := l.cell(c.Move.GetTo()), l.machine.Dates()
	if err := l.awaitControls(ctx, heir.number); err != nil {
		return err
	}
	adopt := &pb.AdoptChannelRequest{
		Channel: c.Name, Epoch: c.Move.Epoch, Handover: handover, LostUnixMs: max(uint64(time.Now().UnixMilli()), dates.Newest+1), FoundedUnixMs: dates.Founded,
	}
	if _, err := callCell(ctx, heir, atMoney, adopt, (*cellLeader).adoptChannel); cmp.Or(err, l.awaitControls(ctx, heir.number)) != nil {
		return errUnavailable
	}
	return l.commitMove(c, false)
}
