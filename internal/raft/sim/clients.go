package sim

import (
	"fmt"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/proof"
)

const (
	account  = "account"
	operator = "operator"
	// operatorFunds covers the workers' bonds.
	operatorFunds = 1 << 40
	// Every book is cut into tickets of ticketSize.
	ticketSize = 10
)

var (
	// One caller plays every part.
	callerKey, runKey = proof.Key{6}, proof.Key{2}
	caller            = &moneyv1.Caller{Key: callerKey[:], Admin: true, Gateway: "gateway"}
	workers           = [...]proof.Key{{3}, {4}, suspect}
	// Only this worker is convicted, so the others go on winning once its ban is for good.
	suspect = proof.Key{5}
)

func rules() *pb.Rules {
	r := money.DefaultRules()
	r.BookRounds, r.UnlockRounds, r.ClaimRounds, r.HoldRounds = 6, 8, 20, 25
	return r
}

func setup() []*moneyv1.Command {
	commands := []*moneyv1.Command{
		{Change: &moneyv1.Command_Found{Found: rules()}},
		{Change: &moneyv1.Command_CreateAccount{CreateAccount: &pb.CreateAccountRequest{Name: account, Owner: callerKey[:]}}},
		{Change: &moneyv1.Command_FundAccount{FundAccount: &pb.FundAccountRequest{RequestId: "first", Account: account, Deposit: 400, Reserve: 100}}},
		{Change: &moneyv1.Command_CreateOperator{CreateOperator: &pb.CreateOperatorRequest{Name: operator, Key: callerKey[:]}}},
		{Change: &moneyv1.Command_FundOperator{FundOperator: &pb.FundOperatorRequest{RequestId: "bonds", Operator: operator, Amount: operatorFunds}}},
		{Change: &moneyv1.Command_StartRun{StartRun: &pb.StartRunRequest{Run: runKey[:], LinkAddress: "gateway:1", Url: "http://gateway"}}},
		{Change: &moneyv1.Command_Report{Report: &pb.ReportRequest{Run: runKey[:], Sequence: 1}}}, // No draw waits for its voids.
	}
	for _, key := range workers {
		join := &pb.JoinWorkerRequest{RequestId: key.String(), Operator: operator, Worker: key[:], Consent: []byte("checked before the log")}
		commands = append(commands, &moneyv1.Command{Change: &moneyv1.Command_JoinWorker{JoinWorker: &moneyv1.Join{Request: join}}})
	}
	return commands
}

// work starts the clients. They repeat requests freely, and some of what they ask for is cheating.
func (w *world) work() {
	w.every(15*time.Millisecond, func() bool {
		g := pick[core.GroupID](w, 0, 1)
		switch {
		case w.chance(0.3):
			w.read(w.leader(g), g)
		case g == 1:
			w.propose(w.leader(g), g, nil, func(money.Result) {})
		}
		return !w.idle
	})
	steps, next := setup(), 0
	w.every(25*time.Millisecond, func() bool {
		if step := next; step < len(steps) {
			w.command(steps[step], func(r money.Result) {
				require(r.Err == nil, "setting up: %v", r.Err)
				next = max(next, step+1)
			})
		} else {
			pick(w, w.draw, w.draw, w.buy, w.registerTickets, w.void, w.redeem, w.redeem, w.redeem, w.moveFunds)()
		}
		return !w.idle
	})
	w.every(400*time.Millisecond, func() bool {
		if next == len(steps) {
			w.judge()
		}
		return !w.idle
	})
}

func (w *world) command(cmd *moneyv1.Command, acknowledged func(money.Result)) {
	cmd.Caller = caller
	entry := money.Encode(cmd)
	w.propose(w.leader(0), 0, entry, acknowledged)
	if w.chance(0.15) {
		w.after(w.upTo(time.Second), func() { w.propose(w.leader(0), 0, entry, acknowledged) })
	}
}

func ignore(money.Result) {}

func (w *world) random(n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(w.rand.Uint32())
	}
	return data
}

func (w *world) draw() {
	w.command(&moneyv1.Command{Change: &moneyv1.Command_Draw{Draw: &pb.Draw{Round: w.bank.round() + 1, Seed: w.random(len(ticket.Seed{}))}}}, ignore)
}

func (w *world) buy() {
	size := ticketSize * pick[uint64](w, 1, 4)
	order := &pb.BuyBooksRequest_Order{
		Id: w.random(len(ticket.BookID{})), Account: account, Rerun: w.chance(0.2),
		Least: size, Most: size, Draw: w.bank.round() + pick[uint64](w, 1, 2, 4),
	}
	request := &pb.BuyBooksRequest{Run: runKey[:], Orders: []*pb.BuyBooksRequest_Order{order}}
	w.command(&moneyv1.Command{Change: &moneyv1.Command_BuyBooks{BuyBooks: request}}, ignore)
}

// ticket returns a ticket of a recent book: mostly the winner, if the book is drawn.
func (w *world) ticket() (*book, *pb.Slice) {
	books := w.bank.books
	if len(books) == 0 {
		return nil, nil
	}
	b := pick(w, books[max(0, len(books)-5):]...)
	at, drawn := w.bank.point(b)
	if !drawn || w.chance(0.2) {
		at = w.rand.Uint64N(uint64(b.Prize))
	}
	return b, &pb.Slice{Offset: at - at%ticketSize, Size: ticketSize}
}

// void also plays a gateway that has seen the draw, and would rather not pay.
func (w *world) void() {
	if b, slice := w.ticket(); b != nil {
		report := &pb.ReportRequest{Run: runKey[:], Voids: []*pb.ReportRequest_Voids{{Book: b.ID[:], Slices: []*pb.Slice{slice}}}}
		w.command(&moneyv1.Command{Change: &moneyv1.Command_Report{Report: report}}, ignore)
	}
}

// registerTickets sends some tickets of a book, before or after its draw. Any node may drop the losers, however far behind it is.
func (w *world) registerTickets() {
	b, _ := w.ticket()
	if b == nil {
		return
	}
	var stubs []*pb.Stub
	for offset := uint64(0); offset < uint64(b.Prize); offset += ticketSize {
		if w.chance(0.6) {
			stubs = append(stubs, &pb.Stub{Book: b.ID[:], Offset: offset, Size: ticketSize, Worker: new(pick(w, workers[:]...))[:]})
		}
	}
	request := &pb.LodgeRequest{Run: runKey[:], Stubs: slices.Clone(stubs)}
	if h := pick(w, w.hosts...); h.up() {
		h.machines[0].money.DropLosers(request)
		w.counts["loser dropped"] += len(stubs) - len(request.Stubs)
	}
	w.command(&moneyv1.Command{Change: &moneyv1.Command_Lodge{Lodge: &moneyv1.TicketRegistration{Request: request, Entropy: w.random(32)}}}, func(money.Result) {
		if w.bank.round() <= uint64(b.Draw)+rules().ClaimRounds {
			w.bank.registered = append(w.bank.registered, stubs...)
		}
	})
}

// redeem gives every ticket to any worker, as two processes that shared a book would.
func (w *world) redeem() {
	b, slice := w.ticket()
	if b == nil {
		return
	}
	worker := pick(w, workers[:]...)
	claim := &moneyv1.Claim{Book: b.ID[:], Slice: slice, Worker: worker[:], Run: runKey[:]}
	w.command(&moneyv1.Command{Change: &moneyv1.Command_Redeem{Redeem: claim}}, func(r money.Result) {
		if r.Err == nil {
			w.counts["win"]++
			w.bank.wins = append(w.bank.wins, r.Reply.(*pb.Payment))
		}
	})
}

func (w *world) moveFunds() {
	id := fmt.Sprint(w.rand.Uint64())
	if w.chance(0.7) {
		fund := &pb.FundAccountRequest{RequestId: id, Account: account, Deposit: 30, Reserve: 5}
		w.command(&moneyv1.Command{Change: &moneyv1.Command_FundAccount{FundAccount: fund}}, ignore)
		return
	}
	withdraw := &pb.WithdrawFundsRequest{RequestId: id, Account: account, Deposit: 50}
	w.command(&moneyv1.Command{Change: &moneyv1.Command_WithdrawFunds{WithdrawFunds: withdraw}}, ignore)
}

// judge convicts or overturns, sometimes with evidence that was used before.
func (w *world) judge() {
	evidence := []byte{byte(w.rand.IntN(16))}
	if w.chance(0.5) {
		w.command(&moneyv1.Command{Change: &moneyv1.Command_Convict{Convict: &pb.Conviction{Id: evidence, Worker: suspect[:]}}}, ignore)
		return
	}
	if w.bank.ban.id != nil && w.chance(0.4) {
		evidence = w.bank.ban.id
	}
	w.command(&moneyv1.Command{Change: &moneyv1.Command_Overturn{Overturn: &pb.OverturnRequest{Id: evidence}}}, ignore)
}
