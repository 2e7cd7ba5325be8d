package disputes

import (
	"errors"
	"fmt"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// EvidenceRecords returns a reader of each dispute, under a name that changes when the dispute does.
func (s *Store) EvidenceRecords() map[string]func() (*moneyv1.EvidenceRecord, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := make(map[string]func() (*moneyv1.EvidenceRecord, error), len(s.records))
	for id, r := range s.records {
		all[fmt.Sprintf("%x.%d.%d", id[:16], r.ruling, r.evidenceBytes)] = func() (e *moneyv1.EvidenceRecord, err error) {
			if e = (&moneyv1.EvidenceRecord{Dispute: r.claim(), FiledUnixMs: r.filedAt.UnixMilli()}); r.evidenceBytes > 0 {
				e.Dispute, err = read(s.path(id, evidenceSuffix))
				e.Dispute.Ruling, e.Dispute.Rival = r.ruling, r.rival[:]
			}
			return e, err
		}
	}
	return all
}

// Restore keeps the dispute of an evidence record. The archives of several nodes may have more than one node has room for.
func (s *Store) Restore(e *moneyv1.EvidenceRecord) error {
	err := s.file(e.Dispute, time.UnixMilli(min(e.FiledUnixMs, time.Now().UnixMilli())))
	if refusal, ok := errors.AsType[*money.Refusal](err); ok && refusal.Reason == money.Full {
		return nil
	}
	return err
}

// Outdated reports whether a node would drop the dispute of an evidence record, whatever its engine.
func Outdated(e *moneyv1.EvidenceRecord) bool {
	return e.Dispute.Ruling != Open && time.Since(time.UnixMilli(e.FiledUnixMs)) >= keptFor
}
