package restore

import (
	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/history"
)

// readBroadcasts returns the history of broadcasts in pages. It takes every branch, since a broadcast was on air whichever the ledger goes on from.
func readBroadcasts(r Request, f *files, set *archive.Set) (pages []*moneyv1.EvidenceRecord, warnings []string, _ error) {
	all := history.Collection{}
	add := func(b *moneyv1.Batch) { all.Add(b.Broadcasts) }
	for _, e := range f.restoredEvidenceRecords {
		all.Add(e.Broadcasts)
	}
	for _, path := range f.broadcasts {
		if archive.ReadBroadcasts(r.FS, archive.NewKey(r.Network), path, add) != nil {
			warnings = append(warnings, path+" cannot be read whole, so some of the history of broadcasts is lost unless another archive has it")
		}
	}
	err := set.Batches(0, add)
	for page := range all.Pages() {
		pages = append(pages, &moneyv1.EvidenceRecord{Broadcasts: page})
	}
	return pages, warnings, err
}
