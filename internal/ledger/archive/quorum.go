package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
)

// askTimeout is how long a node's archive may take before it counts as failed. It is asked again for the next change.
const askTimeout = 5 * time.Second

// A Quorum tells when most nodes' archives have an entry. However many callers wait, each node has one request at a time.
// See journal/decisions/ledger/most-archives.md.
type Quorum struct {
	members func() []string
	ask     func(ctx context.Context, member string, entry *moneyv1.Mark) error

	mu       sync.Mutex
	archives map[string]*memberArchive
	// wanted is the newest entry that a caller has waited for.
	wanted *moneyv1.Mark
	// answered is closed and replaced when a request ends.
	answered chan struct{}
}

type memberArchive struct {
	// saved is the count of the newest entry that it is known to have.
	saved  uint64
	asking bool
	// failures counts the requests that have failed, and cause is the last one's.
	failures uint64
	cause    error
}

// NewQuorum takes the names of the ledger's nodes, and a call that returns once one node's archive can restore an entry.
func NewQuorum(members func() []string, ask func(ctx context.Context, member string, entry *moneyv1.Mark) error) *Quorum {
	return &Quorum{members: members, ask: ask, archives: map[string]*memberArchive{}, answered: make(chan struct{})}
}

// Saved returns the count of the newest entry that most archives are known to have.
func (q *Quorum) Saved() uint64 {
	members := q.members()
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.saved(members)
}

func (q *Quorum) saved(members []string) uint64 {
	if len(members) == 0 {
		return 0
	}
	var counts []uint64
	for _, name := range members {
		counts = append(counts, q.archiveOf(name).saved)
	}
	slices.Sort(counts)
	return counts[(len(counts)-1)/2]
}

func (q *Quorum) archiveOf(name string) *memberArchive {
	if q.archives[name] == nil {
		q.archives[name] = &memberArchive{}
	}
	return q.archives[name]
}

// Await returns once most archives can restore an entry. It fails once so many have failed that the rest are too few.
func (q *Quorum) Await(ctx context.Context, entry *moneyv1.Mark) error {
	failuresBefore := map[string]uint64{}
	for {
		answered, err := q.askMissing(ctx, entry, failuresBefore)
		if answered == nil {
			return err
		}
		select {
		case <-answered:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// askMissing returns a channel to wait on, or nil and the outcome. It does not ask again a node that has failed this caller.
func (q *Quorum) askMissing(ctx context.Context, entry *moneyv1.Mark, failuresBefore map[string]uint64) (<-chan struct{}, error) {
	members := q.members()
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.saved(members) >= entry.GetCount() {
		return nil, nil
	}
	if entry.Count > q.wanted.GetCount() {
		q.wanted = entry
	}
	var failed []string
	for _, name := range members {
		a := q.archiveOf(name)
		if _, known := failuresBefore[name]; !known {
			failuresBefore[name] = a.failures
		}
		switch {
		case a.saved >= entry.Count:
		case a.failures > failuresBefore[name]:
			failed = append(failed, fmt.Sprintf("%s: %v", name, a.cause))
		case !a.asking:
			a.asking = true
			go q.askOne(context.WithoutCancel(ctx), name, a, q.wanted) // Other callers may wait for the answer.
		}
	}
	if 2*len(failed) >= len(members) {
		return nil, fmt.Errorf("the change is made, but too few ledger nodes could write it to their archives (%s)", strings.Join(failed, "; "))
	}
	return q.answered, nil
}

func (q *Quorum) askOne(ctx context.Context, name string, a *memberArchive, entry *moneyv1.Mark) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	err := q.ask(ctx, name, entry)
	q.mu.Lock()
	defer q.mu.Unlock()
	if a.asking = false; err == nil {
		a.saved = entry.Count
	} else {
		a.failures, a.cause = a.failures+1, err
	}
	close(q.answered)
	q.answered = make(chan struct{})
}
