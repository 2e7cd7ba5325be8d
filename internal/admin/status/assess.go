package status

import (
	"cmp"
	"math"
	"sort"
)

// assess works out what is wrong with each account and channel, and puts those first.
func (s *Summary) assess() {
	accounts, lowest := make(map[string]*Account, len(s.Accounts)), s.lowestRate()
	for i := range s.Accounts {
		accounts[s.Accounts[i].Name] = &s.Accounts[i]
	}
	owners := make([]*Account, len(s.Channels))
	for i := range s.Channels {
		owners[i] = accounts[s.Channels[i].Account]
	}
	s.addSpending(owners)
	for i := range s.Accounts {
		a := &s.Accounts[i]
		a.PricedOut, a.Dry = a.RateCap < lowest, !a.Unfunded && a.funds() < 2*a.needs
	}
	for i, a := range owners {
		if t := s.Channels[i].newestOf("no-funds"); a != nil && t != nil {
			// Books that lose come back to a deposit, so one that has run dry is seldom at 0. An old refusal may have been put right.
			a.refused, a.Dry = true, a.Dry || !a.Unfunded && t.AgeMs < currentMs && float64(a.Deposit) < 60*a.needs
		}
	}
	unknown := new(Account)
	for i, a := range owners {
		c := &s.Channels[i]
		c.gatewayFailed = s.lostGapsWithAGateway(c)
		c.setConditions(cmp.Or(a, unknown))
	}
	isQuiet := func(c *Channel) bool { return c.Condition == "" && !c.Unknown && !c.Live && c.Gaps == 0 }
	sortRows(s.Channels, isQuiet, func(a, b *Channel) int {
		return cmp.Or(trueFirst(a.Condition != "", b.Condition != ""), trueFirst(a.Unknown, b.Unknown), trueFirst(a.Live, b.Live), cmp.Compare(b.Gaps, a.Gaps), cmp.Compare(a.Name, b.Name))
	})
	never := uint64(math.MaxUint64)
	lasts := func(a *Account) uint64 { return *cmp.Or(a.LastsSeconds, &never) }
	isRefused := func(a *Account) bool { return a.cannotPay() && a.refused }
	isIdle := func(a *Account) bool { return !isRefused(a) && !a.Dry && a.LastsSeconds == nil }
	sortRows(s.Accounts, isIdle, func(a, b *Account) int {
		return cmp.Or(trueFirst(isRefused(a), isRefused(b)), trueFirst(a.Dry, b.Dry), cmp.Compare(lasts(a), lasts(b)), cmp.Compare(a.Name, b.Name))
	})
}

// sortRows is quick if most rows belong last, and are in order among themselves already. Rows are too large for a plain sort of 100,000.
func sortRows[Row any](rows []Row, belongsLast func(*Row) bool, compare func(a, b *Row) int) {
	var first []Row
	for i := len(rows) - 1; i >= 0; i-- {
		if belongsLast(&rows[i]) {
			rows[i+len(first)] = rows[i]
		} else {
			first = append(first, rows[i])
		}
	}
	copy(rows, first)
	for _, part := range [][]Row{rows[:len(first)], rows[len(first):]} {
		sort.Slice(part, func(i, j int) bool { return compare(&part[i], &part[j]) < 0 })
	}
}

// lowestRate is that of the connected workers, or of all that are bonded if none is known to be.
func (s *Summary) lowestRate() (lowest uint32) {
	found := false
	for _, w := range s.Workers {
		if w.Standing == "active" && (w.Gateways > 0 || s.Totals.Connected == 0) && (!found || w.Rate < lowest) {
			lowest, found = w.Rate, true
		}
	}
	return lowest
}
