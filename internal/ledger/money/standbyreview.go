package money

import "sync"

// standbyReviews has, for each cell, the accounts whose standby money may have to change. So an exchange costs as much as what
// has happened since the last, and not as much as there are accounts. It is no part of the replicated state, and its zero value is ready.
type standbyReviews struct {
	// mu is for plans, which hold only the machine's read lock.
	mu sync.Mutex
	// due lacks a cell for which this node has made no plan.
	due map[uint32]map[string]*account
}

// add must follow each change of an account's deposit, rate cap, frozen funds, channels or standby money.
func (r *standbyReviews) add(a *account) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, due := range r.due {
		due[a.Name] = a
	}
}

// review passes on each account that is due in a cell, which the first time is all. It stays due while needsChange says so.
func (r *standbyReviews) review(cell uint32, all map[string]*account, needsChange func(*account) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	due, planned := r.due[cell]
	if !planned {
		due = all
	}
	still := map[string]*account{} // A map that is emptied keeps its size.
	for name, a := range due {
		if needsChange(a) {
			still[name] = a
		}
	}
	if r.due == nil {
		r.due = map[uint32]map[string]*account{}
	}
	r.due[cell] = still
}
