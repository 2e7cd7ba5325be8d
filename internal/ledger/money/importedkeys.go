package money

import (
	"bytes"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// A channel with an imported stream key still has the hash of a random one, which nobody is shown. Its creation id and its
// SRT passphrase come from that, so viewers learn nothing of a key that may be weak, and the key can serve a name twice.

// permitImport comes before any look at the key. A customer who could import would learn which keys are others'.
func permitImport(caller *moneyv1.Caller, c *pb.Channel) error {
	if len(c.ImportedKeyHash) > 0 && !isStaff(caller) {
		return Refuse(Denied, "only staff may import a stream key; leave it out to get a new one")
	}
	return nil
}

func (s *catalog) checkImportedKey(c *pb.Channel) error {
	switch other := s.importedKeys[string(c.ImportedKeyHash)]; {
	case len(c.ImportedKeyHash) == 0:
		return nil
	case len(c.ImportedKeyHash) != len(proof.Hash{}):
		return Refuse(Invalid, "imported_key_hash has %d bytes, not %d", len(c.ImportedKeyHash), len(proof.Hash{}))
	case other != nil:
		return Refuse(Taken, "channel %q has this stream key, and no two channels can share one", other.Name)
	}
	return nil
}

// importsAgain reports whether a creation repeats the import that made a channel. A script that has broken off can then be run again.
func importsAgain(old, c *pb.Channel) bool {
	return len(c.ImportedKeyHash) > 0 && bytes.Equal(old.ImportedKeyHash, c.ImportedKeyHash)
}

// indexImportedKey follows every change of a channel. old is nil under a new name.
func (s *catalog) indexImportedKey(old, changed *pb.Channel) {
	if delete(s.importedKeys, string(old.GetImportedKeyHash())); len(changed.ImportedKeyHash) > 0 {
		s.importedKeys[string(changed.ImportedKeyHash)] = changed
	}
}

func (s *catalog) withImportedKeys(hashes [][]byte) (channels []*pb.Channel) {
	for _, hash := range hashes {
		if c := s.importedKeys[string(hash)]; c != nil {
			channels = append(channels, c)
		}
	}
	return channels
}
