package money

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxChannels           = 1_000_000
	maxChannelsPerAccount = 100_000
	// rememberedCreations is per name.
	rememberedCreations = 64
)

func checkStreamKeyHash(hash []byte) error {
	if len(hash) != len(proof.Hash{}) {
		return Refuse(Invalid, "stream_key_hash has %d bytes, not %d", len(hash), len(proof.Hash{}))
	}
	return nil
}

// checkChannel judges all that an update can change.
func checkChannel(c *pb.Channel) error {
	if err := cmp.Or(checkStreamKeyHash(c.StreamKeyHash), checkLadder(c.Ladder), checkSettings(c.Settings)); err != nil {
		return err
	}
	return cmp.Or(checkAddedRenditions(c), checkRecording(c))
}

func (s *catalog) createChannel(caller *moneyv1.Caller, c *pb.Channel) (*pb.Channel, error) {
	if err := cmp.Or(CheckName("channel", c.Name), checkChannel(c)); err != nil {
		return nil, err
	}
	old := s.channels[c.Name]
	switch {
	case old.GetDeleted() && old.Account == c.Account:
		if s.since(version5) && s.createdBefore(old, c.StreamKeyHash) {
			return nil, Refuse(Taken, "channel %q had this stream key, and was deleted; create it with a new key", c.Name)
		}
	case old.GetDeleted():
		return nil, Refuse(Taken, "channel %q was another account's, and viewers may still have its links; choose another name", c.Name)
	case old != nil && old.Account == c.Account && (bytes.Equal(old.StreamKeyHash, c.StreamKeyHash) || importsAgain(old, c)):
		return old, nil
	case old != nil:
		return nil, Refuse(Taken, "channel %q exists; choose another name, or change its stream key if it is yours", c.Name)
	}
	if err := cmp.Or(s.checkImportedKey(c), s.checkRoom(s.accounts[c.Account], c.Name, old), s.accounts[c.Account].checkSlate(c, c.Settings)); err != nil {
		return nil, err
	}
	if s.upgraded {
		var err error
		if c.Limits, err = s.accounts[c.Account].limit(caller, s.inheritedBy(caller, c, old), c.Settings, c.Ladder); err != nil {
			return nil, err
		}
		inherit(c)
	}
	s.accounts[c.Account].applyDefaults(c)
	s.checkAllForLowLatency(nil, c.Settings, c.Settings)
	s.accounts[c.Account].takeSlatePicture(c, c.Settings)
	if len(c.Ladder) == 0 {
		c.Ladder = Profiles(proof.DefaultLadder())
	}
	if s.since(version6) {
		c.CreationId = creationID(c.StreamKeyHash)
		s.dateRecording(nil, c)
	}
	if old != nil {
		c.Suspended, c.Ends = old.Suspended, old.Ends // Deleting a channel is no way out of a suspension.
		c.Moderations, c.CountedEnds = old.Moderations, old.CountedEnds
		c.Recreated = s.since(version7)
		inheritCell(c, old)
		s.replaceChannel(old, c)
	} else {
		c.Ends = max(c.Ends, s.firstEnds)
		// A restore can bring back the playlist of a name that was forgotten.
		c.Recreated = s.since(version7) && s.firstEnds > 0 && s.lineage.Present.RestoredUnixMs != 0
		s.dateAccess(nil, c)
		s.addChannel(c)
		s.feed.touch(c)
	}
	if s.since(version5) {
		seen := slices.Concat(s.requests[creationsOf(c)], c.StreamKeyHash)
		s.requests[creationsOf(c)] = seen[max(len(seen)-rememberedCreations*len(c.StreamKeyHash), 0):]
	}
	return c, nil
}

// creationsOf is the scope that has the hashes of the keys with which a name was created. A key is random, so it serves as the request's id.
func creationsOf(c *pb.Channel) string { return "creations of channel " + c.Name }

// createdBefore knows a late copy of a creation, though its key may have been replaced since.
func (s *catalog) createdBefore(old *pb.Channel, keyHash []byte) bool {
	seen := slices.Collect(slices.Chunk(s.requests[creationsOf(old)], len(keyHash)))
	return slices.ContainsFunc(append(seen, old.StreamKeyHash), func(hash []byte) bool { return bytes.Equal(hash, keyHash) })
}

// shedUnknown returns a channel without the fields that no build knows, which owners could store until version 5.
func shedUnknown(c *pb.Channel) *pb.Channel {
	known := &pb.Channel{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encode(c), known); err != nil {
		panic(err) // It has just been encoded.
	}
	return known
}

func (s *catalog) addChannel(c *pb.Channel) {
	s.channels[c.Name] = c
	s.indexImportedKey(nil, c)
	a := s.accounts[c.Account]
	s.places[c.Name] = len(a.channels)
	s.channelNames.Insert(c.Name)
	a.channelNames.Insert(c.Name)
	if a.channels = append(a.channels, c); c.Deleted {
		a.deleted = append(a.deleted, c)
	}
	s.countChannel(c, 1)
	s.order(c)
}

func (s *catalog) updateChannel(caller *moneyv1.Caller, r *pb.UpdateChannelRequest) (*pb.Channel, error) {
	c := s.channels[r.Name]
	err := s.once(caller, s.accounts[c.Account].scope(), r, func() (err error) {
		changed := proto.CloneOf(c)
		if len(r.Ladder) > 0 {
			changed.Ladder = nil
		}
		clearRecordedRenditions(changed.Settings, r.Settings)
		proto.Merge(changed, &pb.Channel{StreamKeyHash: r.StreamKeyHash, Ladder: r.Ladder, Settings: r.Settings})
		if s.since(version5) {
			changed = shedUnknown(changed)
		}
		if err := cmp.Or(checkChannel(changed), CheckModeration(r.Moderation), s.accounts[c.Account].checkSlate(c, r.Settings)); err != nil {
			return err
		}
		if s.upgraded {
			if changed.Limits, err = s.accounts[c.Account].limit(caller, c, r.Settings, r.Ladder); err != nil {
				return err
			}
		}
		s.checkAllForLowLatency(c.Settings, r.Settings, changed.Settings)
		changed.Deleted = c.Deleted || r.Delete
		if r.Delete || len(r.StreamKeyHash) > 0 {
			changed.ImportedKeyHash = nil
		}
		s.noteModeration(caller, changed, r)
		if r.Suspended != nil {
			changed.Suspended = *r.Suspended
		}
		if r.End || r.Delete || r.GetSuspended() {
			s.countEnd(caller, changed, r)
		}
		if r.Cell != nil {
			askToMove(changed, *r.Cell)
		}
		s.dateRecording(c, changed)
		s.dateOrders(c, changed)
		if r.AdoptCreation != nil {
			if err := s.adopt(caller, changed, *r.AdoptCreation); err != nil {
				return err
			}
		}
		if r.Delete {
			changed.RevokedTokens = nil
		} else if r.RevokeToken != nil {
			if err := s.revokeToken(changed, r.RevokeToken); err != nil {
				return err
			}
		}
		if err := s.changeRestreams(changed, r); err != nil {
			return err
		}
		s.accounts[c.Account].takeSlatePicture(changed, r.Settings)
		s.replaceChannel(c, changed)
		if len(r.StreamKeyHash) > 0 || r.Suspended != nil || r.Delete {
			s.countChange(inLogs4)
		}
		return nil
	})
	return s.channels[r.Name], err
}

func (s *catalog) replaceChannel(old, changed *pb.Channel) {
	a := s.accounts[old.Account]
	if changed.KeptUntil = 0; changed.Deleted && s.since(version5) {
		changed.KeptUntil = s.round + roundsIn(s.rules, keptFor)
	}
	s.noteDeletion(old, changed)
	s.indexImportedKey(old, changed)
	s.channels[old.Name], a.channels[s.placeOf(old)] = changed, changed
	if old.Deleted {
		a.deleted = slices.DeleteFunc(a.deleted, func(c *pb.Channel) bool { return c == old })
	}
	if changed.Deleted {
		a.deleted = append(a.deleted, changed)
	}
	s.countChannel(old, -1)
	s.countChannel(changed, 1)
	a.dropSlatePicture(old, changed)
	s.dateAccess(old, changed)
	s.feed.drop(old)
	s.feed.touch(changed)
	s.order(changed)
}
