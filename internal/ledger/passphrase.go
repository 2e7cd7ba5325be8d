package ledger

import (
	"encoding/hex"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// SRTPassphrase returns the passphrase that goes with a channel's stream key. A gateway must know it, so no hash
// of it would serve. It is never stored, and takes the network's secret key, which no folder or backup holds.
func SRTPassphrase(network *proof.Signer, channel string, keyHash []byte) string {
	sum := proof.Sum(slices.Concat([]byte("tombola/srt-passphrase/2\x00"), network.Private().Seed(), keyHash, []byte(channel)))
	return hex.EncodeToString(sum[:16])
}

// withPassphrase returns a copy, since the machine shares its records.
func (s *service) withPassphrase(c *pb.Channel) *pb.Channel {
	c = proto.CloneOf(c)
	c.SrtPassphrase = SRTPassphrase(s.secret, c.Name, c.StreamKeyHash)
	return c
}
