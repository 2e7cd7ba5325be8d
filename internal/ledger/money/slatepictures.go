package money

import (
	"bytes"
	"maps"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// An account keeps each of its slates' pictures once, and its channels' records have only the hash.
// Records go to every gateway and into every list, and a platform may give one picture to all of its channels.

const (
	// MaxSlatePictureBytes bounds a picture's keyframe.
	MaxSlatePictureBytes = 24 << 10
	// maxSlatePictures is for each account.
	maxSlatePictures = 1000
)

// checkSlate judges the settings that a request has for a channel.
func (a *account) checkSlate(c *pb.Channel, asked *pb.ChannelSettings) error {
	picture := asked.GetSlatePicture()
	switch {
	case (asked.GetSlate() || len(picture) > 0) && len(c.Delegation) == 0:
		return Refuse(Unmet, "channel %q takes only what its publisher has signed, so no gateway can sign a slate for it", c.Name)
	case len(picture) > MaxSlatePictureBytes:
		return Refuse(Invalid, "the slate's keyframe has %d bytes; the most is %d", len(picture), MaxSlatePictureBytes)
	case len(picture) > 0 && a.slatePictures[proof.Sum(picture)] == nil && len(a.slatePictures) >= maxSlatePictures:
		return Refuse(Full, "account %q has its limit of %d different slate pictures; first put some channels back on the default", a.Name, maxSlatePictures)
	}
	return nil
}

// takeSlatePicture moves the picture that a request has brought out of a channel's new record.
func (a *account) takeSlatePicture(c *pb.Channel, asked *pb.ChannelSettings) {
	if picture := asked.GetSlatePicture(); len(picture) > 0 {
		c.Settings.SlatePicture = new(a.addSlatePicture(picture))[:]
	}
}

func (a *account) addSlatePicture(keyframe []byte) proof.Hash {
	if a.slatePictures == nil {
		a.slatePictures = map[proof.Hash][]byte{}
	}
	hash := proof.Sum(keyframe)
	a.slatePictures[hash] = keyframe
	return hash
}

// dropSlatePicture forgets the picture of a record that has been replaced, unless some channel still has it.
func (a *account) dropSlatePicture(old, changed *pb.Channel) {
	hash := old.Settings.GetSlatePicture()
	shows := func(c *pb.Channel) bool { return !c.Deleted && bytes.Equal(c.Settings.GetSlatePicture(), hash) }
	if len(hash) > 0 && !shows(changed) && !slices.ContainsFunc(a.channels, shows) {
		delete(a.slatePictures, pbconv.Hash(hash))
	}
}

// allSlatePictures returns them in an order that every node agrees on.
func (s *catalog) allSlatePictures() (all []*moneyv1.SlatePicture) {
	for _, name := range keys(s.accounts) {
		pictures := s.accounts[name].slatePictures
		for _, hash := range slices.SortedFunc(maps.Keys(pictures), func(a, b proof.Hash) int { return bytes.Compare(a[:], b[:]) }) {
			all = append(all, &moneyv1.SlatePicture{Account: name, Keyframe: pictures[hash]})
		}
	}
	return all
}

// SlatePicture returns the keyframe that a channel's record names.
func (m *Machine) SlatePicture(r *pb.GetSlatePictureRequest) (*pb.GetSlatePictureResponse, error) {
	return read(m, func() (*pb.GetSlatePictureResponse, error) {
		if a := m.catalog.accounts[r.Account]; a != nil && a.slatePictures[pbconv.Hash(r.Hash)] != nil {
			return &pb.GetSlatePictureResponse{Keyframe: a.slatePictures[pbconv.Hash(r.Hash)]}, nil
		}
		return nil, Refuse(Unknown, "account %.80q has no such slate picture", r.Account)
	})
}
