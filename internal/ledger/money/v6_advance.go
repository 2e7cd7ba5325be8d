package money

// Frozen: only commands of version 6 reach this.

// lendsUnpledged was for a result whose gateway could not reach the ledger in time to pledge its ticket.
func (s *funds) lendsUnpledged(a *account, lateWorker []byte, amount uint64) bool {
	w, err := s.worker(lateWorker)
	if err != nil || s.since(version7) {
		return false
	}
	limits := s.fund.Limits
	return a.Trusted || a.Advanced+amount <= limits.GetMaxAdvance() && s.highestRate(w) <= uint64(limits.GetMaxRate())
}
