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
var (
	steady    = channel{"steady", "rich"}
	moderated = channel{"moderated", "rich"}
	channels  = []channel{steady, moderated, {"cheap", "poor"}}
)

type worker struct {
	name string
	// cheat is its index in plan.cheatsFrom, from 1. It is 0 for an honest one.
	cheat int
}

var workers = []worker{{"honest-1", 0}, {"honest-2", 0}, {"honest-3", 0}, {"cheat-1", 1}, {"cheat-2", 2}, {"cheat-3", 3}}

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
	for _, c := range channels {
		record := &pb.Channel{Name: c.name, Account: c.account, StreamKeyHash: keyOf(c.name), Certificate: canon.Marshal(&proof.Channel{Name: c.name})}
		do(admin, &moneyv1.Command{Change: &moneyv1.Command_CreateChannel{CreateChannel: record}})
	}
	do(admin, &moneyv1.Command{Change: &moneyv1.Command_CreateOperator{CreateOperator: &pb.CreateOperatorRequest{Name: "north", Key: keyOf("north")}}})
	do(admin, &moneyv1.Command{Change: &moneyv1.Command_FundOperator{FundOperator: &pb.FundOperatorRequest{RequestId: "north", Operator: "north", Amount: 1e8}}})
	for _, who := range workers {
		join := &pb.JoinWorkerRequest{RequestId: who.name, Operator: "north", Worker: keyOf(who.name), Consent: []byte("checked")}
		do(&moneyv1.Caller{Key: keyOf("north")}, &moneyv1.Command{Change: &moneyv1.Command_JoinWorker{JoinWorker: &moneyv1.Join{Request: join}}})
	}
}

// fileVerdict is a referee that tells both groups and no gateway. It may die as soon as one group has answered.
func (w *world) fileVerdict(cheat worker, s *segment) {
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
	w.tasks.Go(func() { done(callCell(ctx, w, atReferee, verdict, (*cellLeader).fileVerdict)) })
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
			return callCell(ctx, w, atStaff, r, (*cellLeader).stopChannel)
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
