package e2e

import (
	"encoding/hex"
	"testing"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/proof"
)

// The hash of a stream key is on every ledger disk and in every backup. The passphrase once followed from it alone.
func TestTheStoredHashOfAKeyDoesNotOpenSRT(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	var c struct {
		Key string `json:"stream_key"`
		URL string `json:"srt_encrypted_url"`
	}
	n.tombola("channel", "create", "safe", "--json").into(&c)
	config := gosrt.DefaultConfig()
	address, err := config.UnmarshalURL(c.URL)
	require.NoError(t, err)
	dial := func(id, passphrase string) error {
		config := config
		config.StreamId, config.Passphrase = id, passphrase
		conn, err := gosrt.Dial("srt", address, config)
		if err != nil {
			return err
		}
		return conn.Close()
	}
	stored := proof.Sum([]byte(c.Key))
	sum := proof.Sum(append([]byte("tombola/srt-passphrase/1"), stored[:]...))
	derived := hex.EncodeToString(sum[:16])
	require.ErrorContains(t, dial("safe", derived), "rejected")
	require.ErrorContains(t, dial("safe."+derived, ""), "rejected")
	require.NoError(t, dial("#!::r=safe,m=publish", config.Passphrase))
}
