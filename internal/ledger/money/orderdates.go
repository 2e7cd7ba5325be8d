package money

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
)

// This file dates the orders by which a recorder judges a kept source. An outage can keep that from being judged until long after them.

// datedOrders is how many of each kind are remembered.
const datedOrders = 16

func appendDated[T any](earlier []T, newest T) []T {
	return append(slices.Clone(earlier[max(len(earlier)+1-datedOrders, 0):]), newest)
}

// dateOrders notes a new key, and a stretch of recording that the channel's settings no longer have.
func (s *catalog) dateOrders(old, changed *pb.Channel) {
	if !s.since(version.V9) {
		return
	}
	if !bytes.Equal(old.StreamKeyHash, changed.StreamKeyHash) {
		changed.RekeyedUnixMs, changed.FormerKeyHash = appendDated(old.RekeyedUnixMs, s.now), old.StreamKeyHash
	}
	was, is := lastEndedRecording(old.Settings), lastEndedRecording(changed.Settings)
	if was != nil && was.UntilUnixMs != is.GetUntilUnixMs() {
		changed.RecordedEarlier = appendDated(old.RecordedEarlier, was)
	}
	// Staff may be entering again what a restore has lost, and nothing tells since when that held.
	if s.lineage.WithdrawalsHeld && IsRecorded(changed.Settings) && !IsRecorded(old.Settings) {
		changed.RecordedEarlier = appendDated(changed.RecordedEarlier, &pb.Period{FromUnixMs: is.GetUntilUnixMs(), UntilUnixMs: s.now + 1})
	}
}

// dateSuspension takes an account that has just been suspended, or resumed.
func (s *catalog) dateSuspension(a *pb.Account, wasSuspended bool) {
	if !s.since(version.V9) {
		return
	}
	if wasSuspended && !isOpen(a.Suspensions) { // Version 8 left it undated.
		a.Suspensions = appendDated(a.Suspensions, new(pb.Period))
	}
	if a.Suspended {
		a.StoppedUnixMs = appendDated(a.StoppedUnixMs, s.now)
	}
	switch last := len(a.Suspensions) - 1; {
	case a.Suspended == isOpen(a.Suspensions):
	case a.Suspended:
		a.Suspensions = appendDated(a.Suspensions, &pb.Period{FromUnixMs: s.now})
	default:
		a.Suspensions = append(slices.Clone(a.Suspensions[:last]), &pb.Period{FromUnixMs: a.Suspensions[last].FromUnixMs, UntilUnixMs: s.now})
	}
}

// isOpen reports whether the last of some periods has no end.
func isOpen(periods []*pb.Period) bool {
	return len(periods) > 0 && periods[len(periods)-1].UntilUnixMs == 0
}

// lastEndedRecording returns nil if recording has never been turned off.
func lastEndedRecording(s *pb.ChannelSettings) *pb.Period {
	if r := s.GetRecording(); r.GetEarlierUntilUnixMs() != 0 {
		return &pb.Period{FromUnixMs: r.EarlierSinceUnixMs, UntilUnixMs: r.EarlierUntilUnixMs}
	}
	return nil
}

// ordersOf leaves out the broadcasts, which the catalog does not have.
func ordersOf(c *pb.Channel, a *pb.Account) *pb.ChannelOrders {
	orders := &pb.ChannelOrders{StoppedUnixMs: slices.Clone(c.RekeyedUnixMs), SuspendedUnixMs: slices.Clone(a.StoppedUnixMs), Recorded: slices.Clone(c.RecordedEarlier)}
	for _, end := range c.CountedEnds {
		if slices.ContainsFunc(c.Moderations, func(m *pb.Moderation) bool { return m.Suspended && m.OrderId == end.OrderId }) {
			orders.SuspendedUnixMs = append(orders.SuspendedUnixMs, end.UnixMs)
		} else {
			orders.StoppedUnixMs = append(orders.StoppedUnixMs, end.UnixMs)
		}
	}
	for _, owner := range a.FormerOwners {
		orders.OwnerReplacedUnixMs = append(orders.OwnerReplacedUnixMs, owner.ReplacedUnixMs)
	}
	if ended := lastEndedRecording(c.Settings); ended != nil {
		orders.Recorded = append(orders.Recorded, ended)
	}
	if IsRecorded(c.Settings) {
		orders.Recorded = append(orders.Recorded, &pb.Period{FromUnixMs: c.Settings.Recording.SinceUnixMs})
	}
	for _, suspension := range suspensionsOf(c, a) { // A stop would not hold for a sender that began during one.
		orders.Recorded = without(orders.Recorded, suspension)
	}
	return orders
}

func suspensionsOf(c *pb.Channel, a *pb.Account) (all []*pb.Period) {
	for _, m := range c.Moderations {
		switch isSuspended := isOpen(all); {
		case m.Suspended && !isSuspended:
			all = append(all, &pb.Period{FromUnixMs: m.UnixMs})
		case !m.Suspended && isSuspended:
			all[len(all)-1].UntilUnixMs = m.UnixMs
		}
	}
	if a.Suspended && !isOpen(a.Suspensions) { // It is from version 8, and so from before any source that has a date.
		all = append(all, new(pb.Period))
	}
	return append(all, a.Suspensions...)
}

// without returns what is left of some periods outside another.
func without(periods []*pb.Period, hole *pb.Period) (left []*pb.Period) {
	for _, p := range periods {
		until := cmp.Or(p.UntilUnixMs, math.MaxInt64)
		if p.FromUnixMs < hole.FromUnixMs {
			left = append(left, &pb.Period{FromUnixMs: p.FromUnixMs, UntilUnixMs: min(until, hole.FromUnixMs)})
		}
		if hole.UntilUnixMs != 0 && hole.UntilUnixMs < until {
			left = append(left, &pb.Period{FromUnixMs: max(p.FromUnixMs, hole.UntilUnixMs), UntilUnixMs: p.UntilUnixMs})
		}
	}
	return left
}
