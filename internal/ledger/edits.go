package ledger

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft"
)

// Each change of a setting is an entry in every node's archive, and costs its caller nothing.
// So an account or an operator has a burst of them, which grows with what it owns, and then editsPerSecond.
const (
	editsPerSecond, leastEditBurst, editBurstPerRecord = 2, 1000, 2
	editInterval                                       = time.Second / editsPerSecond
)

// staffTurn is how long others leave a record alone after staff have been told its version. An owner
// who kept changing it would otherwise keep staff from ever naming the present one.
const staffTurn = 2 * time.Second

// editPace is the leader's count of the edits of each account and operator.
type editPace struct {
	mu sync.Mutex
	// paidUntil is when an owner's edits so far will have been earned.
	paidUntil map[string]time.Time
	// staffUntil holds the end of staff's turn at each record.
	staffUntil sync.Map
}

// take says whether an edit may go to the log now.
func (p *editPace) take(e money.Edit) error {
	if e.Record == "" || e.ByStaff {
		return nil
	}
	if until, held := p.staffUntil.Load(e.Record); held && time.Now().Before(until.(time.Time)) {
		return fmt.Errorf("staff are changing %s", e.Record)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now, burst := time.Now(), leastEditBurst+editBurstPerRecord*e.Owned
	owed := max(p.paidUntil[e.Owner].Sub(now), 0) + editInterval
	if owed > time.Duration(burst)*editInterval {
		return money.Refuse(money.Full, "%s may change settings %d times a second, after a burst of %d; wait, and call again", e.Owner, editsPerSecond, burst)
	}
	p.paidUntil[e.Owner] = now.Add(owed)
	return nil
}

// ended takes the outcome of an edit. If its caller had not seen the record's version, it will send the edit again.
// That costs nothing, and nor does an edit that this node did not put in the log.
func (p *editPace) ended(e money.Edit, taken bool, err error) {
	again := errors.As(err, new(*money.Unseen))
	unlogged := errors.As(err, new(*raft.NotLeaderError)) || errors.Is(err, raft.ErrOverloaded)
	switch {
	case e.ByStaff && again:
		p.staffUntil.Store(e.Record, time.Now().Add(staffTurn))
	case e.ByStaff:
		p.staffUntil.Delete(e.Record)
	case e.Record != "" && taken && (again || unlogged):
		p.mu.Lock()
		defer p.mu.Unlock()
		p.paidUntil[e.Owner] = p.paidUntil[e.Owner].Add(-editInterval)
	}
}
