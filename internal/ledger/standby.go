package ledger

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	standbyv1 "github.com/tombola-live/tombola/api/tombola/standby/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/standby"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// This file has both ends of standby money: the cell's, which gateways call, and the money group's, which the cell calls.

const (
	// releasePatience allows for an election in the cell, and for a few of its exchanges.
	releasePatience, releasePoll = 5 * time.Second, 10 * time.Millisecond
	// archivePatience is how long a sale or a handover waits for the archives. A disk that hangs must stop neither.
	archivePatience = 500 * time.Millisecond
)

// UseStandby is the cell's.
func (s *service) UseStandby(ctx context.Context, r *pb.UseStandbyRequest) (*pb.UseStandbyResponse, error) {
	if err := money.CheckStandbyUse(r); err != nil {
		return nil, err
	}
	if s.cell.Machine.Life() == 0 {
		r.LifeUnixMs = 0 // The cell has been restored, and may have sold its allowances already.
	}
	reply, err := s.cell.ProposeStandby(ctx, standby.Encode(&standbyv1.Command{Gateway: peerOf(ctx).Name, Change: &standbyv1.Command_Use{Use: r}}))
	if err != nil {
		return nil, err
	}
	answer := reply.(*pb.UseStandbyResponse)
	if slices.ContainsFunc(answer.Sales, func(sale *pb.BuyBooksResponse_Sale) bool { return len(sale.Book) > 0 }) {
		s.giveCellArchivesTime(ctx) // Workers can claim a ticket that a restore has lost, but not if it has lost the book.
	}
	return answer, s.signBooks(answer.Sales)
}

// giveCellArchivesTime waits until most have all of the cell's entries, but only for archivePatience.
func (s *service) giveCellArchivesTime(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	_ = s.cellArchives.Await(ctx, &moneyv1.Mark{Count: s.cell.Machine.Mark().Count}) // Each node reports its own archive's failure.
}

// exchangeStandby runs on every node, and acts while that leads the cell.
func (s *service) exchangeStandby(ctx context.Context) {
	s.cell.ExchangeStandby(ctx, func(ctx context.Context, r *pb.ExchangeStandbyRequest) (*pb.ExchangeStandbyResponse, error) {
		r.CatalogLifeUnixMs = s.catalogLife()
		return s.moneyGroup.StandbyFunds.ExchangeStandby(ctx, r)
	})
}

// ExchangeStandby is the money group's.
func (s *service) ExchangeStandby(ctx context.Context, r *pb.ExchangeStandbyRequest) (*pb.ExchangeStandbyResponse, error) {
	cell, err := s.callingCell(ctx, r.CatalogLifeUnixMs)
	if err != nil {
		return nil, err
	}
	plan, err := s.machine.PlanStandby(cell, r, s.withdrawals.byAccount())
	if err != nil {
		return nil, err
	}
	if plan.Exchange != nil {
		plan.Exchange.Entropy = make([]byte, len(ticket.Seed{}))
		rand.Read(plan.Exchange.Entropy)
		reply, err := s.propose(ctx, &moneyv1.Command{Change: &moneyv1.Command_ExchangeStandby{ExchangeStandby: plan.Exchange}})
		if err != nil {
			return nil, err
		}
		plan.Answer = reply.(*pb.ExchangeStandbyResponse)
		s.logUnopenedBooks(r.Entries)
	}
	if len(r.Entries) > 0 {
		ctx, cancel := context.WithTimeout(ctx, archivePatience)
		defer cancel()
		_ = s.awaitArchives(ctx) // Each node reports its own archive's failure.
	}
	plan.Answer.Limits = plan.Limits
	return plan.Answer, nil
}

func (s *service) logUnopenedBooks(entries []*pb.StandbyEntry) {
	for _, entry := range entries {
		for _, b := range entry.Books {
			if !s.machine.HasBook(b.Id) {
				slog.Error("a restore has lost the money behind a book that the cell sold, and the fund cannot advance it, so its tickets cannot win",
					"account", b.Account, "book", hex.EncodeToString(b.Id), "prize", b.Prize)
			}
		}
	}
}

// WithdrawFunds has the cell release the standby money that it needs.
func (s *service) WithdrawFunds(ctx context.Context, r *pb.WithdrawFundsRequest) (*pb.Account, error) {
	patience, cancel := context.WithTimeout(ctx, releasePatience)
	defer cancel()
	defer s.withdrawals.remove(r)
	for {
		account, err := change[*pb.Account](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_WithdrawFunds{WithdrawFunds: r}})
		if !errors.Is(err, money.ErrStandbyNotReleased) {
			return account, err
		}
		for s.withdrawals.add(r); ; {
			if !pace.Sleep(patience, releasePoll) {
				return nil, err
			} else if !s.machine.StandbyBlocks(r.Account, r.Deposit) {
				break
			}
		}
	}
}

// blockedWithdrawals are those that wait on this node for the cell to release standby money. The zero value is ready.
type blockedWithdrawals struct{ requests sync.Map }

func (b *blockedWithdrawals) add(r *pb.WithdrawFundsRequest) { b.requests.Store(r, nil) }

func (b *blockedWithdrawals) remove(r *pb.WithdrawFundsRequest) { b.requests.Delete(r) }

func (b *blockedWithdrawals) byAccount() map[string]uint64 {
	sums := map[string]uint64{}
	for request := range b.requests.Range {
		r := request.(*pb.WithdrawFundsRequest)
		sums[r.Account] += r.Deposit
	}
	return sums
}
