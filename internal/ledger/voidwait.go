package ledger

import (
	"maps"
	"sync"
	"time"
)

// Books can be shorter than a slow task, and a worker that knew the draw would finish only a winner. So each report of a gateway
// names the first round for which it may yet void a ticket, and the leader puts that round off. If it cannot, the payout waits.
// Later rounds are not put off for the same draw, or one gateway's trouble would slow the whole network for as long as it lasts.

const (
	// A gateway reports once a round. It is no longer waited for when it has missed two, and then reportGrace has passed.
	reportGrace = 4 * time.Second
	// maxVoidWait is longer than any task can stay unanswered.
	maxVoidWait = 20 * time.Second
	// voidPoll is how often a round that is put off is tried again.
	voidPoll = 20 * time.Millisecond
)

// A voidWait is what the leader has heard from gateways. Its zero value is ready.
type voidWait struct {
	mu      sync.Mutex
	reports map[string]openRounds
}

type openRounds struct {
	from  uint64
	heard time.Time
}

// note follows the commit of a gateway's report. A round of 0 says that it has no more voids to come.
func (v *voidWait) note(gateway string, from uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.reports == nil {
		v.reports = map[string]openRounds{}
	}
	v.reports[gateway] = openRounds{from, time.Now()}
}

// holds reports whether a gateway that is still reporting has named the round.
func (v *voidWait) holds(round uint64, length time.Duration) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.reports, func(_ string, r openRounds) bool { return r.from == 0 || time.Since(r.heard) > 2*length+reportGrace })
	for _, r := range v.reports {
		if r.from == round {
			return true
		}
	}
	return false
}
