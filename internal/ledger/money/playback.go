package money

import (
	"encoding/hex"
	"fmt"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// Gateways get an account's keys at every change of its balance. The built-in key does not count.
const maxSigningKeys = 16

// PlaybackID returns what a playback token calls a channel. It differs from that of any other channel that has had the name.
func PlaybackID(c *pb.Channel) string { return fmt.Sprintf("%s.%016x", c.Name, c.CreationId) }

// permitPlayback refuses what older gateways would not enforce.
func (s *catalog) permitPlayback(cmd *moneyv1.Command) error {
	created, updated := cmd.GetCreateChannel().GetSettings(), cmd.GetUpdateChannel().GetSettings()
	if s.format < version6 && (created.GetPrivate() || updated.GetPrivate() || cmd.GetCreateSigningKey() != nil) {
		return Refuse(Unmet, "private playback needs version %d; finalize the network's upgrade first", version6)
	}
	return nil
}

// dateAccess must come just before a changed channel goes to the feed. old is nil under a new name.
// Any change counts once a name has restricted its viewers, or been deleted. Until then, the playlist group has nothing to refuse or hide.
func (s *catalog) dateAccess(old, changed *pb.Channel) {
	if old.GetAccessVersion() > 0 || restrictsViewers(changed) || changed.Recreated || changed.Deleted && s.since(version7) {
		changed.AccessVersion = s.feed.version + 1
	}
}

// accessVersion is the feed's version at the last change to who may watch a channel, or 0 if everybody always might.
func (s *catalog) accessVersion(c *pb.Channel) uint64 {
	if c.AccessVersion == 0 {
		return 0
	}
	return max(c.AccessVersion, s.accounts[c.Account].RevocationVersion)
}

// EachAccess tells of every channel what Hooks.Access would, with a version of 0 for one that everybody always might watch.
func (m *Machine) EachAccess(tell func(channel *pb.Channel, version uint64)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, c := range m.catalog.channels {
		tell(c, m.catalog.accessVersion(c))
	}
}

// BuiltInKey returns the key with which the ledger signs an account's tokens, or nil.
func BuiltInKey(a *pb.Account) *pb.SigningKey {
	if i := slices.IndexFunc(a.SigningKeys, (*pb.SigningKey).GetBuiltIn); i >= 0 {
		return a.SigningKeys[i]
	}
	return nil
}

func (a *account) signingKey(id string) (index int, err error) {
	if index = slices.IndexFunc(a.SigningKeys, func(k *pb.SigningKey) bool { return k.Id == id }); index < 0 {
		err = Refuse(Unknown, "account %q has no signing key %.80q; it may be revoked", a.Name, id)
	}
	return index, err
}

func (a *account) checkRoomForKey() error {
	own := len(a.SigningKeys)
	if BuiltInKey(a.Account) != nil {
		own--
	}
	if own >= maxSigningKeys {
		return Refuse(Full, "account %q has its limit of %d signing keys; revoke one first", a.Name, maxSigningKeys)
	}
	return nil
}

func (s *catalog) createSigningKey(caller *moneyv1.Caller, r *pb.CreateSigningKeyRequest) (*pb.SigningKey, error) {
	a := s.accounts[r.Account]
	if key := BuiltInKey(a.Account); r.BuiltIn && key != nil {
		return key, nil
	}
	sum := proof.Sum(slices.Concat(caller.GetKey(), encode(r)))
	id := hex.EncodeToString(sum[:8])
	if i, err := a.signingKey(id); err == nil {
		return a.SigningKeys[i], nil
	}
	err := s.once(caller, a.scope(), r, func() error {
		if err := CheckName("signing key", r.Name); err != nil {
			return err
		}
		if err := a.checkRoomForKey(); err != nil && !r.BuiltIn {
			return err
		}
		a.SigningKeys = append(a.SigningKeys, &pb.SigningKey{Id: id, Name: r.Name, CreatedUnixMs: s.now, BuiltIn: r.BuiltIn})
		s.feed.touch(a.Account)
		return nil
	})
	if err != nil {
		return nil, err
	}
	i, err := a.signingKey(id) // A late copy of the request does not bring a revoked key back.
	if err != nil {
		return nil, err
	}
	return a.SigningKeys[i], nil
}

func (s *catalog) revokeSigningKey(caller *moneyv1.Caller, r *pb.RevokeSigningKeyRequest) (*pb.SigningKey, error) {
	a := s.accounts[r.Account]
	return &pb.SigningKey{Id: r.Id}, s.once(caller, a.scope(), r, func() error {
		i, err := a.signingKey(r.Id)
		if err != nil {
			return err
		}
		a.SigningKeys = slices.Concat(a.SigningKeys[:i], a.SigningKeys[i+1:])
		s.feed.touch(a.Account)
		a.RevocationVersion = s.feed.version
		s.orderChannels(a)
		return nil
	})
}
