package load

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	round = 2 * time.Second
	// Books are short, so that they are being drawn by the time that the measuring starts.
	bookRounds = 8
	// A gateway of 600 channels buys about a book and registers 120 stubs in each of these.
	registerEvery = 100 * time.Millisecond
	stubs         = 120
	accounts      = 1000
)

// A payee is a worker, with the tickets that will win.
type payee struct {
	id   *identity.Identity
	wins chan win
}

type win struct {
	draw   uint64
	ticket []byte
}

// startMoney makes the calls of gateways and workers to the money group.
func (t *traffic) startMoney(b *testing.B, secret *identity.Identity, network *identity.Network) {
	owner := identity.New()
	key := owner.Key()
	admin, operator := client.New(network, identity.Issue(secret.Signer, proof.RoleAdmin, "admin")), client.New(network, owner)
	_, err := admin.CreateOperator(t.ctx, &pb.CreateOperatorRequest{Name: "operator", Key: key[:]})
	require.NoError(b, err)
	_, err = admin.FundOperator(t.ctx, &pb.FundOperatorRequest{Operator: "operator", Amount: 1 << 50})
	require.NoError(b, err)

	var joining errgroup.Group
	joining.SetLimit(64)
	for i := range accounts {
		joining.Go(func() error {
			name := fmt.Sprint("account-", i)
			if _, err := admin.CreateAccount(t.ctx, &pb.CreateAccountRequest{Name: name, Owner: key[:]}); err != nil {
				return err
			}
			_, err := admin.FundAccount(t.ctx, &pb.FundAccountRequest{Account: name, Deposit: 1 << 40})
			return err
		})
	}
	payees := make([]payee, *workers)
	for i := range payees {
		payees[i] = payee{identity.New(), make(chan win, 256)}
		joining.Go(func() error {
			key, consent := payees[i].id.Key(), money.Consent(network.Key, payees[i].id.Signer, "operator")
			_, err := operator.JoinWorker(t.ctx, &pb.JoinWorkerRequest{Operator: "operator", Worker: key[:], Consent: consent})
			return err
		})
	}
	require.NoError(b, joining.Wait())

	for i := range *gateways {
		ledger, incarnation := client.New(network, identity.Issue(secret.Signer, proof.RoleGateway, fmt.Sprint("gateway-", i))), proof.NewSigner()
		key := incarnation.Key()
		_, err := ledger.StartRun(t.ctx, &pb.StartRunRequest{Run: key[:], LinkAddress: "gateway:7001", Url: "http://gateway:7000"})
		require.NoError(b, err)
		go t.pay(ledger, network.Key, incarnation, payees)
	}
	for _, p := range payees {
		go t.collect(client.New(network, p.id), p.wins)
	}
}

// pay is a gateway. It voids every other book, and gives all of the rest to one worker each.
func (t *traffic) pay(ledger *client.Client, network proof.Key, incarnation *proof.Signer, payees []payee) {
	key, rounds := incarnation.Key(), make(chan uint64, 1)
	go func() {
		var request pb.SyncRequest
		pace.Repeat(t.ctx, 250*time.Millisecond, func() {
			if reply, err := ledger.Sync(t.ctx, &request); t.ok(err) {
				request.Version = reply.Version
				select {
				case rounds <- reply.Round:
				default:
				}
			}
		})
	}()
	now, report := <-rounds, &pb.ReportRequest{Run: key[:], Sequence: 1}
	var last ticket.BookID
	for turn, tick := 1, time.Tick(registerEvery); t.ctx.Err() == nil; turn++ {
		<-tick
		select {
		case now = <-rounds:
		default:
		}
		var id ticket.BookID
		rand.Read(id[:])
		order := &pb.BuyBooksRequest_Order{Id: id[:], Account: fmt.Sprint("account-", mathrand.IntN(accounts)), Least: stubs, Most: stubs, Draw: now + bookRounds}
		if _, err := ledger.BuyBooks(t.ctx, &pb.BuyBooksRequest{Run: key[:], Orders: []*pb.BuyBooksRequest_Order{order}}); !t.ok(err) {
			continue
		}
		p := payees[mathrand.IntN(len(payees))]
		worker, register := p.id.Key(), &pb.LodgeRequest{Run: key[:]}
		// The first stub is the whole book, so that the winner is known. The others stand for the losers.
		register.Stubs = append(register.Stubs, &pb.Stub{Book: id[:], Size: stubs, Worker: worker[:]})
		for offset := range uint64(stubs - 1) {
			register.Stubs = append(register.Stubs, &pb.Stub{Book: last[:], Offset: offset, Size: 1, Worker: worker[:]})
		}
		last = id
		began := time.Now()
		if _, err := ledger.Lodge(t.ctx, register); t.ok(err) {
			t.registered.since(began)
		}
		if turn%2 == 0 {
			report.Voids = append(report.Voids, &pb.ReportRequest_Voids{Book: id[:], Slices: []*pb.Slice{{Size: stubs}}})
		} else {
			winner := &ticket.Ticket{Book: id, Slice: ticket.Slice{Size: stubs}, Worker: worker}
			incarnation.Sign(network, winner)
			p.wins <- win{order.Draw, canon.Marshal(winner)}
		}
		if turn%int(round/registerEvery) == 0 {
			_, err := ledger.Report(t.ctx, report)
			t.ok(err)
			report = &pb.ReportRequest{Run: key[:], Sequence: report.Sequence + 1}
		}
	}
}

// collect is a worker.
func (t *traffic) collect(ledger *client.Client, wins <-chan win) {
	time.Sleep(mathrand.N(round))
	var request pb.PollRequest
	var held []win
	pace.Repeat(t.ctx, round, func() {
		reply, err := ledger.Poll(t.ctx, &request)
		if !t.ok(err) {
			return
		}
		for request.DrawsFrom = reply.Round + 1; len(wins) > 0; {
			held = append(held, <-wins)
		}
		for ; len(held) > 0 && held[0].draw <= reply.Round; held = held[1:] {
			_, err := ledger.Redeem(t.ctx, &pb.RedeemRequest{Ticket: held[0].ticket})
			t.ok(err)
		}
	})
}
