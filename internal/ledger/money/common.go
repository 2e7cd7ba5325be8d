package money

import (
	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// common is what the rules of every subject may use: the versions, the time, the feed, and the ids of past requests.
type common struct {
	hooks Hooks
	// format is the active version, and that of the snapshots. The first command of a newer version raises it.
	format uint32
	// upgraded says that the rules of version 4 hold: for names, weak keys, limits and the ids of transfers.
	upgraded bool
	lineage  *moneyv1.Lineage
	history  *moneyv1.History
	recovery *moneyv1.Recovery
	// now and version are of the command that is being applied, and redoing says that it is a change from a log.
	now     int64
	version uint32
	redoing bool

	rules       *pb.Rules
	round       uint64
	roundUnixMs int64

	// The bytes of these two are never overwritten, so snapshots can share them.
	requests, transfers map[string][]byte
	feed                *feed
	standbyReviews      standbyReviews
	// mirrored is 0 in the money group. In a mirror, it is the version up to which that has every change.
	mirrored uint64
}

func newCommon() *common {
	return &common{
		format:    version5,
		lineage:   &moneyv1.Lineage{Present: &pb.Life{}},
		history:   &moneyv1.History{},
		recovery:  &moneyv1.Recovery{},
		requests:  map[string][]byte{},
		transfers: map[string][]byte{},
		feed:      newFeed(),
	}
}

// since reports whether the command that is being applied is of this version or a later one. A rule that
// changes what a command does must ask it, so that a released log replays to the state that it gave.
func (s *common) since(version uint32) bool { return s.version >= version }
