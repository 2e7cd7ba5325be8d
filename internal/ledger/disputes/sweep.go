package disputes

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A dispute that can still be heard is made younger at renewAfter, well before any other node or gateway would forget it.
const renewAfter, renewedAge = keptFor - time.Hour, keptFor / 2

// Run removes old disputes until ctx ends. An open one that has its evidence stays until its engine is retired.
func (s *Store) Run(ctx context.Context, retired func(engine string) bool) {
	s.retired = retired
	pace.Repeat(ctx, sweepEvery, func() { s.sweep(time.Now()) })
}

// sweep also begins a new era, which is how callers hear of what was removed.
func (s *Store) sweep(now time.Time) {
	s.writing.Lock()
	defer s.writing.Unlock()
	for id := range s.records {
		if err := s.writeClaim(id); err != nil {
			slog.Warn("only this node's memory has some disputes, since its disk does not take them", "error", err)
			break
		}
	}
	for id, r := range s.records {
		switch age := now.Sub(r.filedAt); {
		case age >= renewAfter && s.canBeHeard(r):
			r.filedAt = now.Add(-renewedAge)
			_ = os.Chtimes(s.path(id, claimSuffix), r.filedAt, r.filedAt) // Without that, it is renewed again after a restart.
			s.show(id, r)
		case age >= keptFor:
			if r.ruling == Open {
				slog.Error("a dispute is dropped unheard after a day, since its engine is retired or its evidence is missing", "dispute", id)
			}
			s.remove(id)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.era += 2
	maps.DeleteFunc(s.intake.postponed, func(_ proof.Hash, offered time.Time) bool { return now.Sub(offered) > promisedFor })
	s.compactNews()
}

func (s *Store) canBeHeard(r record) bool {
	var receipt proof.Receipt
	return r.ruling == Open && r.evidenceBytes > 0 && canon.Unmarshal(r.receipt, &receipt) == nil && !s.retired(receipt.Job.Engine)
}
