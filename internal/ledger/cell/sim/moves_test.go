package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file has staff's planned moves of channels, and a model of the money leader's part in them.

// askToMove sends any channel to any cell. Only one that is off air goes.
func (w *world) askToMove() {
	r := &pb.UpdateChannelRequest{RequestId: fmt.Sprint(w.Uint64()), Name: pick(w.dice, roaming, roaming, moderated, steady).name, Cell: &pick(w.dice, w.cells...).number}
	w.tell("staff move %s to cell %d: %v", r.Name, *r.Cell, w.commitAs(admin, &moneyv1.Command{Change: &moneyv1.Command_UpdateChannel{UpdateChannel: r}}))
}

func (l *moneyLeader) moveChannels(ctx context.Context) {
	for pace.Sleep(ctx, time.Second) {
		for _, c := range l.machine.MovingChannels() {
			ctx, cancel := context.WithTimeout(ctx, 13*time.Second)
			if from := c.Move.From; from != nil && l.isActive(*from) && l.awaitLeases(ctx, []uint32{*from}) == nil {
				_ = l.commitMove(c, true) // The next pass tries again.
			} else if from == nil && l.isActive(c.Cell) && l.machine.CheckLost(c.Move.GetTo()) == nil {
				_ = l.restartMove(c.Name) // Likewise.
			} else if from == nil && l.isActive(c.Cell) {
				l.moveChannel(ctx, c)
			}
			cancel()
		}
	}
}

func (l *moneyLeader) isActive(cell uint32) bool { return slices.Contains(l.machine.Cells(), cell) }

func (l *moneyLeader) moveChannel(ctx context.Context, c *pb.Channel) {
	from, to := l.cell(c.Cell), l.cell(c.Move.GetTo())
	if l.awaitControls(ctx, from.number, to.number) != nil {
		return
	}
	handover, err := callCell(ctx, from, atMoney, &pb.ReleaseChannelRequest{Channel: c.Name, Epoch: c.Move.Epoch}, (*cellLeader).releaseChannel)
	if err == nil {
		_, err = callCell(ctx, to, atMoney, &pb.AdoptChannelRequest{Channel: c.Name, Epoch: c.Move.Epoch, Handover: handover}, (*cellLeader).adoptChannel)
		if err != nil {
			l.takeBack(ctx, c)
		}
	}
	if err == nil && l.commitMove(c, false) == nil && from != to {
		l.tell("%s moves from cell %d to cell %d", c.Name, from.number, to.number)
		l.count(func(c *counts) { c.moves++ })
	}
}

// takeBack follows an adoption that got no answer, and that the other cell may have committed.
func (l *moneyLeader) takeBack(ctx context.Context, c *pb.Channel) {
	if l.restartMove(c.Name) == nil && l.machine.ChannelRecord(c.Name).GetCell() == c.Cell {
		_, _ = callCell(ctx, l.cell(c.Cell), atMoney, &pb.AdoptChannelRequest{Channel: c.Name, Epoch: c.Move.Epoch}, (*cellLeader).adoptChannel) // The next move releases it again.
	}
}

func (l *moneyLeader) restartMove(channel string) error {
	_, err := l.commit(nil, &moneyv1.Command{Change: &moneyv1.Command_RestartMoves{RestartMoves: &moneyv1.RestartMoves{Channels: []string{channel}}}})
	return err
}

func (l *moneyLeader) commitMove(c *pb.Channel, confirmed bool) error {
	_, err := l.commit(nil, &moneyv1.Command{Change: &moneyv1.Command_MoveChannel{MoveChannel: &moneyv1.MoveChannel{Channel: c.Name, Epoch: c.Move.Epoch, Confirmed: confirmed}}})
	return err
}
