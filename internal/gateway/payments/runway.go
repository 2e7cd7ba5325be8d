package payments

import (
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
)

// This file says when an account's funds are low. See journal/bugs/payments/funds-low-comes-too-soon.md.

const (
	// An account is low once its deposit would last less than lowFundsLast.
	lowFundsLast = time.Hour
	// Its pace is taken over spendingWindow. Money leaves the deposit a book at a time, and a book lasts up to that long.
	spendingWindow = 10 * time.Minute
	sampleEvery    = spendingWindow / 20
)

// A spendingSample is how much an account had committed by then, through all gateways.
type spendingSample struct {
	at        time.Time
	committed uint64
}

// spending has an account's samples, oldest first. Only the first may be older than spendingWindow.
type spending []spendingSample

// perSecond takes a new sample. A shorter history counts as a whole window, or the first books of a broadcast would look like a flood.
func (s *spending) perSecond(now time.Time, committed uint64) float64 {
	if n := len(*s); n == 0 || now.Sub((*s)[n-1].at) >= sampleEvery {
		*s = append(*s, spendingSample{now, committed})
	}
	for len(*s) > 1 && now.Sub((*s)[1].at) >= spendingWindow {
		*s = slices.Delete(*s, 0, 1)
	}
	oldest := (*s)[0]
	return float64(committed-min(oldest.committed, committed)) / max(now.Sub(oldest.at), spendingWindow).Seconds()
}

// runsLow takes the balance that comes with a sale. An account that is on air spends at least the price of one channel.
func (a *account) runsLow(balance *v1.BuyBooksResponse_Balance) bool {
	oneChannel := float64(a.need.All) / deadlines.SegmentLength.Seconds()
	perSecond := max(a.spending.perSecond(time.Now(), balance.GetCommitted()), oneChannel)
	return float64(balance.GetDeposit()) < perSecond*lowFundsLast.Seconds()
}
