package restore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

const restoredHeader = "tombola restored ledger 1\n"

// Unpack reads an Outcome's Backup, or any other backup.
func Unpack(file []byte) (*moneyv1.Restored, error) {
	encoded, hasEvidenceRecords := bytes.CutPrefix(file, []byte(restoredHeader))
	if !hasEvidenceRecords {
		return &moneyv1.Restored{Backup: file}, nil
	}
	restored := new(moneyv1.Restored)
	if proto.Unmarshal(encoded, restored) != nil || len(restored.Network) != len(proof.Key{}) {
		return nil, errors.New("this is not a whole ledger backup")
	}
	return restored, nil
}

// A candidate is the best copy of an evidence record so far. A copy of an archive may have years of them, so only those that are chosen stay in memory.
type candidate struct {
	rank   int
	wanted bool
	read   func() (*moneyv1.EvidenceRecord, error)
}

// addEvidenceRecords packs the backup with the disputes, the evidence of the bonds that may still be held, and the history of broadcasts.
func (o *Outcome) addEvidenceRecords(r Request, f *files, set *archive.Set, m *money.Machine) error {
	records, warnings, err := bestEvidenceRecords(r, f, m)
	pages, unreadable, failure := readBroadcasts(r, f, set)
	records, o.Warnings = append(records, pages...), append(append(o.Warnings, warnings...), unreadable...)
	if err = cmp.Or(err, failure); err == nil && len(records) > 0 {
		restored := &moneyv1.Restored{Network: new(r.Network.Key())[:], Backup: o.Backup, EvidenceRecords: records}
		o.Backup, err = proto.MarshalOptions{}.MarshalAppend([]byte(restoredHeader), restored)
	}
	return err
}

func bestEvidenceRecords(r Request, f *files, m *money.Machine) (records []*moneyv1.EvidenceRecord, warnings []string, _ error) {
	key, best := archive.NewKey(r.Network), map[string]candidate{}
	consider := func(e *moneyv1.EvidenceRecord, read func() (*moneyv1.EvidenceRecord, error)) {
		if subject, rank := identify(e); rank > best[subject].rank {
			best[subject] = candidate{rank, isWanted(e, m), read}
		}
	}
	for _, e := range f.restoredEvidenceRecords {
		if len(e.Broadcasts) == 0 {
			consider(e, func() (*moneyv1.EvidenceRecord, error) { return e, nil })
		}
	}
	for _, path := range f.evidenceRecords {
		read := func() (*moneyv1.EvidenceRecord, error) { return archive.ReadEvidenceRecord(r.FS, key, path) }
		if e, _ := read(); e != nil {
			consider(e, read)
		} else {
			warnings = append(warnings, path+" cannot be read, so its dispute or evidence is lost unless another archive has it")
		}
	}
	for _, subject := range slices.Sorted(maps.Keys(best)) {
		if !best[subject].wanted {
			continue
		}
		e, err := best[subject].read()
		if err != nil {
			return nil, nil, err
		}
		records = append(records, e)
	}
	return records, warnings, nil
}

// identify says what an evidence record is a copy of. Of a dispute's copies, a later ruling ranks higher, and then one with evidence.
func identify(e *moneyv1.EvidenceRecord) (subject string, rank int) {
	if d := e.Dispute; d != nil {
		return string(d.Receipt), 1 + 2*int(d.Ruling-disputes.Doubted) + min(len(d.Evidence.GetSource()), 1)
	}
	return fmt.Sprintf("%x %t %t", e.Evidence.GetConviction(), e.Evidence.GetSource() != nil, e.Evidence.GetWorkerOutput() != nil), 1
}

// isWanted is true for the evidence of a conviction that the ledger lacks, since that may wait for its worker to join again.
func isWanted(e *moneyv1.EvidenceRecord, m *money.Machine) bool {
	if e.Dispute != nil {
		return !disputes.Outdated(e)
	}
	c := m.Conviction(e.Evidence.GetConviction())
	return c == nil || c.HeldUntil > 0
}
