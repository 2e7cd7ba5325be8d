package playlist

import (
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A gateway charges for its listing only once that has shown. This file tells it so, even if it asks long after the entry has left
// the playlist. See journal/bugs/payments/slow-ledger-makes-listings-free.md.

const (
	// listersKeptFor is twice the 10 minutes after which the default rules refund a ticket that has no charge.
	listersKeptFor = 20 * time.Minute
	// maxListedRanges is enough for segments of 2 s, though each of them goes to another gateway than the last.
	maxListedRanges = 1024
)

// A Visibility says whether viewers could have a decided position. It is zero in the answers of a build before version 8.
type Visibility uint32

// The visibilities.
const (
	// A Waiting position is behind an undecided one, or was shown only after an outage. A leap may yet take it away unseen.
	Waiting Visibility = iota + 1
	Shown
)

// visibility takes a decided position. The first that is pending counts as shown, since the command's own settle shows it.
func (ch *channel) visibility(p proof.Position) Visibility {
	unseen := slices.ContainsFunc(ch.unseen.listings, func(l unseenListing) bool { return l.position == p })
	if p > ch.shown.next() || unseen && p >= ch.shown.First {
		return Waiting
	}
	return Shown
}

// A listedRange is the positions from from up to to, which one gateway listed. lister is that gateway's clock, and at when it last did.
type listedRange struct {
	from, to proof.Position
	lister   uint64
	at       playview.Time
}

func (r listedRange) has(p proof.Position) bool { return r.from <= p && p < r.to }

// listers says who listed each of a channel's recent positions. A channel that stays at one gateway, and has no gap, needs one range.
type listers []listedRange

func (l listers) of(p proof.Position) uint64 {
	if i := slices.IndexFunc(l, func(r listedRange) bool { return r.has(p) }); i >= 0 {
		return l[i].lister
	}
	return 0
}

func (l *listers) add(now playview.Time, p proof.Position, lister uint64) {
	*l = slices.DeleteFunc(*l, func(r listedRange) bool { return r.at.Add(listersKeptFor) < now })
	if i := slices.IndexFunc(*l, func(r listedRange) bool { return r.to == p && r.lister == lister }); i >= 0 {
		(*l)[i].to, (*l)[i].at = p+1, now
		return
	}
	*l = append((*l)[max(len(*l)+1-maxListedRanges, 0):], listedRange{p, p + 1, lister, now})
}

// remove is for a listing that nobody could see.
func (l *listers) remove(p proof.Position) {
	if i := slices.IndexFunc(*l, func(r listedRange) bool { return r.has(p) }); i >= 0 {
		before, after := (*l)[i], (*l)[i]
		before.to, after.from = p, p+1
		*l = slices.DeleteFunc(slices.Replace(*l, i, i+1, before, after), func(r listedRange) bool { return r.from == r.to })
	}
}

func (r listedRange) proto() *pb.ListedRange {
	return &pb.ListedRange{From: uint64(r.from), To: uint64(r.to), Lister: r.lister, At: uint64(r.at)}
}

func listedRangeOf(m *pb.ListedRange) listedRange {
	return listedRange{proof.Position(m.From), proof.Position(m.To), m.Lister, playview.Time(m.At)}
}
