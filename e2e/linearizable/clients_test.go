package linearizable

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var start = time.Now()

func now() int64 { return int64(time.Since(start)) }

func pause(most time.Duration) { time.Sleep(rand.N(most)) }

// A history holds calls that all have answers, since the client repeats each until it has one.
type history struct {
	mu  sync.Mutex
	ops []porcupine.Operation
}

func (h *history) add(called int64, op operation) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ops = append(h.ops, porcupine.Operation{Input: op, Call: called, Return: now()})
}

// A watcher follows the draws.
type watcher struct {
	history
	admin *client.Client
	round atomic.Uint64
	asked int64
}

func (w *watcher) look(ctx context.Context) error {
	asked, known := now(), w.round.Load()
	view, err := w.admin.Sync(ctx, &pb.SyncRequest{DrawsFrom: known + 1})
	if err != nil {
		return err
	}
	if view.Round < known {
		return fmt.Errorf("the ledger went back from round %d to round %d", known, view.Round)
	}
	for _, d := range view.Draws {
		w.add(w.asked, draw{d.Round, ticket.Seed(d.Seed)})
		w.round.Store(d.Round)
	}
	w.asked = asked
	return nil
}

// A judge is a referee that is always wrong, and an admin who puts it right.
type judge struct {
	history
	cluster          *cluster.Cluster
	ledger           *client.Client
	referee, suspect *identity.Identity
	job              proof.Job
}

func (j *judge) convictAndOverturn(ctx context.Context) error {
	pause(10 * round)
	j.job.Position++
	signed := func(by *identity.Identity) []byte {
		r := &proof.Receipt{Job: j.job, Output: proof.Hash(by.Key()), Worker: by.Key()}
		by.Sign(j.cluster.Network.Key, r)
		return canon.Marshal(r)
	}
	called := now()
	conviction, err := j.ledger.Convict(ctx, &pb.ConvictRequest{Receipt: signed(j.suspect), Verdict: signed(j.referee)})
	if j.add(called, convict{}); err != nil {
		return err
	}
	pause(6 * round)
	called = now()
	_, err = j.cluster.Admin.Overturn(ctx, &pb.OverturnRequest{Id: conviction.Id})
	j.add(called, overturn{})
	return err
}

// A customer is one account's traffic, with connections of its own, so that customers differ on who leads.
type customer struct {
	history
	name           string
	cluster        *cluster.Cluster
	admin, gateway *client.Client
	run            *identity.Identity
	watcher        *watcher
	// wins holds each acknowledged *pb.Payment, by book.
	wins sync.Map
	// held holds the books that the ledger said it was holding for the suspect.
	held sync.Map
}

func (c *customer) fund(ctx context.Context) error {
	// It is a little less than the buyers want, so that they are sometimes refused.
	pause(300 * time.Millisecond)
	called, amount := now(), 1+rand.Uint64N(prize)
	_, err := c.admin.FundAccount(ctx, &pb.FundAccountRequest{Account: c.name, Deposit: amount})
	c.add(called, fund{amount})
	return err
}

func (c *customer) read(ctx context.Context) error {
	pause(60 * time.Millisecond)
	called := now()
	a, err := c.admin.GetAccount(ctx, &pb.GetAccountRequest{Account: c.name})
	c.add(called, read{balances{a.GetFunded(), a.GetDeposit(), a.GetEscrow(), a.GetPaid()}})
	return err
}

// useBook takes a book through its life. Voids and redemptions race with the draw and with each other.
func (c *customer) useBook(ctx context.Context, buyer int) error {
	pause(round)
	op, err := c.buy(ctx, buyer)
	if err != nil || op.answer != sold {
		return err
	}
	calls, ctx := errgroup.WithContext(ctx)
	for range 2 {
		calls.Go(func() error {
			pause(4 * round)
			return c.void(ctx, op, rand.IntN(tickets))
		})
	}
	// Two workers hold each ticket, as if two gateways had shared the book.
	for worker := range c.cluster.Workers {
		calls.Go(func() error {
			for _, t := range append(rand.Perm(tickets), rand.IntN(tickets)) {
				if err := c.redeem(ctx, op, t, worker); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

func (c *customer) buy(ctx context.Context, buyer int) (buy, error) {
	op, run := buy{buyer: buyer, draw: c.watcher.round.Load() + 1 + rand.Uint64N(4), answer: tooLate}, c.run.Key()
	cryptorand.Read(op.id[:])
	called := now()
	reply, err := c.gateway.BuyBooks(ctx, &pb.BuyBooksRequest{Run: run[:], Orders: []*pb.BuyBooksRequest_Order{
		{Id: op.id[:], Account: c.name, Least: prize, Most: prize, Draw: op.draw},
	}})
	switch {
	case err != nil:
		return op, err
	case reply.Sales[0].NoFunds:
		op.answer = noFunds
	case reply.Sales[0].Refusal == "":
		op.answer = sold
	}
	c.add(called, op)
	return op, nil
}

func (c *customer) void(ctx context.Context, b buy, t int) error {
	called, run := now(), c.run.Key()
	// Each call has its own sequence, as a gateway's has. With an earlier one's it could be a repeat, and get that answer.
	reply, err := c.gateway.Report(ctx, &pb.ReportRequest{Run: run[:], Sequence: uint64(called), Voids: []*pb.ReportRequest_Voids{
		{Book: b.id[:], Slices: []*pb.Slice{{Offset: uint64(t) * ticketPrice, Size: ticketPrice}}},
	}})
	late := len(reply.GetTooLate()) > 0
	if c.add(called, void{b.buyer, t, !late}); late {
		c.add(called, wasDrawn{b.buyer})
	}
	return err
}

// redeem tries a ticket until its book has been drawn.
func (c *customer) redeem(ctx context.Context, b buy, t, worker int) error {
	signed := &ticket.Ticket{Book: b.id, Slice: ticket.Slice{Offset: ticket.Amount(t) * ticketPrice, Size: ticketPrice}, Worker: c.cluster.Workers[worker].Key}
	c.run.Sign(c.cluster.Network.Key, signed)
	answers := map[connect.Code]answer{connect.CodeOutOfRange: early, connect.CodeFailedPrecondition: lost, connect.CodeAlreadyExists: taken}
	for {
		called, op := now(), redeem{buyer: b.buyer, ticket: t, worker: worker, answer: paid}
		payment, err := c.gateway.Redeem(ctx, &pb.RedeemRequest{Ticket: canon.Marshal(signed)})
		if err == nil {
			to := slices.IndexFunc(c.cluster.Workers, func(n *cluster.Node) bool { return bytes.Equal(n.Key[:], payment.Worker) })
			op.receipt = receipt{to, payment.Offset, payment.Amount, payment.Round}
			c.wins.LoadOrStore(b.id, payment)
		} else if strings.Contains(err.Error(), "wins are held") {
			op.answer = held
			c.held.Store(b.id, nil)
		} else if op.answer = answers[connect.CodeOf(err)]; op.answer == "" {
			return fmt.Errorf("redeem a ticket of book %s: %w", b.id, err)
		}
		if c.add(called, op); op.answer != early {
			return nil
		}
		pause(2 * round)
	}
}
