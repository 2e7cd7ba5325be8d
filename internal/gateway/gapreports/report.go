// Package gapreports tells the playlist groups of the positions that a gateway cannot open itself, so that their gaps are on time.
// That needs no funds, workers or second gateway, and is the same for every kind of sender.
package gapreports

import (
	"cmp"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// A Report makes a gap of its position 6 s after End, unless a gateway has opened that by then. So it does of the positions before it of which nothing has come.
type Report struct {
	Header proof.Header
	Upload *playlist.UploadPart
	// End is only expected, until the segment is whole.
	End   time.Time
	whole bool
	// hasMedia is false for a gap report that only names a position. Another segment may have that, with a later deadline.
	hasMedia bool
	// overdue is the segment's Overdue.
	overdue proof.Position
	// passed says that two gateways have it, so it goes to no third.
	passed bool
	// told lets reads pass it, once it is in a table.
	told func()
}

// Of returns the gap report of a segment.
func Of(in *ingest.Segment) Report {
	now := in.Stream.Snapshot()
	return Report{Header: in.Header, Upload: in.UploadPart(), End: ExpectedEnd(in, now), whole: now.Trailer != nil, hasMedia: len(now.Data) > 0, overdue: in.Overdue}
}

// Before returns the gap report which says that a broadcast's positions before next are overdue.
func Before(h *proof.Header, next proof.Position) Report {
	last := proof.Header{Channel: h.Channel, Broadcast: h.Broadcast, Position: next - 1, NominalMs: uint32(deadlines.SegmentLength.Milliseconds())}
	return Report{Header: last, End: time.Now().Add(-deadlines.Gap), whole: true}
}

// Passed returns the gap report that another gateway has passed on.
func Passed(h *proof.Header, upload *playlist.UploadPart, end time.Time) Report {
	return Report{Header: *h, Upload: upload, End: end, whole: !time.Now().Before(end), passed: true}
}

// ExpectedEnd returns when a segment's 6 s began, or should begin.
func ExpectedEnd(in *ingest.Segment, now segment.Snapshot) time.Time {
	if now.Trailer != nil {
		return now.Trailer.Ingested
	}
	began := cmp.Or(in.Began, time.Now().Add(-time.Duration(now.Ms)*time.Millisecond))
	return began.Add(time.Duration(min(in.Header.NominalMs, proof.MaxDurationMs)) * time.Millisecond)
}

func (n *Report) due() time.Time { return n.End.Add(deadlines.Gap) }

func (n *Report) isOverdue() bool { return !time.Now().Before(n.due()) }

// repeats reports whether a gap report adds nothing to an earlier one. The dates of a segment's resends differ a little.
func (n *Report) repeats(earlier *Report) bool {
	const sameDate = 50 * time.Millisecond
	if n.Upload != nil && n.whole != earlier.whole {
		return false // The group records a file once it is whole.
	}
	onlyOverdue := !n.hasMedia && n.Upload == nil && n.isOverdue()
	reached := n.Header.Broadcast == earlier.Header.Broadcast && n.Header.Position <= earlier.Header.Position
	return n.Header == earlier.Header && earlier.End.Sub(n.End) < sameDate || onlyOverdue && reached && earlier.hasMedia && earlier.isOverdue()
}

// covers reports whether a gap report makes another's gap at once.
func (n *Report) covers(other *Report) bool {
	return n.hasMedia && n.Header.Broadcast == other.Header.Broadcast && n.Header.Position > other.Header.Position && n.isOverdue() && other.isOverdue()
}
