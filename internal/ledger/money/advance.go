package money

import (
	"bytes"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A late result's first ticket is void, and a void slice is worth its size to the account, which gets the prize back if that slice is drawn.
// So a dry account pledges the slice for its advance, and at the draw the fund buys it at that price. Neither gains on average,
// whoever owns the workers. See journal/decisions/payments/pledges.md.

// advanceTo brings a dry account's deposit up to the price of a late result, and reports whether it did.
func (s *funds) advanceTo(a *account, incarnation []byte, order *pb.BuyBooksRequest_Order) bool {
	lacking := order.Least - s.spendable(a)
	if lacking > s.fund.Balance {
		return false
	}
	pledges := s.choosePledges(incarnation, order, lacking)
	if pledges == nil && !s.lendsUnpledged(a, order.LateWorker, lacking) {
		return false
	}
	for b, pledge := range pledges {
		b.edit()
		b.Pledges = append(b.Pledges, pledge)
	}
	s.addAdvance(a, lacking)
	return true
}

func (s *funds) addAdvance(a *account, amount uint64) {
	s.fund.Balance -= amount
	s.fund.Advanced += amount
	a.Advanced += amount
	a.Deposit += amount
	s.standbyReviews.add(a)
}

// choosePledges returns slices that an order offers, at most one of each book, which add up to the amount. It returns nil if they fall short.
func (s *funds) choosePledges(incarnation []byte, order *pb.BuyBooksRequest_Order, amount uint64) map[*book]*pb.Slice {
	chosen := map[*book]*pb.Slice{}
	for _, offer := range order.Pledges {
		b, pledge := s.book(offer.Book), &pb.Slice{Offset: offer.Offset, Size: min(offer.Size, amount)}
		isOwn := b != nil && b.Account == order.Account && bytes.Equal(b.Run, incarnation)
		if !isOwn || chosen[b] != nil || !s.canPledge(b, pledge) {
			continue
		}
		chosen[b] = pledge
		if amount -= pledge.Size; amount == 0 {
			return chosen
		}
	}
	return nil
}

// canPledge is false once the book is drawn, since a tenant would then pledge only its losers.
func (s *funds) canPledge(b *book, pledge *pb.Slice) bool {
	if b.State != pb.Book_STATE_ESCROWED || b.Draw <= s.round || len(b.Pledges) >= MaxVoids {
		return false
	}
	overlaps := func(other *pb.Slice) bool { return other.Offset < endOf(pledge) && pledge.Offset < endOf(other) }
	return sliceOf(pledge).Within(b.statement().Prize) && !slices.ContainsFunc(b.Pledges, overlaps)
}

func endOf(s *pb.Slice) uint64 { return s.Offset + s.Size }

// buyPledges is for a drawn book whose voids are final, and reports whether the fund has won it.
// A pledged ticket that stands is its worker's. Its advance is then not spent, and comes back through the deposit.
func (s *funds) buyPledges(b *book) (won bool) {
	if len(b.Pledges) == 0 {
		return false
	}
	a := s.accounts[b.Account]
	for _, pledge := range b.Pledges {
		holds := func(void *pb.Slice) bool { return void.Offset <= pledge.Offset && endOf(pledge) <= endOf(void) }
		if slices.ContainsFunc(b.Voids, holds) {
			bought := &pb.Slice{Offset: pledge.Offset, Size: s.payForPledge(a, pledge.Size)}
			won = won || sliceOf(bought).Covers(s.point(b))
		}
	}
	b.edit()
	b.Pledges = nil
	if won {
		s.settle(b, pb.Book_STATE_RETURNED)
		a.PledgesWon += b.Prize
		s.fund.PledgesWon += b.Prize
		s.fund.Balance += b.Prize
	}
	s.payArrears(a)
	s.feed.touch(a.Account)
	return won
}

// payForPledge cancels that much of an account's advance, and returns how much the fund could pay.
// It pays though the advance has been repaid, or a tenant would repay whenever its slice had won.
func (s *funds) payForPledge(a *account, price uint64) uint64 {
	price = min(price, a.Advanced+s.fund.Balance)
	if price > a.Advanced {
		s.addAdvance(a, price-a.Advanced)
	}
	a.Advanced -= price
	s.fund.Advanced -= price
	a.PledgesSold += price
	s.fund.PledgesSold += price
	return price
}

// collectDues follows every payment into an account's deposit or reserve.
// The fund comes first, since the money may be its own advance, and the arrears those of the tenant's workers.
func (s *funds) collectDues(a *account) {
	s.standbyReviews.add(a)
	amount := min(a.Advanced, s.spendable(a))
	a.Deposit -= amount
	a.Advanced -= amount
	s.fund.Advanced -= amount
	s.fund.Balance += amount
	s.payArrears(a)
}
