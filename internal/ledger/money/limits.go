package money

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// tenantLadderSize is what a platform's customer may ask for without staff: the default ladder and 1080p.
var tenantLadderSize = ladderSize(Profiles(proof.DefaultLadder())) + 1080*1080

// ladderSize grows with a ladder's pixels, whatever the shape of the picture.
func ladderSize(ladder []*pb.Profile) (size uint64) {
	for _, p := range ladder {
		size += uint64(p.Height) * uint64(p.Height)
	}
	return size
}

func isStaff(caller *moneyv1.Caller) bool { return caller.GetAdmin() && !caller.GetTenant() }

// limitsOf returns a copy of a channel's limits.
func limitsOf(c *pb.Channel) *pb.Limits {
	if c.GetLimits() != nil {
		return proto.CloneOf(c.Limits)
	}
	limits := &pb.Limits{}
	setLimits(limits, c.GetSettings(), c.GetLadder())
	return limits
}

// A capped pairs one of the caps in a request with its limit.
type capped struct {
	name  string
	asked **uint32
	limit *uint32
}

func caps(asked *pb.ChannelSettings, limits *pb.Limits) []capped {
	return []capped{
		{"max_pixels", &asked.MaxPixels, &limits.MaxPixels},
		{"max_frame_rate", &asked.MaxFrameRate, &limits.MaxFrameRate},
		{"max_kbps", &asked.MaxKbps, &limits.MaxKbps},
	}
}

func setLimits(limits *pb.Limits, asked *pb.ChannelSettings, ladder []*pb.Profile) {
	asked = cmp.Or(asked, &pb.ChannelSettings{})
	for _, c := range caps(asked, limits) {
		if *c.asked != nil {
			*c.limit = **c.asked
		}
	}
	if asked.Priority != nil {
		limits.Priority = *asked.Priority
	}
	limits.LadderSize = cmp.Or(ladderSize(ladder), limits.LadderSize)
}

// tighten carries staff's limits on a channel over to its account, or its owner would only need a channel under a new name.
func (a *account) tighten(asked *pb.ChannelSettings) {
	limits := cmp.Or(a.Limits, &pb.Limits{})
	for _, c := range caps(asked, limits) {
		if value := *c.asked; value != nil && *value > 0 {
			*c.limit, a.Limits = min(*value, cmp.Or(*c.limit, *value)), limits
		}
	}
	if asked.GetPriority() < min(limits.Priority, 0) {
		limits.Priority, a.Limits = asked.GetPriority(), limits
	}
}

// inheritedBy returns the channel whose limits a new one starts with. old is the deleted one of its name, or nil.
func (s *catalog) inheritedBy(caller *moneyv1.Caller, c, old *pb.Channel) *pb.Channel {
	switch a := s.accounts[c.Account]; {
	case isStaff(caller) && s.since(version7): // Their cap on one channel is not meant for the next that they create.
		return &pb.Channel{Limits: stricter(limitsOf(old), a.OwnLimits)}
	case !isStaff(caller) && s.since(version5) && old != nil:
		return &pb.Channel{Limits: stricter(limitsOf(old), a.Limits)}
	}
	return old
}

// stricter joins the limits of a name and of its account. Neither deleting nor keeping a name may loosen anything.
func stricter(old, account *pb.Limits) *pb.Limits {
	if account == nil {
		return old
	}
	lower := func(x, y uint32) uint32 { return min(cmp.Or(x, y), cmp.Or(y, x)) } // 0 is no cap.
	return &pb.Limits{
		MaxPixels: lower(old.MaxPixels, account.MaxPixels), MaxFrameRate: lower(old.MaxFrameRate, account.MaxFrameRate),
		MaxKbps: lower(old.MaxKbps, account.MaxKbps), Priority: min(old.Priority, account.Priority), LadderSize: old.LadderSize,
	}
}

// limit returns the limits that a channel has after a request. Staff set them, and anybody else must keep to them. old is nil for a new name.
func (a *account) limit(caller *moneyv1.Caller, old *pb.Channel, asked *pb.ChannelSettings, ladder []*pb.Profile) (*pb.Limits, error) {
	limits, asked := limitsOf(old), cmp.Or(asked, &pb.ChannelSettings{})
	if isStaff(caller) {
		setLimits(limits, asked, ladder)
		a.tighten(asked)
		return limits, nil
	}
	if old == nil && a.Limits != nil {
		limits = proto.CloneOf(a.Limits)
	}
	for _, c := range caps(asked, limits) {
		if value := *c.asked; value != nil && *c.limit > 0 && (*value == 0 || *value > *c.limit) {
			return nil, Refuse(Denied, "the network's staff have capped this channel's %s at %d; ask them to raise it", c.name, *c.limit)
		}
	}
	if asked.Priority != nil && limits.Priority < min(*asked.Priority, 0) {
		return nil, Refuse(Denied, "the network's staff have set this channel's priority to %d; ask them to raise it", limits.Priority)
	}
	if size, most := ladderSize(ladder), max(tenantLadderSize, limits.LadderSize); caller.GetTenant() && size > most {
		return nil, Refuse(Denied, "the ladder has %.1f times the pixels that this channel may ask for, which are at least those of "+
			"the default ladder and 1080p; ask the network's staff to set it", float64(size)/float64(most))
	}
	return limits, nil
}

// inherit gives a channel that is being created the limits that its request leaves out.
func inherit(c *pb.Channel) {
	settings := cmp.Or(c.Settings, &pb.ChannelSettings{})
	for _, each := range caps(settings, c.Limits) {
		if *each.asked == nil && *each.limit > 0 {
			*each.asked, c.Settings = new(*each.limit), settings
		}
	}
	if settings.Priority == nil && c.Limits.Priority < 0 {
		settings.Priority, c.Settings = new(c.Limits.Priority), settings
	}
}
