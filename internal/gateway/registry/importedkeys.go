package registry

import (
	"context"
	"crypto/subtle"

	"github.com/tombola-live/tombola/proof"
)

// importedKeys finds the shelf's channels by the hashes of their imported stream keys. The shelf's lock guards it.
type importedKeys struct {
	channels map[proof.Hash]string
	// wanted counts the callers that look for each. The ledger is asked for those, since the shelf may not have all channels.
	wanted map[proof.Hash]int
}

// replace follows a change of a channel. Either may be nil.
func (k *importedKeys) replace(old, c *Channel) {
	// The key may have passed to another channel, which came first in the same read.
	if old != nil && len(old.ImportedKeyHash) > 0 && k.channels[proof.Hash(old.ImportedKeyHash)] == old.name {
		delete(k.channels, proof.Hash(old.ImportedKeyHash))
	}
	if c != nil && len(c.ImportedKeyHash) > 0 {
		k.channels[proof.Hash(c.ImportedKeyHash)] = c.name
	}
}

// wantedKeys returns hashes for the next read.
func (s *shelf) wantedKeys() (hashes [][]byte) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for hash := range s.imported.wanted {
		if len(hashes) < mostAsked {
			hashes = append(hashes, hash[:])
		}
	}
	return hashes
}

func (s *shelf) countWant(hash proof.Hash, callers int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.imported.wanted[hash] += callers; s.imported.wanted[hash] == 0 {
		delete(s.imported.wanted, hash)
	}
}

func (s *shelf) channelOfKey(hash proof.Hash) string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.imported.channels[hash]
}

// IsStreamKey reports whether a key is the one that the copy has for a channel, apart from any that was imported.
func (d *Registry) IsStreamKey(channel, key string) bool {
	c, hash := d.Channel(channel), proof.Sum([]byte(key))
	return c != nil && subtle.ConstantTimeCompare(c.StreamKeyHash[:], hash[:]) == 1
}

// FindImportedKey returns the channel whose imported key has this hash, or "". It reports false if the ledger is too far out of reach to tell.
func (d *Registry) FindImportedKey(ctx context.Context, hash proof.Hash) (channel string, known bool) {
	if channel = d.channels.channelOfKey(hash); channel != "" {
		return channel, true
	}
	d.channels.countWant(hash, 1)
	defer d.channels.countWant(hash, -1)
	confirmed := d.Confirm(ctx)
	channel = d.channels.channelOfKey(hash)
	return channel, confirmed || channel != ""
}
