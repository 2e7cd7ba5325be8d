package lab

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
	"sync"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

const (
	syncEvery = 50 * time.Millisecond
	// inspectRounds is short enough to see each book's voids after it closes, and before its draw drops them.
	inspectRounds = 3
	callTimeout   = 60 * time.Second
	// redeemRounds is how long workers, and gateways for absent workers, get to redeem after a draw.
	redeemRounds = 12
)

// followLedger records draws, and brackets each ban.
func (h *Host) followLedger(ctx context.Context) {
	unbanned := map[proof.Key]uint32{}
	for i, w := range h.run.Workers {
		unbanned[w.Key] = uint32(i)
	}
	request := &tombolav1.SyncRequest{DrawsFrom: 1}
	for lastAsked := h.clock.Now(); h.clock.Sleep(ctx, h.clock.Now()+syncEvery); {
		asked := h.clock.Now()
		view, err := h.Cluster.Admin.Sync(ctx, request)
		if err != nil {
			continue
		}
		now := h.clock.Now()
		for _, d := range view.Draws {
			h.record.Write(&record.Draw{At: now, Round: ticket.Round(d.Round), Seed: ticket.Seed(d.Seed)})
			request.DrawsFrom = d.Round + 1
		}
		for _, w := range view.Workers {
			if i, ok := unbanned[proof.Key(w.Key)]; ok && w.Standing == tombolav1.Worker_STANDING_BANNED {
				h.record.Write(&record.Ban{Worker: i, After: lastAsked, By: now})
				delete(unbanned, proof.Key(w.Key))
			}
		}
		request.Version, lastAsked = view.Version, asked
	}
}

func (h *Host) topUp(ctx context.Context) {
	var calls sync.WaitGroup
	for i, t := range h.Plan.TopUps {
		calls.Go(func() {
			if !h.clock.Sleep(ctx, t.At) {
				return
			}
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			e := &record.Funding{Account: uint32(t.Account), Deposit: t.Deposit, Reserve: t.Reserve, Sent: h.clock.Now()}
			_, err := h.Cluster.Admin.FundAccount(ctx, &tombolav1.FundAccountRequest{
				RequestId: fmt.Sprint("top-up/", i), Account: h.Plan.Accounts[t.Account].Name, Deposit: t.Deposit, Reserve: t.Reserve,
			})
			if e.Received = h.clock.Now(); err != nil {
				e.Error = err.Error()
			}
			h.record.Write(e)
		})
	}
	calls.Wait()
}

// suspendChannels uses the command that staff would, since that knows whom to call in an outage.
func (h *Host) suspendChannels(ctx context.Context) {
	var calls sync.WaitGroup
	for _, s := range h.Plan.Suspensions {
		calls.Go(func() {
			if !h.clock.Sleep(ctx, s.At) {
				return
			}
			c := &h.Plan.Channels[s.Channel]
			e := &record.Suspension{Channel: uint32(c.Index), Sent: h.clock.Now()}
			output, err := exec.CommandContext(ctx, h.Cluster.Binary, "channel", "suspend", c.Name,
				"--account", h.Plan.Accounts[c.Account].Name, "--dir", string(h.Cluster.Folder)).CombinedOutput()
			if e.Received = h.clock.Now(); err != nil {
				e.Error = fmt.Sprintf("%v: %s", err, output)
				slog.Warn("a suspension failed", "channel", c.Name, "error", e.Error)
			}
			h.record.Write(e)
		})
	}
	calls.Wait()
}

func (h *Host) inspect(ctx context.Context) (*record.Inspection, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	sent := h.clock.Now()
	ledger, err := h.Cluster.Admin.Inspect(ctx, &tombolav1.InspectRequest{Books: true})
	if err != nil {
		return nil, fmt.Errorf("inspect the ledger: %w", err)
	}
	return &record.Inspection{Sent: sent, Received: h.clock.Now(), Ledger: ledger}, nil
}

func (h *Host) inspectOften(ctx context.Context) {
	every := time.Second
	for at := h.clock.Now(); at < h.Plan.Duration && h.clock.Sleep(ctx, at); at = h.clock.Now() + every {
		if e, err := h.inspect(ctx); err == nil {
			h.record.Write(e)
			// A large ledger is asked less often, so that the asking does not become the load.
			every = max(inspectRounds*time.Duration(e.Ledger.Rules.RoundMs)*time.Millisecond, 30*(e.Received-e.Sent))
		}
	}
}

// settle waits until the books of the load have been drawn, paid and refunded, or the scenario's timeout passes.
// Whatever that is, the last inspection waits for the books that cells still hold.
func (h *Host) settle(ctx context.Context) error {
	first, err := h.inspect(ctx)
	if err != nil {
		return err
	}
	h.record.Write(first)
	round := time.Duration(first.Ledger.Rules.RoundMs) * time.Millisecond
	var lastDraw, claimsFrom uint64
	for _, b := range first.Ledger.Books {
		if b.State == tombolav1.Book_STATE_ESCROWED {
			lastDraw = max(lastDraw, b.Draw)
		}
	}
	// Even with no timeout, the last voids need two rounds to reach the ledger.
	deadline := max(h.Plan.Duration+scenario.Seconds(h.Plan.SettleS), first.Received+2*round)
	for h.clock.Sleep(ctx, min(deadline, h.clock.Now()+inspectRounds*round)) {
		held := h.clock.Now() < first.Received+handoverTimeout && h.cellsHoldBooks(ctx)
		if held {
			deadline = max(deadline, h.clock.Now()+round)
		}
		e, err := h.inspect(ctx)
		if err != nil {
			return err
		}
		unpaid := slices.ContainsFunc(e.Ledger.Books, func(b *tombolav1.Book) bool {
			return b.State == tombolav1.Book_STATE_ESCROWED && b.Draw <= lastDraw
		})
		waits := slices.ContainsFunc(e.Ledger.Books, func(b *tombolav1.Book) bool { return b.AwaitsVoids && b.Draw <= lastDraw })
		if waits {
			claimsFrom = e.Ledger.Round
		}
		e.Settled = !unpaid || e.Ledger.Round >= max(lastDraw, claimsFrom)+redeemRounds
		refunding := slices.ContainsFunc(e.Ledger.Books, func(b *tombolav1.Book) bool {
			return b.Payment != nil && b.Draw <= lastDraw && (b.Charge == tombolav1.Book_CHARGE_OPEN || b.Charge == tombolav1.Book_CHARGE_FLAGGED)
		})
		e.Final = !held && (e.Settled && !refunding || e.Sent >= deadline)
		if h.record.Write(e); e.Final {
			break
		}
	}
	return ctx.Err()
}
