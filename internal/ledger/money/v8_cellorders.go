package money

import (
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A cell's order of version 8 raised the channel's count of ends in its playlist group, by a leap. This file brings the catalog up to
// that count. What it does must never change.

// mergeLeap may be given an order again, or one whose request has also come here directly. Either counts once.
func (s *catalog) mergeLeap(admin *moneyv1.Caller, r *pb.UpdateChannelRequest, ends *moneyv1.CellEnds) *pb.Channel {
	c := s.channels[r.Name]
	a, changed := s.accounts[c.Account], proto.CloneOf(c)
	sum, isNew := c.Ends+a.Ends, false
	err := s.once(admin, a.scope(), r, func() error { isNew = true; return nil })
	isNew = isNew || err != nil // Its id was another request's. The cell has enforced it all the same.
	expected := ends.Before
	if !isNew {
		expected++
	}
	switch {
	case sum >= ends.After && !isNew:
		return c
	case sum > expected: // The leap has hidden other ends from the playlist group, so one more is due.
		changed.Ends = max(sum, ends.After) + 1 - a.Ends
	default:
		changed.Ends = ends.After - a.Ends
	}
	changed.Suspended = c.Suspended || isNew && r.GetSuspended()
	if isNew {
		s.noteModeration(admin, changed, r)
	}
	s.replaceChannel(c, changed)
	return changed
}
