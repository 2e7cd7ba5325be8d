// Package recording is the format of recordings in their store.
//
// A recording is a numbered run of packs. Each holds some segments, the pages of the index that those changed,
// and a head that names every page. So the newest pack is the recording's whole state, and no other index exists.
// A pack is written once, and only if its name is free: of two recorders that write at once, one fails and reads the other's.
package recording

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"

	pb "github.com/tombola-live/tombola/api/tombola/recording/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// ErrNotFound reports that there is no such recording, or no such part of one.
var ErrNotFound = errors.New("no such recording")

// ErrDamaged reports stored bytes that are not those that were written.
var ErrDamaged = errors.New("the stored copy of this file is damaged")

// isLost reports whether an error says that stored bytes are gone, as opposed to out of reach.
func isLost(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, ErrNotFound) }

// A Channel names one in the store. A channel that is deleted and created again has another creation ID.
type Channel struct {
	Account, Name string
	CreationID    uint64
}

// A Ref names a recording. A channel's recordings are numbered from 1.
type Ref struct {
	Channel Channel
	Number  uint32
}

// nameForm is that of an account or a channel.
const nameForm = `[a-z0-9_-]{1,64}`

var idForm = regexp.MustCompile(`^(` + nameForm + `)\.([0-9a-f]{8})[0-9a-f]{16}$`)

// newID makes the public name of a recording, which nobody can guess.
func newID(ref Ref) string {
	var secret [8]byte
	rand.Read(secret[:])
	return fmt.Sprintf("%s.%08x%x", ref.Channel.Name, ref.Number, secret)
}

// ParseID says where to look for a recording. The one that is there has this ID only if its head says so.
func ParseID(id string) (channel string, number uint32, ok bool) {
	parts := idForm.FindStringSubmatch(id)
	if parts == nil {
		return "", 0, false
	}
	n, _ := strconv.ParseUint(parts[2], 16, 32)
	return parts[1], uint32(n), true
}

// A Cursor is a place in all that a channel has ever listed. A restore of the ledger begins an epoch, which uses positions again.
type Cursor struct {
	RestoreEpoch uint64
	Position     proof.Position
}

// Compare orders two cursors of one channel.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.RestoreEpoch, other.RestoreEpoch), cmp.Compare(c.Position, other.Position))
}

// Before reports whether c comes before other.
func (c Cursor) Before(other Cursor) bool { return c.Compare(other) < 0 }

// Next returns the cursor of the next position.
func (c Cursor) Next() Cursor { return Cursor{c.RestoreEpoch, c.Position + 1} }

// A Location is a range of bytes in one of a recording's packs. For what a recorder has yet to store, Pack is 0 and the rest means nothing.
type Location struct {
	Pack   uint32
	Offset uint64
	Bytes  uint32
}

// A Blob is a proof or a rendition's segment.
type Blob struct {
	Hash proof.Hash
	Location
}

// An Entry is one position of a recording.
type Entry struct {
	Cursor
	DurationMs    uint32
	Discontinuity bool
	Gap           proof.GapKind
	// Listing has the date, and the renditions that were recorded. It names no holders.
	Listing playview.Listing

	proof      Location
	renditions []Location
}

// Proof returns the entry's proof, unless it is a gap.
func (e *Entry) Proof() (Blob, bool) { return Blob{e.Listing.Proof, e.proof}, e.Gap == 0 }

// Rendition returns the entry's segment of that rendition, if it has one.
func (e *Entry) Rendition(name string) (Blob, bool) {
	for i, r := range e.Listing.Renditions {
		if r.Name == name {
			return Blob{r.Hash, e.renditions[i]}, true
		}
	}
	return Blob{}, false
}

// Public returns a page as the manifest signs it.
func Public(entries []Entry) proof.Page {
	page := make(proof.Page, len(entries))
	for i, e := range entries {
		page[i] = proof.PageEntry{
			Position: e.Position, Time: e.Listing.Time, DurationMs: e.DurationMs, Discontinuity: e.Discontinuity, Gap: e.Gap, Proof: e.Listing.Proof,
		}
		for _, r := range e.Listing.Renditions {
			page[i].Renditions = append(page[i].Renditions, proof.RenditionName(r.Name))
		}
	}
	return page
}

// A PageRef says where a page is, and sums up the entries before it.
type PageRef struct {
	Location
	StartMs         uint64
	Discontinuities uint32
}

// Totals sum up a recording's entries.
type Totals struct {
	// Started is the date of the first entry, and Ended that of the last one's end, in Unix ms.
	Started, Ended uint64
	DurationMs     uint64
	// Bytes is the size of the proofs and renditions.
	Bytes                                 uint64
	Discontinuities, ListedGaps, LostGaps uint32
}

// A Head is a recording as of one pack. It never changes once it is handed out.
type Head struct {
	Ref Ref
	// Pack is the number of the newest.
	Pack     uint32
	Manifest proof.Manifest
	// Pages has one for each of the manifest's.
	Pages []PageRef
	// Deleted says that only this head is left, which has no pages.
	Deleted bool
	// Damaged says that the newest pack is, and that all else here is from an earlier one. It is not stored.
	Damaged bool
	// Returned says that it is deleted only by the ledger's word, since a backup of the store has brought its packs back. It is not stored.
	Returned bool
	// Inaccessible says that it is only a placeholder for one that cannot be read now. It is not stored.
	Inaccessible bool
	// Private says that its segments were listed while the channel was private.
	Private bool
	// InParts says that some were shown in parts, and so may yet be found wrong.
	InParts bool
	// Ladder has every rendition that was recorded of any of its broadcasts, highest first.
	Ladder []proof.Profile
	Tracks Tracks
	Totals
	// Next follows the last entry, and LastListed is when that was listed, on its playlist group's clock.
	Next       Cursor
	LastListed playview.Time
	// AnnouncedGaps counts the LostGaps for which an event is known to have been sent.
	AnnouncedGaps uint32
	// Written is the ledger's date when the pack was made, in Unix ms. Started and Ended follow the broadcaster's clock, which may be wrong.
	Written uint64
	// DeletedAt is the ledger's date at its deletion, or 0. If it was live then, Written is the same.
	DeletedAt uint64
	// Order is nil unless it is a clip that was asked for with a reference.
	Order *pb.ClipOrder

	// lacksChecksum says that it was read from a pack of version 6.
	lacksChecksum bool
	// markedWithdrawn counts the manifest's withdrawals that the head before had too, if the head was made here.
	markedWithdrawn int
	// pagesAtHand has the newest pages, by index, if the head was made here.
	pagesAtHand map[int][]Entry
}

// Closed reports whether the channel's next entry belongs to another recording.
func (h *Head) Closed() bool { return h.Manifest.Ready || h.Deleted }

// Unreadable reports whether damage has left no head that may be served. The recording then counts as deleted, though its packs are there.
func (h *Head) Unreadable() bool { return h.Damaged && h.Manifest.ID == "" }

// IsTombstone reports whether the store has this very head, and it says that the recording is deleted.
func (h *Head) IsTombstone() bool { return h.Deleted && !h.Damaged && !h.Returned }

// EndUnknown reports whether the head cannot say where its channel goes on, since it stands for one that could not be read.
func (h *Head) EndUnknown() bool {
	return h.Deleted && h.Next == Cursor{} && (h.Inaccessible || !h.Damaged)
}

// PageAtHand returns one of the newest pages if the head was made in this process, and otherwise nil.
func (h *Head) PageAtHand(index int) []Entry { return h.pagesAtHand[index] }

// A Reader reads recordings. A Store reads what is stored, and a recorder adds the newest entries, which it has yet to store.
type Reader interface {
	// Head returns a recording's newest. That of a deleted recording says so.
	Head(ctx context.Context, ref Ref) (*Head, error)
	// Page returns the entries from index*proof.PageEntries on. The caller must not change them.
	Page(ctx context.Context, head *Head, index int) ([]Entry, error)
	// Open reads a blob of one of the recording's entries.
	Open(ctx context.Context, ref Ref, blob Blob) (io.ReadCloser, error)
}
