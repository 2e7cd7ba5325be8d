package recording

import (
	"cmp"
	"slices"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A Draft is a recording's next pack, while it is put together. It does no I/O.
type Draft struct {
	head Head
	// entries begins with those of the open page.
	entries []Entry
	body    packBody
}

// Draft begins the next pack.
func (t Tip) Draft() *Draft {
	d := t.Preview()
	d.head.Pack, d.head.Damaged, d.head.markedWithdrawn = t.Pack+1, false, len(t.Manifest.Withdrawn)
	d.body.pack = d.head.Pack
	return d
}

// Preview begins a draft that is only for reading. What it adds has locations in pack 0.
func (t Tip) Preview() *Draft {
	return &Draft{head: *t.Head, entries: slices.Clone(t.OpenPage), body: newPackBody()}
}

// Channel returns that of the recording.
func (d *Draft) Channel() Channel { return d.head.Ref.Channel }

// NoteAnnounced records that events have been sent for that many lost gaps.
func (d *Draft) NoteAnnounced(gaps uint32) { d.head.AnnouncedGaps = max(d.head.AnnouncedGaps, gaps) }

// NoteDate records the ledger's, in Unix ms.
func (d *Draft) NoteDate(date uint64) { d.head.Written = max(d.head.Written, date) }

// Add appends an entry that was listed at that time. blobs has its proof and its renditions, which the draft keeps.
func (d *Draft) Add(e Entry, listed playview.Time, blobs map[proof.Hash][]byte) {
	h := &d.head
	e.Listing.Holders, e.Listing.Time = [2]string{}, cmp.Or(e.Listing.Time, h.Ended)
	switch e.Gap {
	case 0:
		d.place(&e, blobs)
	case proof.GapLost:
		h.LostGaps++
	default:
		h.ListedGaps++
	}
	if e.Gap != 0 {
		e.Listing = playview.Listing{Time: e.Listing.Time}
	}
	if e.Discontinuity {
		h.Discontinuities++
	}
	if e.Listing.Time != 0 { // Opening gaps have no date.
		h.Started, h.Ended = cmp.Or(h.Started, e.Listing.Time), e.Listing.Time+uint64(e.DurationMs)
	}
	h.DurationMs += uint64(e.DurationMs)
	h.Next, h.LastListed = e.Next(), listed
	d.entries = append(d.entries, e)
}

// place puts an entry's blobs in the pack. Renditions with the same bytes share them.
func (d *Draft) place(e *Entry, blobs map[proof.Hash][]byte) {
	placed := map[proof.Hash]Location{}
	locate := func(hash proof.Hash) Location {
		if _, ok := placed[hash]; !ok {
			placed[hash] = d.body.add(blobs[hash])
			d.head.Bytes += uint64(len(blobs[hash]))
		}
		return placed[hash]
	}
	e.proof, e.renditions = locate(e.Listing.Proof), nil
	for _, r := range e.Listing.Renditions {
		e.renditions = append(e.renditions, locate(r.Hash))
		d.head.InParts = d.head.InParts || r.PartResultIDs != ""
	}
}

// AddRungs adds those that the recording's ladder lacks.
func (d *Draft) AddRungs(ladder []proof.Profile) { d.head.Ladder = withRungs(d.head.Ladder, ladder) }

// NoteTracks records those of all its entries.
func (d *Draft) NoteTracks(tracks Tracks) { d.head.Tracks = tracks }

// A Pack is a finished draft.
type Pack struct {
	// Tip is the recording with this pack.
	Tip
	parts [][]byte
}

// Sign finishes the draft, as the recording's last pack if ready is set.
func (d *Draft) Sign(network proof.Key, recorder *identity.Identity, ready bool) *Pack {
	h, m := &d.head, &d.head.Manifest
	pack := new(Pack)
	h.pagesAtHand = map[int][]Entry{}
	full := h.FullPages()
	h.Pages, m.Pages, m.EndsMs = slices.Clone(h.Pages[:full]), slices.Clone(m.Pages[:full]), slices.Clone(m.EndsMs[:full])
	ms, discontinuities := sums(d.entries)
	ref := PageRef{StartMs: h.DurationMs - ms, Discontinuities: h.Discontinuities - discontinuities}
	for page := range slices.Chunk(d.entries, proof.PageEntries) {
		h.pagesAtHand[len(h.Pages)], ref.Location = page, d.body.add(EncodePage(page))
		h.Pages, m.Pages = append(h.Pages, ref), append(m.Pages, proof.Sum(canon.Marshal(new(Public(page)))))
		ms, discontinuities := sums(page)
		ref.StartMs, ref.Discontinuities = ref.StartMs+ms, ref.Discontinuities+discontinuities
		m.EndsMs = append(m.EndsMs, ref.StartMs)
	}
	pack.OpenPage = d.entries[len(d.entries)/proof.PageEntries*proof.PageEntries:]
	m.Ready, m.Entries, m.Recorder = ready, uint32(full*proof.PageEntries+len(d.entries)), *recorder.Certificate
	recorder.Sign(network, m)
	pack.Head = new(*h) // The draft, and so its blobs, need not outlive the pack.
	pack.parts = d.body.finish(h)
	return pack
}

func sums(entries []Entry) (ms uint64, discontinuities uint32) {
	for i := range entries {
		ms += uint64(entries[i].DurationMs)
		if entries[i].Discontinuity {
			discontinuities++
		}
	}
	return ms, discontinuities
}
