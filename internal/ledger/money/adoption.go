package money

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// maxAdopted is for each channel. A request for one of its recordings may have to look in each.
const maxAdopted = 16

// adopt gives a channel, which may be changed, the recordings that are filed under a creation ID which a restore has lost.
func (s *catalog) adopt(caller *moneyv1.Caller, c *pb.Channel, creationID uint64) error {
	switch {
	case !isStaff(caller):
		return Refuse(Denied, "only the admin may give a lost channel's recordings to another")
	case slices.Contains(c.AdoptedCreations, creationID):
		return nil
	case s.lineage.WithdrawalsHeld: // A fuller archive may yet bring the creation, or its deletion.
		return Refuse(Unmet, "no recordings can be adopted"+becauseRestored+"`tombola ledger release`")
	case s.hasHadCreation(c, creationID) || s.wasDeletedSinceRestore(c):
		return Refuse(Unmet, "those recordings are channel %q's own, or were deleted with an earlier one of its name", c.Name)
	case len(c.AdoptedCreations) >= maxAdopted:
		return Refuse(Full, "channel %q has adopted the recordings of %d lost channels, which is the limit", c.Name, maxAdopted)
	}
	c.AdoptedCreations = append(c.AdoptedCreations, creationID)
	// Gateways look for recordings only if the channel WasEverRecorded.
	since := cmp.Or(c.Settings.GetRecording().GetSinceUnixMs(), s.now)
	proto.Merge(c, &pb.Channel{Settings: &pb.ChannelSettings{Recording: &pb.RecordingSettings{SinceUnixMs: since}}})
	return nil
}
