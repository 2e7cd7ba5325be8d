package money

import (
	"cmp"
	"slices"
	"unicode/utf8"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
)

const (
	// keptModerations is for each channel.
	keptModerations = 10
	maxReason       = 500
	maxModerator    = 64
)

// CheckModeration judges a request's, which may be nil.
func CheckModeration(m *pb.Moderation) error {
	if length := utf8.RuneCountInString(m.GetReason()); length > maxReason {
		return Refuse(Invalid, "the reason has %d characters; the most is %d", length, maxReason)
	}
	if len(m.GetBy()) > maxModerator {
		return Refuse(Invalid, "the moderator's name has over %d bytes", maxModerator)
	}
	return nil
}

// noteModeration adds a request to a channel's record, if it suspends or resumes.
func (s *catalog) noteModeration(caller *moneyv1.Caller, changed *pb.Channel, r *pb.UpdateChannelRequest) {
	if r.Suspended == nil || !s.since(version.V8) {
		return
	}
	m := &pb.Moderation{By: cmp.Or(r.Moderation.GetBy(), caller.GetHolder().GetName()), Reason: r.Moderation.GetReason(), Suspended: *r.Suspended, UnixMs: s.now}
	if s.since(version.V9) {
		m.OrderId = OrderID(caller.GetKey(), r)
	}
	changed.Moderations = append(slices.Clip(changed.Moderations[max(len(changed.Moderations)+1-keptModerations, 0):]), m)
}
