package ledger

import (
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/money"
)

// Each change of a setting is a line in every node's change log, for good, and costs its caller nothing.
// So an account or an operator has a burst of them, which grows with what it owns, and then editsPerSecond.
const (
	editsPerSecond, leastEditBurst, editBurstPerRecord = 2, 1000, 2
	editInterval                                       = time.Second / editsPerSecond
)

// editPace is the leader's count of the edits of each account and operator.
type editPace struct {
	mu sync.Mutex
	// paidUntil is when the edits so far will have been earned.
	paidUntil map[string]time.Time
}

// take passes any edit that has no scope.
func (p *editPace) take(scope string, records int) error {
	if scope == "" {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now, burst := time.Now(), leastEditBurst+editBurstPerRecord*records
	owed := max(p.paidUntil[scope].Sub(now), 0) + editInterval
	if owed > time.Duration(burst)*editInterval {
		return money.Refuse(money.Full, "%s may change settings %d times a second, after a burst of %d; wait, and call again", scope, editsPerSecond, burst)
	}
	p.paidUntil[scope] = now.Add(owed)
	return nil
}

// giveBack undoes the take of an edit that was refused.
func (p *editPace) giveBack(scope string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if until, taken := p.paidUntil[scope]; taken {
		p.paidUntil[scope] = until.Add(-editInterval)
	}
}
