package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A bank keeps its own accounts from the commands and their replies, and holds the money machine to them.
type bank struct {
	world *world
	seeds []ticket.Seed
	// sealed holds the seeds that registrations have fixed ahead of their rounds.
	sealed map[ticket.Round]ticket.Seed
	books  []*book
	// fundings holds the request ids that have brought money in.
	fundings     map[string]bool
	funded, paid uint64
	// wins holds the payments that clients were told of.
	wins []*pb.Payment
	// registered holds the stubs whose registration clients were told of.
	registered []*pb.Stub
	ban        ban
	// evidence holds all that has been filed against the suspect.
	evidence map[string]bool
}

type book struct {
	ticket.Book
	// voids holds the tickets that were voided before the draw, by offset.
	voids map[uint64]bool
	// stubs holds the first that was registered of each ticket, by offset. The machine keeps only the winner.
	stubs   map[uint64]*pb.Stub
	payment *pb.Payment
	// held is the suspect's winner while its bond is held. forfeited says that such a win went back.
	held      *pb.Stub
	forfeited bool
}

func newBank(w *world) *bank {
	return &bank{world: w, fundings: map[string]bool{}, evidence: map[string]bool{}, sealed: map[ticket.Round]ticket.Seed{}}
}

func (k *bank) round() uint64 { return uint64(len(k.seeds)) }

func (k *bank) book(id []byte) *book {
	for _, b := range k.books {
		if bytes.Equal(b.ID[:], id) {
			return b
		}
	}
	return nil
}

func (k *bank) point(b *book) (point uint64, drawn bool) {
	if uint64(b.Draw) > k.round() {
		return 0, false
	}
	return uint64(b.Point(k.seeds[b.Draw-1])), true
}

// claimable reports whether the book can still cost its account the prize.
func (k *bank) claimable(b *book) bool {
	point, drawn := k.point(b)
	if !drawn {
		return len(b.voids) < int(b.Prize/ticketSize)
	}
	return b.held != nil || b.payment == nil && !b.forfeited && !b.voids[point-point%ticketSize] && k.round() <= uint64(b.Draw)+rules().ClaimRounds
}

// audit sees each command once, when the first node has applied it.
func (k *bank) audit(entry []byte, result money.Result, m *money.Machine) {
	var cmd moneyv1.Command
	require(proto.Unmarshal(entry, &cmd) == nil, "a command changed on its way")
	switch c := cmd.Change.(type) {
	case *moneyv1.Command_Redeem:
		k.auditClaim(m, c.Redeem, result)
	case *moneyv1.Command_Report:
		for _, voids := range c.Report.Voids {
			k.auditVoid(voids, result.Reply.(*pb.ReportResponse))
		}
	case *moneyv1.Command_Draw:
		if result.Err == nil {
			k.seeds = append(k.seeds, cmp.Or(k.sealed[ticket.Round(c.Draw.Round)], ticket.Seed(c.Draw.Seed)))
			k.forfeitIfDue()
			k.payRegistered()
		}
	case *moneyv1.Command_Convict:
		k.convict(c.Convict.Id, result)
	case *moneyv1.Command_Overturn:
		k.overturn(c.Overturn.Id, result)
	case *moneyv1.Command_Lodge:
		require(result.Err == nil, "a registration was refused: %v", result.Err)
		k.registerTickets(c.Lodge)
	case *moneyv1.Command_BuyBooks:
		b := &book{voids: map[uint64]bool{}, stubs: map[uint64]*pb.Stub{}}
		if sold := canon.Unmarshal(result.Reply.(*pb.BuyBooksResponse).Sales[0].Book, &b.Book) == nil; sold && k.book(b.ID[:]) == nil {
			k.books = append(k.books, b)
		}
	case *moneyv1.Command_FundAccount:
		k.fund(c.FundAccount.RequestId, c.FundAccount.Deposit+c.FundAccount.Reserve)
	case *moneyv1.Command_FundOperator:
		k.fund(c.FundOperator.RequestId, c.FundOperator.Amount)
	}
	k.auditTotals(m)
}

func (k *bank) registerTickets(l *moneyv1.TicketRegistration) {
	for _, stub := range l.Request.Stubs {
		b := k.book(stub.Book)
		if _, sealed := k.sealed[b.Draw]; !sealed {
			k.sealed[b.Draw] = ticket.Seed(proof.Sum(slices.Concat([]byte("tombola/seed/1\x00"), binary.BigEndian.AppendUint64(nil, uint64(b.Draw)), l.Entropy)))
		}
		b.stubs[stub.Offset] = cmp.Or(b.stubs[stub.Offset], stub)
	}
	k.payRegistered()
}

// payRegistered counts the wins that are owed with nobody asking.
func (k *bank) payRegistered() {
	for _, b := range k.books {
		point, drawn := k.point(b)
		if stub := b.stubs[point-point%ticketSize]; drawn && stub != nil && k.claimable(b) && !k.withhold(b, stub) {
			k.world.counts["registered win"]++
			k.pay(b, stub)
		}
	}
}

func (k *bank) pay(b *book, winner *pb.Stub) {
	b.payment = &pb.Payment{Book: b.ID[:], Worker: winner.Worker, Amount: uint64(b.Prize), Round: k.round(), Offset: winner.Offset}
	k.paid += uint64(b.Prize)
}

func (k *bank) fund(id string, amount uint64) {
	if !k.fundings[id] {
		k.fundings[id] = true
		k.funded += amount
	}
}

func (k *bank) auditVoid(voids *pb.ReportRequest_Voids, reply *pb.ReportResponse) {
	b := k.book(voids.Book)
	if _, drawn := k.point(b); drawn {
		k.world.counts["late void"]++
		require(len(reply.TooLate) == 1, "a void of book %s was accepted after its draw", b.ID)
	} else {
		b.voids[voids.Slices[0].Offset] = true
	}
}

func (k *bank) auditClaim(m *money.Machine, claim *moneyv1.Claim, result money.Result) {
	b := k.book(claim.Book)
	point, drawn := k.point(b)
	owed := drawn && claim.Slice.Offset == point-point%ticketSize && k.claimable(b)
	payment, _ := result.Reply.(*pb.Payment)
	switch {
	case owed && k.withhold(b, &pb.Stub{Worker: claim.Worker, Offset: claim.Slice.Offset}):
		require(result.Err != nil, "book %s paid a convict's win", b.ID)
	case owed:
		require(payment.GetAmount() == uint64(b.Prize), "a winner of book %s was not paid in full: %v", b.ID, result.Err)
		b.payment = payment
		k.paid += payment.Amount
	case result.Err == nil:
		k.world.counts["repeated claim"]++
		require(b.payment != nil, "book %s paid a ticket that had not won", b.ID)
		k.auditTotals(m) // A second payment shows here.
		require(bytes.Equal(payment.GetWorker(), b.payment.Worker), "book %s paid the wrong holder of its winner", b.ID)
		require(proto.Equal(payment, b.payment) && bytes.Equal(claim.Worker, payment.Worker), "book %s gave two different receipts", b.ID)
	}
}

func (k *bank) auditTotals(m *money.Machine) {
	state, err := m.Inspect(&pb.InspectRequest{})
	require(err == nil, "the ledger cannot be read: %v", err)
	var held, escrow, won, liable uint64
	for _, a := range state.Accounts {
		held += a.Deposit + a.Reserve + a.Escrow + a.Unlocking + a.Withdrawn
		escrow += a.Escrow
		require(max(a.Deposit, a.Reserve, a.Escrow) <= a.Funded, "account %s has overspent", a.Name)
	}
	for _, o := range state.Operators {
		held += o.Balance + o.Unlocking + o.Withdrawn
	}
	for _, worker := range state.Workers {
		held += worker.Bond
		won += worker.Won
	}
	for _, b := range k.books {
		if k.claimable(b) {
			liable += uint64(b.Prize)
		}
	}
	require(won >= k.paid, "a registered win was not paid: workers have won %d, and are owed %d", won, k.paid)
	require(won == k.paid, "a book paid twice: workers have won %d, from books worth %d", won, k.paid)
	k.auditBan(state)
	held += state.Burnt
	require(held == k.funded, "money is not conserved: %d came in, and the ledger holds %d", k.funded, held)
	require(escrow == liable, "escrow is %d, but the books can pay %d", escrow, liable)
}

func (k *bank) checkWins(m *money.Machine) {
	if len(k.books) == 0 {
		return
	}
	// The stubs as they were sent, before any leader dropped some.
	for _, stub := range k.registered {
		b := k.book(stub.Book)
		if point, drawn := k.point(b); drawn && point-point%ticketSize == stub.Offset && !b.voids[stub.Offset] && b.held == nil && !b.forfeited {
			require(b.payment != nil, "a registered win was not paid: book %s", b.ID)
			k.wins = append(k.wins, b.payment)
		}
	}
	k.registered = nil
	state, err := m.Inspect(&pb.InspectRequest{Books: true})
	require(err == nil, "the ledger cannot be read: %v", err)
	for _, win := range k.wins {
		present := slices.ContainsFunc(state.Books, func(b *pb.Book) bool { return bytes.Equal(b.Id, win.Book) && proto.Equal(b.Payment, win) })
		require(present, "the acknowledged win of book %x is gone", win.Book)
	}
}
