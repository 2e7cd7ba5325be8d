package audit

import (
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// checkSuspension looks for a listed segment whose last byte left after staff were told that its channel was suspended.
func (c *channel) checkSuspension(slots []*slot) {
	if c.suspension == nil || c.suspension.Error != "" {
		return
	}
	for _, s := range slots {
		if s.listed != nil && c.breaks(suspensionHolds, c.before(c.suspension.Received, s.listed.Sent)) {
			c.report(suspensionHolds, "%s was suspended by %s, and position %d, which was sent at %s, was listed",
				c.Name, at(c.suspension.Received), s.position, at(s.listed.Sent))
		}
	}
}

// endedByStaff reports whether a slot's segment was still unanswered when staff asked for the suspension, which ends its broadcast.
func (c *channel) endedByStaff(s *slot) bool {
	return c.suspension != nil && s.listed == nil && len(s.segments) > 0 &&
		!slices.ContainsFunc(s.segments, func(e *record.Segment) bool { return c.before(e.Answered, c.suspension.Sent) })
}
