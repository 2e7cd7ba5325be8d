package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	callTimeout = 3 * time.Second
	// eagerPoll is the pace of a worker that has no link yet. Its wait grows to a round.
	eagerPoll = 100 * time.Millisecond
	// unknownRound stands for a round until the ledger has told its rules.
	unknownRound = time.Second
)

// ErrBanned ends a convict once its bond is forfeited. Until then it goes on redeeming its wins, in case of an overturn.
var ErrBanned = errors.New("this worker was convicted of a wrong output, and its key is banned for good")

func (w *worker) checkCell(ctx context.Context) (err error) {
	if w.wallet != nil && w.cfg.Cell != 0 {
		return errors.New("worker.cell is only for a referee; the network's staff choose an operator's cells")
	}
	if w.cfg.Cell, err = client.ResolveCell(ctx, w.network, w.id, w.cfg.Cell); err != nil {
		return err
	}
	if err := w.network.CheckCell(w.cfg.Cell); err != nil {
		return fmt.Errorf("worker.cell: %w", err)
	}
	return nil
}

// follow polls the ledger until ctx ends or the worker cannot go on.
func (w *worker) follow(ctx context.Context) error {
	var diskFailed <-chan struct{}
	if w.wallet != nil {
		diskFailed = w.wallet.Done()
	}
	lastLinked, troubled := time.Now(), false
	var backoff pace.Backoff
	for {
		began := time.Now()
		err := w.poll(ctx)
		// Only a referee has a certificate, and so only its key can be revoked.
		if errors.Is(err, ErrBanned) || client.Restored(err) || w.wallet == nil && connect.CodeOf(err) == connect.CodePermissionDenied {
			return err
		}
		if err != nil && !troubled && ctx.Err() == nil {
			if w.life.Load() == 0 {
				slog.Warn("waiting for the ledger; a new worker must first be joined by its operator", "error", err)
			} else {
				slog.Warn("no answer from the ledger; the worker goes on serving its gateways", "error", err)
			}
		}
		troubled = err != nil
		w.mu.Lock()
		w.trouble.noLedger = troubled
		w.mu.Unlock()
		wait := max(w.currentTerms().roundLength, eagerPoll)
		if patient := backoff.Gap(wait, time.Since(began)); w.health() == nil {
			lastLinked, wait = time.Now(), patient
		} else {
			wait = min(max(wait, unknownRound), eagerPoll+time.Since(lastLinked)/4)
		}
		select {
		case <-time.After(wait):
		case <-w.pollNow:
			pace.Sleep(ctx, eagerPoll-time.Since(began))
		case <-ctx.Done():
			return nil
		case <-diskFailed:
			return nil // Closing the wallet reports it.
		}
	}
}

func (w *worker) poll(ctx context.Context) error {
	request := &pb.PollRequest{LifeUnixMs: w.life.Load(), Cell: w.cfg.Cell}
	if w.wallet != nil {
		defer w.wallet.Flush()
		request.DrawsFrom = uint64(w.wallet.NextDraw())
	}
	call, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := w.ledger.Poll(call, request)
	if err != nil {
		return err
	}
	if isNews := w.life.Swap(reply.LifeUnixMs) != reply.LifeUnixMs; isNews && w.disputes != nil {
		w.background.Go(w.refileWithdrawals)
	}
	standing, heldUntil := reply.GetWorker().GetStanding(), reply.GetWorker().GetHeldUntil()
	banned := standing == pb.Worker_STANDING_BANNED
	switch was := w.currentTerms(); {
	case banned && heldUntil == 0:
		return ErrBanned
	case banned && !was.banned:
		slog.Error("this worker was convicted of a wrong output and gets no jobs; if that is a mistake, ask the network's staff to overturn it",
			"bond_held_for", time.Duration(heldUntil-reply.Round)*time.Duration(reply.GetRules().GetRoundMs())*time.Millisecond)
	case !banned && was.banned:
		slog.Info("this worker's conviction was overturned")
	}
	w.mu.Lock()
	w.trouble.standing = causeInRecord(reply.GetWorker())
	w.terms = terms{
		rate:        ticket.Rate(reply.GetWorker().GetRate()),
		round:       max(w.terms.round, ticket.Round(reply.Round)),
		roundLength: time.Duration(reply.GetRules().GetRoundMs()) * time.Millisecond,
		learned:     time.Now(),
		banned:      banned,
		cellKey:     reply.CellKey,
	}
	w.mu.Unlock()
	if w.wallet != nil {
		w.wallet.Reached(w.currentTerms().round)
	}
	if standing == pb.Worker_STANDING_RETIRED {
		reply.Gateways = nil
	}
	w.heedEngines(call, reply.Engines)
	w.steer(reply.Gateways)
	if request.DrawsFrom == 0 || uint64(w.wallet.NextDraw()) < request.DrawsFrom {
		return nil // No ticket, or one with an earlier draw has just come.
	}
	return w.collect(call, reply.Draws)
}

// collect redeems the winners of the draws, in order. Whatever fails is tried again after the next poll.
func (w *worker) collect(ctx context.Context, draws []*pb.Draw) error {
	for _, draw := range draws {
		if len(draw.Seed) != len(ticket.Seed{}) {
			return errors.New("the ledger sent a malformed draw")
		}
		var prizes []ticket.Amount
		for _, winner := range w.wallet.Winners(ticket.Round(draw.Round), ticket.Seed(draw.Seed)) {
			payment, err := w.ledger.Redeem(ctx, &pb.RedeemRequest{Ticket: canon.Marshal(&winner)})
			switch {
			case client.Refused(err):
				slog.Info("a ticket that covers the winning point was not paid", "book", winner.Book, "error", err)
			case connect.CodeOf(err) == connect.CodeOutOfRange:
				return nil // The book waits for its gateway's voids, which is no trouble of the ledger's.
			case err != nil:
				return err
			case bytes.Equal(payment.Worker, winner.Worker[:]):
				slog.Info("won a prize", "book", winner.Book, "amount", payment.Amount)
				prizes = append(prizes, ticket.Amount(payment.Amount))
			}
		}
		w.wallet.Settle(ticket.Round(draw.Round), prizes)
		for _, prize := range prizes {
			wonAmount.Add(float64(prize))
		}
	}
	return nil
}
