package money

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// nobodysKey is a hash of which no stream key is known.
func nobodysKey() []byte { return make([]byte, len(proof.Hash{})) }

// Keyless names the channels to which a restore has given a stream key that nobody holds.
func (m *Machine) Keyless() (names []string) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, name := range keys(m.catalog.channels) {
		if c := m.catalog.channels[name]; !c.Deleted && bytes.Equal(c.StreamKeyHash, nobodysKey()) {
			names = append(names, name)
		}
	}
	return names
}

// ResumesDeletedName reports whether a decision lifts the suspension of a name whose channel is deleted. Staff cannot enter that.
func (m *Machine) ResumesDeletedName(d *moneyv1.Decision) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	r := CommandOf(d).GetUpdateChannel()
	return r != nil && r.Suspended != nil && !*r.Suspended && m.catalog.channels[r.Name].GetDeleted()
}

// isShutOut reports whether a caller is a former owner or a revoked admin. It may be a thief, so no key that it chose may begin to work.
// One that it chose before it was shut out, on the same branch, is carried first, and goes on working as it did there.
func (s *state) isShutOut(caller *moneyv1.Caller, a *account) bool {
	if caller.GetAdmin() {
		return caller.Holder != nil && s.membership.revoked[holderOf(caller.Holder)] != nil
	}
	return isAmong(a.FormerOwners, caller.GetKey()) && !bytes.Equal(a.Owner, caller.GetKey())
}

// carryChannel creates the very channel, whose id its recordings are filed under.
func (s *state) carryChannel(cmd *moneyv1.Command, subject Presence) CarryResult {
	c := cmd.GetCreateChannel()
	a, old := s.catalog.accounts[c.Account], s.catalog.channels[c.Name]
	switch {
	case subject == Present:
		return Carried
	case subject == Deleted:
		return Superseded
	case subject != Missing, old != nil && old.Account != c.Account:
		return Namesake
	case a == nil:
		return Waits
	case a.Deleted:
		return Superseded
	}
	if s.catalog.checkImportedKey(c) != nil { // Another branch gave it to another channel.
		c.ImportedKeyHash = nil
	}
	_, err := s.catalog.createChannel(cmd.Caller, proto.CloneOf(c))
	if err != nil { // The limits that allowed it may be lost.
		clearLimits(c.Settings)
		_, err = s.catalog.createChannel(nil, c)
	}
	if err == nil && s.isShutOut(cmd.Caller, a) {
		return s.changeCarried(&pb.UpdateChannelRequest{Name: c.Name, StreamKeyHash: nobodysKey()})
	}
	return resultOf(nil, err)
}

func clearLimits(s *pb.ChannelSettings) {
	if s != nil {
		s.MaxPixels, s.MaxFrameRate, s.MaxKbps, s.Priority = nil, nil, nil, nil
	}
}

func (s *state) changeCarried(r *pb.UpdateChannelRequest) CarryResult {
	r.RequestId = s.carriedID()
	return resultOf(s.catalog.updateChannel(restorer, r))
}

func (s *state) carryChannelUpdate(d *moneyv1.Decision, cmd *moneyv1.Command, byName bool) CarryResult {
	r := cmd.GetUpdateChannel()
	c, subject := s.catalog.channels[r.Name], s.presence(d, cmd)
	// Later channels of a name inherit its suspension and staff's limits.
	isInherited := r.Suspended != nil || hasLimit(r.Settings) && (byName || subject == Deleted)
	switch {
	case c == nil:
		return Waits
	case r.GetSuspended() && byName, isInherited && s.ownerPresence(d, cmd) == Present:
		return s.changeCarried(r)
	case r.Settings.GetPrivate() && !c.Deleted && (byName || subject == Unidentified):
		return s.changeCarried(r)
	}
	switch subject {
	case Present:
		return s.carryOntoSubject(cmd, c)
	case Unidentified:
		return s.carryOntoUnidentified(r, c)
	case Missing:
		return Waits
	case Deleted:
		return Superseded
	default:
		return Namesake
	}
}

func (s *state) carryOntoSubject(cmd *moneyv1.Command, c *pb.Channel) CarryResult {
	r := cmd.GetUpdateChannel()
	if shortensRetention(r, c) {
		return NotCarried
	}
	if len(r.StreamKeyHash) > 0 && s.isShutOut(cmd.Caller, s.catalog.accounts[c.Account]) {
		r.StreamKeyHash = nobodysKey()
	}
	return s.changeCarried(r)
}

// carryOntoUnidentified does nothing that cannot be undone. Whichever channel was meant, the ledger's key for the name was given up.
func (s *state) carryOntoUnidentified(r *pb.UpdateChannelRequest, c *pb.Channel) CarryResult {
	if r.Delete || len(r.StreamKeyHash) > 0 {
		s.changeCarried(&pb.UpdateChannelRequest{Name: r.Name, StreamKeyHash: nobodysKey()})
	} else if !shortensRetention(r, c) {
		return s.changeCarried(r)
	}
	return Doubtful
}

func shortensRetention(r *pb.UpdateChannelRequest, c *pb.Channel) bool {
	asked, has := r.Settings.GetRecording().GetRetentionDays(), c.Settings.GetRecording().GetRetentionDays()
	return asked > 0 && (has == 0 || asked < has)
}
