package money

import (
	"slices"
	"strings"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxName   = 64
	minHeight = 16
	maxHeight = 2160
	maxKbps   = 50_000
	// A rung of up to smallHeight has a cap of smallFrameRate, unless it sets another.
	smallHeight, smallFrameRate = 480, 30
	maxFrameRate                = 240
)

// CheckName refuses a name that could not stand as it is in a path, a playlist or a stream key.
// The kind is for the error: "account", "channel" and so on.
func CheckName(kind, name string) error {
	foreign := func(r rune) bool { return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '-' && r != '_' }
	if name == "" || len(name) > maxName || strings.ContainsFunc(name, foreign) {
		return Refuse(Invalid, "%s name %.80q must be 1 to %d lower-case letters, digits, '-' or '_'", kind, name, maxName)
	}
	return nil
}

func checkLadder(ladder []*pb.Profile) error {
	if len(ladder) > proof.MaxRenditions {
		return Refuse(Invalid, "the ladder has %d renditions; the most is %d", len(ladder), proof.MaxRenditions)
	}
	for i, p := range ladder {
		if err := CheckName("rendition", p.Name); err != nil {
			return err
		}
		switch {
		case p.Name == "index":
			return Refuse(Invalid, `no rendition can be named "index", which is the name of the channel's main playlist`)
		case slices.ContainsFunc(ladder[:i], func(q *pb.Profile) bool { return q.Name == p.Name }):
			return Refuse(Invalid, "the ladder has two renditions named %q", p.Name)
		case p.Height < minHeight || p.Height > maxHeight || p.Height%2 != 0:
			return Refuse(Invalid, "rendition %q has height %d; it must be even, from %d to %d", p.Name, p.Height, minHeight, maxHeight)
		case p.Kbps == 0 || p.Kbps > maxKbps:
			return Refuse(Invalid, "rendition %q has %d kbit/s; it must have 1 to %d", p.Name, p.Kbps, maxKbps)
		case p.GetMaxFrameRate() > maxFrameRate:
			return Refuse(Invalid, "rendition %q has a cap of %d frames a second; it must be from 1 to %d, or 0 for none", p.Name, p.GetMaxFrameRate(), maxFrameRate)
		case i > 0 && p.Height > ladder[i-1].Height:
			return Refuse(Invalid, "rendition %q is higher than the one before it; list the highest first", p.Name)
		}
	}
	return nil
}

func defaultFrameRate(height uint32) uint16 {
	if height <= smallHeight {
		return smallFrameRate
	}
	return 0
}

// Ladder converts the ladder of a channel's record.
func Ladder(profiles []*pb.Profile) []proof.Profile {
	ladder := make([]proof.Profile, len(profiles))
	for i, p := range profiles {
		ladder[i] = proof.Profile{Name: p.Name, Height: uint16(p.Height), Kbps: p.Kbps, MaxFrameRate: defaultFrameRate(p.Height)}
		if p.MaxFrameRate != nil {
			ladder[i].MaxFrameRate = uint16(*p.MaxFrameRate)
		}
	}
	return ladder
}

// Profiles converts a ladder for a request. It leaves out default caps, so the default ladder's record is the same in a log of any age.
func Profiles(ladder []proof.Profile) []*pb.Profile {
	profiles := make([]*pb.Profile, len(ladder))
	for i, p := range ladder {
		profiles[i] = &pb.Profile{Name: p.Name, Height: uint32(p.Height), Kbps: p.Kbps}
		if p.MaxFrameRate != defaultFrameRate(uint32(p.Height)) {
			profiles[i].MaxFrameRate = new(uint32(p.MaxFrameRate))
		}
	}
	return profiles
}

// checkNewKey is for a key that is being registered.
func (s *common) checkNewKey(what string, key []byte) error {
	err := checkKey(what, key)
	if err == nil && s.upgraded && proof.Key(key).Weak() {
		return Refuse(Invalid, "%s key %x is of small order, so anybody could sign for it; make one with `tombola key new`", what, key)
	}
	return err
}

func checkKey(what string, key []byte) error {
	if _, err := proof.KeyFrom(key); err != nil {
		return Refuse(Invalid, "%s: %v", what, err)
	}
	return nil
}
