package money

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

const maxRetentionDays = 36_500

// IsRecorded reports whether a channel's broadcasts are.
func IsRecorded(s *pb.ChannelSettings) bool { return s.GetRecording().GetAutomatic() }

// WasEverRecorded reports whether a channel can have recordings.
func WasEverRecorded(s *pb.ChannelSettings) bool { return s.GetRecording().GetSinceUnixMs() != 0 }

// RecordsRendition reports whether a recorded channel keeps that rendition.
func RecordsRendition(s *pb.ChannelSettings, name string) bool {
	names := s.GetRecording().GetRenditions().GetNames()
	return len(names) == 0 || slices.Contains(names, name)
}

func (s *catalog) permitRecording(asked *pb.ChannelSettings) error {
	if asked.GetRecording() != nil && s.format < version6 {
		return Refuse(Unmet, "recording needs version %d; finalize the network's upgrade first", version6)
	}
	return nil
}

// checkRecording also refuses a change of ladder that takes a recorded rendition away.
func checkRecording(c *pb.Channel) error {
	recording, listed := c.Settings.GetRecording(), Renditions(c)
	if len(c.Ladder) == 0 {
		listed = append(listed, proof.DefaultLadder()...)
	}
	if days := recording.GetRetentionDays(); days > maxRetentionDays {
		return Refuse(Invalid, "the retention is %d days; it must be from 1 to %d, or 0 to keep recordings for good", days, maxRetentionDays)
	}
	names := recording.GetRenditions().GetNames()
	for i, name := range names {
		if !slices.ContainsFunc(listed, func(p proof.Profile) bool { return p.Name == name }) {
			return Refuse(Invalid, "the rendition %.80q is to be recorded, but the channel would not list it; change the recorded renditions too", name)
		}
		if slices.Contains(names[:i], name) {
			return Refuse(Invalid, "the recorded renditions name %q twice", name)
		}
	}
	return nil
}

// clearRecordedRenditions makes an update's list replace the channel's, where a merge would append to it.
func clearRecordedRenditions(current, asked *pb.ChannelSettings) {
	if list := current.GetRecording().GetRenditions(); list != nil && asked.GetRecording().GetRenditions() != nil {
		proto.Reset(list)
	}
}

// dateRecording notes when recording was turned on or off, or its renditions changed.
func (s *catalog) dateRecording(old, changed *pb.Channel) {
	recording := changed.Settings.GetRecording()
	if recording == nil {
		return
	}
	was := old.GetSettings().GetRecording()
	recording.SinceUnixMs, recording.EarlierSinceUnixMs, recording.EarlierUntilUnixMs = was.GetSinceUnixMs(), was.GetEarlierSinceUnixMs(), was.GetEarlierUntilUnixMs()
	recording.ChangedUnixMs = was.GetChangedUnixMs()
	switch {
	case recording.GetAutomatic() && !was.GetAutomatic():
		recording.SinceUnixMs = s.now
	case !recording.GetAutomatic() && was.GetAutomatic():
		recording.EarlierSinceUnixMs, recording.EarlierUntilUnixMs = recording.SinceUnixMs, s.now
	case !recording.GetAutomatic() || slices.Equal(recording.Renditions.GetNames(), was.GetRenditions().GetNames()):
		return
	}
	if s.since(version7) {
		recording.ChangedUnixMs = max(s.now, was.GetChangedUnixMs()+1)
	}
}

// creationID comes from the first stream key, which is random. A count could be used again after a restore.
func creationID(streamKeyHash []byte) uint64 {
	sum := proof.Sum(streamKeyHash)
	return binary.BigEndian.Uint64(sum[:])
}

// Retention says how long a channel's recordings are kept. A restored ledger lets none go until staff have released it.
func (m *Machine) Retention(r *pb.GetRetentionRequest) *pb.GetRetentionResponse {
	m.mu.RLock()
	defer m.mu.RUnlock()
	retention := new(pb.GetRetentionResponse)
	switch c := m.catalog.channels[r.Channel]; {
	case c == nil || c.Account != r.Account:
	case (c.CreationId == r.CreationId || slices.Contains(c.AdoptedCreations, r.CreationId)) && !c.Deleted:
		if retention.State = pb.GetRetentionResponse_STATE_CURRENT; !m.lineage.WithdrawalsHeld {
			retention.Days = c.Settings.GetRecording().GetRetentionDays()
		}
		account := m.catalog.accounts[c.Account].Account
		terms := senderTermsOf(c, account).Hash()
		retention.SenderTerms, retention.Cell = terms[:], c.Cell
		if r.OrdersFromBroadcast != nil && c.CreationId == r.CreationId && m.format >= version.V9 {
			retention.Orders = ordersOf(c, account)
			retention.Orders.InDoubt = m.lineage.WithdrawalsHeld
		}
	case (m.catalog.hasHadCreation(c, r.CreationId) || slices.Contains(c.AdoptedCreations, r.CreationId) || m.catalog.wasDeletedSinceRestore(c)) && !m.lineage.WithdrawalsHeld:
		retention.State = pb.GetRetentionResponse_STATE_DELETED
	}
	return retention
}

// noteDeletion leaves out one before the release, which may only have been carried over.
func (s *catalog) noteDeletion(old, changed *pb.Channel) {
	changed.DeletedAfterRestore = old.DeletedAfterRestore
	if changed.Deleted && !old.Deleted && s.since(version7) && !s.lineage.WithdrawalsHeld {
		changed.DeletedAfterRestore = restoreEpochOf(s.lineage.Present)
	}
}

// wasDeletedSinceRestore reports whether a name's deletion came after every creation that a restore can have lost.
func (s *catalog) wasDeletedSinceRestore(c *pb.Channel) bool {
	return c.DeletedAfterRestore != 0 && c.DeletedAfterRestore == restoreEpochOf(s.lineage.Present)
}

// hasHadCreation reports whether a channel of this name ever had that id. One from before version 6 had 0.
// Only a restore can lose a creation. So without one, any id may be among those that are no longer remembered.
func (s *catalog) hasHadCreation(c *pb.Channel, id uint64) bool {
	remembered := s.creations(c)
	mayBeForgotten := s.format >= version.V9 && len(remembered) >= rememberedCreations && restoreEpochOf(s.lineage.Present) == 0
	return id == 0 || mayBeForgotten || slices.Contains(remembered, id)
}
