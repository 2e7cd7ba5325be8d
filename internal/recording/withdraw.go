package recording

import (
	"slices"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A Withdrawal names a listed rendition, or a part of one, that a referee has since found wrong. Its bytes stay in their pack, and are never served.
type Withdrawal struct {
	Cursor
	ResultID playview.ResultID
	// ListedAfter is a date of the ledger's, in Unix ms, before which no recording or clip had it.
	ListedAfter uint64
}

// StillToWithdraw returns the renditions of some entries that a withdrawal names, and the manifest does not yet. first is the number of entries[0].
func (h *Head) StillToWithdraw(first int, entries []Entry, withdrawals []Withdrawal) (found []proof.Withdrawn) {
	for i := range entries {
		for _, r := range entries[i].Listing.Renditions {
			name := proof.RenditionName(r.Name)
			spoils := func(w Withdrawal) bool {
				return w.Cursor == entries[i].Cursor && (w.ResultID == r.ResultID || r.HasPart(w.ResultID))
			}
			if slices.ContainsFunc(withdrawals, spoils) && !h.Manifest.IsWithdrawn(first+i, name) {
				found = append(found, proof.Withdrawn{Entry: uint32(first + i), Rendition: name})
			}
		}
	}
	return found
}

// Withdraw applies to the entries that have been added, and to those of the open page.
func (d *Draft) Withdraw(withdrawals []Withdrawal) {
	h := &d.head
	h.Manifest.Withdrawn = slices.Concat(h.Manifest.Withdrawn, h.StillToWithdraw(h.FullPages()*proof.PageEntries, d.entries, withdrawals))
}

// Withdrawing returns the next head, which differs only in that it withdraws these too. It has yet to be signed.
func (h *Head) Withdrawing(more []proof.Withdrawn) *Head {
	next := *h
	next.Pack, next.Manifest.Withdrawn = h.Pack+1, slices.Concat(h.Manifest.Withdrawn, more)
	next.markedWithdrawn = len(h.Manifest.Withdrawn)
	return &next
}

// SignAlone signs a head from Withdrawing, and returns a pack that has nothing else.
func (h *Head) SignAlone(network proof.Key, recorder *identity.Identity) *Pack {
	h.Manifest.Recorder = *recorder.Certificate
	recorder.Sign(network, &h.Manifest)
	return &Pack{Tip: Tip{Head: h}, parts: new(newPackBody()).finish(h)}
}

// WithoutWithdrawn returns a page as viewers may have it. It does to whole entries what Manifest.CheckPage does to signed ones.
func (h *Head) WithoutWithdrawn(index int, page []Entry) []Entry {
	if !slices.ContainsFunc(h.Manifest.Withdrawn, func(w proof.Withdrawn) bool { return int(w.Entry)/proof.PageEntries == index }) {
		return page
	}
	page = slices.Clone(page)
	for i, whole := range page {
		e := &page[i]
		e.Listing.Renditions, e.renditions = nil, nil
		for j, r := range whole.Listing.Renditions {
			if !h.Manifest.IsWithdrawn(index*proof.PageEntries+i, proof.RenditionName(r.Name)) {
				e.Listing.Renditions, e.renditions = append(e.Listing.Renditions, r), append(e.renditions, whole.renditions[j])
			}
		}
		if e.Gap == 0 && len(e.renditions) == 0 {
			e.Gap = proof.GapListed
		}
	}
	return page
}
