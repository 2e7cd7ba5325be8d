package sim

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file has the cast, and what staff and referees do.

const roundTime = 2 * time.Second

type channel struct{ name, account string }

// The account "poor" runs out of standby money, or of all its money, in most runs. Staff act on "moderated".
// With several cells, "poor" spends in two of them, and "roaming" is often off air.
var (
	steady    = channel{"steady", "rich"}
	moderated = channel{"moderated", "rich"}
	roaming   = channel{"roaming", "rich"}
	cheap     = channel{"cheap", "poor"}
	alsoCheap = channel{"also-cheap", "poor"}
)

func (w *world) channelNames() (names []string) {
	for _, c := range w.channels {
		names = append(names, c.name)
	}
	return names
}

type worker struct {
	name string
	// cheat is its index in plan.cheatsFrom, from 1. It is 0 for an honest one.
	cheat int
}

func (w worker) key() proof.Key { return proof.Key(keyOf(w.name)) }

func (w *world) cheats(who worker) bool {
	return who.cheat > 0 && time.Since(w.began) > w.plan.cheatsFrom[who.cheat-1] && !w.isPardoned(who.key())
}

func (w *world) found() {
	l := w.electMoney(0, nil)
	do := func(caller *moneyv1.Caller, cmd *moneyv1.Command) {
		_, err := l.archive(l.commit(caller, cmd))
		must(err)
	}
	rules := money.DefaultRules()
	rules.BookJobs = w.plan.bookJobs
	do(nil, &moneyv1.Command{Change: &moneyv1.Command_Found{Found: rules}})
	for _, name := range []string{"rich", "poor"} {
		do(admin, &moneyv1.Command{Change: &moneyv1.Command_CreateAccount{CreateAccount: &pb.CreateAccountRequest{Name: name, Owner: keyOf(name)}}})
		funding := &pb.FundAccountRequest{RequestId: name, Account: name, Deposit: w.plan.deposits[name]}
		do(admin, &moneyv1.Command{Change: &moneyv1.Command_FundAccount{FundAccount: funding}})
	}
	for _, g := range w.cells {
		if g.number != 0 {
			do(nil, &moneyv1.Command{Change: &moneyv1.Command_AddCell{AddCell: &pb.Cell{Number: g.number, History: uint64(g.number)}}})
		}
	}
	if w.channels = []channel{steady, moderated, cheap}; len(w.cells) > 1 {
		w.channels = append(w.channels, alsoCheap, roaming)
	}
	for i, c := range w.channels {
		record := &pb.Channel{Name: c.name, Account: c.account, StreamKeyHash: keyOf(c.name), Certificate: canon.Marshal(&proof.Channel{Name: c.name})}
		record.Cell = w.cells[i%len(w.cells)].number
		do(admin, &moneyv1.Command{Change: &moneyv1.Command_CreateChannel{CreateChannel: record}})
	}
	for _, g := range w.cells {
		operator := "of-" + g.end
		do(admin, &moneyv1.Command{Change: &moneyv1.Command_CreateOperator{CreateOperator: &pb.CreateOperatorRequest{Name: operator, Key: keyOf(operator)}}})
		do(admin, &moneyv1.Command{Change: &moneyv1.Command_FundOperator{FundOperator: &pb.FundOperatorRequest{RequestId: operator, Operator: operator, Amount: 1e8}}})
		cells := &pb.SetOperatorCellsRequest{RequestId: "cells", Operator: operator, Cells: []uint32{g.number}}
		do(admin, &moneyv1.Command{Change: &moneyv1.Command_SetOperatorCells{SetOperatorCells: cells}})
		for i, cheat := range []int{0, 0, 0, 1, 2, 3} {
			who := worker{fmt.Sprintf("worker-%d-%s", i+1, operator), cheat}
			join := &pb.JoinWorkerRequest{RequestId: who.name, Operator: operator, Worker: keyOf(who.name), Consent: []byte("checked")}
			do(&moneyv1.Caller{Key: keyOf(operator)}, &moneyv1.Command{Change: &moneyv1.Command_JoinWorker{JoinWorker: &moneyv1.Join{Request: join}}})
			w.workers = append(w.workers, who)
		}
	}
	w.money.founded = len(w.money.log.entries)
}

// fileVerdict is a referee that tells both groups and no gateway. It may die as soon as one group has answered.
func (w *world) fileVerdict(g *cellGroup, cheat worker, s *segment) {
	receipt := &proof.Receipt{Worker: cheat.key(), Job: proof.Job{Channel: s.channel.name, Source: proof.Hash(s.record.Digest)}}
	verdict := &pb.ConvictRequest{Receipt: canon.Marshal(receipt)}
	ctx, die := context.WithTimeout(w.ctx, time.Minute)
	done := func(proto.Message, error) {
		if w.oneIn(2) {
			die()
		}
	}
	w.tell("a referee finds %s wrong", cheat.name)
	w.tasks.Go(func() { done(callMoney(ctx, w, atReferee, verdict, (*moneyLeader).convict)) })
	w.tasks.Go(func() { done(callCell(ctx, g, atReferee, verdict, (*cellLeader).fileVerdict)) })
}

// moderate makes one change to a channel after another. Each is repeated until it is confirmed.
func (w *world) moderate() {
	for pace.Sleep(w.ctx, w.upTo(90*time.Second)) && !w.isHealed() {
		r := pick(w.dice,
			&pb.UpdateChannelRequest{End: true}, &pb.UpdateChannelRequest{Suspended: new(true)},
			&pb.UpdateChannelRequest{Suspended: new(false)}, &pb.UpdateChannelRequest{Suspended: new(false)},
			&pb.UpdateChannelRequest{Settings: &pb.ChannelSettings{Private: new(!w.isPrivate())}})
		w.change(r)
	}
}

func (w *world) change(r *pb.UpdateChannelRequest) {
	r.Name, r.RequestId = moderated.name, fmt.Sprint(w.Uint64())
	w.tell("staff ask for {%v}", r)
	w.noteAsked(r)
	for w.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(w.ctx, 15*time.Second)
		viaMoney := func(ctx context.Context) (proto.Message, error) {
			return callMoney(ctx, w, atStaff, r, (*moneyLeader).updateChannel)
		}
		viaCell := func(ctx context.Context) (proto.Message, error) {
			if !client.OnlyStops(r) {
				return nil, errUnavailable
			}
			return w.stopInAnyCell(ctx, r)
		}
		reply, err := client.MoneyOrCell(ctx, time.Second, viaMoney, viaCell)
		if cancel(); err == nil {
			w.tell("that is confirmed, with a %T", reply)
			w.noteConfirmed(r)
			return
		}
		pace.Sleep(w.ctx, time.Second)
	}
}

func (w *world) stopInAnyCell(ctx context.Context, r *pb.UpdateChannelRequest) (proto.Message, error) {
	orders := make(chan proto.Message, len(w.cells))
	for _, g := range w.cells {
		w.tasks.Go(func() {
			order, err := callCell(ctx, g, atStaff, r, (*cellLeader).stopChannel)
			if err != nil {
				order = nil
			}
			orders <- order
		})
	}
	for range w.cells {
		if order := <-orders; order != nil {
			return order, nil
		}
	}
	return nil, errUnavailable
}

// commitAs commits a command once the money group answers staff.
func (w *world) commitAs(caller *moneyv1.Caller, cmd *moneyv1.Command) error {
	_, err := callMoney(w.ctx, w, atStaff, cmd, func(l *moneyLeader, _ context.Context, cmd *moneyv1.Command) (proto.Message, error) {
		return l.archive(l.commit(caller, cmd))
	})
	return err
}

// withdraw asks for much of the poor account's deposit, which must spare what the cell may sell.
func (w *world) withdraw() {
	request := &pb.WithdrawFundsRequest{RequestId: fmt.Sprint(w.Uint64()), Account: "poor", Deposit: uint64(1 + w.below(int(w.plan.deposits["poor"])))}
	owner := &moneyv1.Caller{Key: keyOf("poor")}
	w.tell("an owner withdraws %d: %v", request.Deposit, w.commitAs(owner, &moneyv1.Command{Change: &moneyv1.Command_WithdrawFunds{WithdrawFunds: request}}))
}

// overturn pardons a convict, who is honest from then on.
func (w *world) overturn() {
	if held := w.money.current().machine.Held(); len(held) > 0 {
		c := pick(w.dice, held...)
		w.notePardon(proof.Key(c.Worker))
		w.tell("staff overturn a conviction: %v", w.commitAs(admin, &moneyv1.Command{Change: &moneyv1.Command_Overturn{Overturn: &pb.OverturnRequest{Id: c.Id}}}))
	}
}
