package ledger

import (
	"context"
	"crypto/rand"
	"log/slog"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// found returns once the ledger has rules, which this node proposes if it is the first to lead.
func (s *service) found(ctx context.Context, dir string) {
	for s.machine.Stats().RoundMs == 0 && pace.Sleep(ctx, startupPoll) {
		// Past the read index request, a node that is only replaying its log has the rules.
		if s.readIndex(ctx) != nil || s.machine.Stats().RoundMs != 0 {
			continue
		}
		rules, err := foundingRules(dir)
		if err == nil {
			_, err = s.propose(ctx, &moneyv1.Command{Change: &moneyv1.Command_Found{Found: rules}})
		}
		if err != nil && pace.Sleep(ctx, time.Second) {
			slog.Error("could not found the ledger", "error", err)
		}
	}
}

// runRounds proposes each round a whole round's time after this node saw the one before it.
// Every node does so on its own monotonic clock, and the machine takes only the very next round.
// So rounds are never short, whoever leads, and an outage is not made up for.
func runRounds(ctx context.Context, machine *money.Machine, propose func(context.Context, *pb.Draw)) {
	for {
		seen := machine.Stats()
		roundGauge.Set(float64(seen.Round))
		booksGauge.Set(float64(seen.Books))
		gaugeFund(machine.FundTotals())
		if ctx.Err() != nil || !pace.Sleep(ctx, time.Duration(seen.RoundMs)*time.Millisecond) {
			return
		}
		if machine.Stats().Round == seen.Round {
			// A seed is never proposed twice: the first entry may have been seen and then lost.
			var seed ticket.Seed
			rand.Read(seed[:])
			propose(ctx, &pb.Draw{Round: seen.Round + 1, Seed: seed[:]})
		}
	}
}

func (s *service) proposeRound(ctx context.Context, draw *pb.Draw) {
	if !s.node.Status(moneyGroup).Leading {
		return
	}
	go func() { _ = s.awaitArchives(ctx) }() // A later draw then unlocks what most have. Each node reports its own archive's failure.
	length := time.Duration(s.machine.Stats().RoundMs) * time.Millisecond
	for began := time.Now(); s.voids.holds(draw.Round, length) && time.Since(began) < maxVoidWait; {
		if !pace.Sleep(ctx, voidPoll) {
			return
		}
	}
	accused, known := s.accusations()
	s.machine.KeepBonds(draw, accused, known)
	cmd := &moneyv1.Command{UnarchivedFrom: s.archives.Saved() + 1, Change: &moneyv1.Command_Draw{Draw: draw}}
	if _, err := s.propose(ctx, cmd); err != nil {
		slog.Debug("round not drawn", "round", draw.Round, "error", err)
	}
}
