package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/proof"
)

func TestAnSRTPassphraseIsNotStored(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hash := func(key string) []byte { return bytesOf(proof.Sum([]byte(key))) }
	synced := func(by party) string { return must(by.Sync(n.ctx, &pb.SyncRequest{})).Channels[0].SrtPassphrase }

	first := must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: hash("first")})).SrtPassphrase
	require.Len(t, first, 32)
	require.Equal(t, first, synced(n.gateway))
	require.NotEqual(t, first, ledger.SRTPassphrase(proof.NewSigner(), "news", hash("first")), "the stored hash is not enough")

	second := must(n.owner.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "news", StreamKeyHash: hash("second")})).SrtPassphrase
	require.NotEqual(t, first, second)
	require.Equal(t, second, synced(n.gateway))

	require.Empty(t, synced(n.admin))
	require.Empty(t, must(n.owner.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "news", End: true})).SrtPassphrase)
	require.Empty(t, must(n.owner.ListChannels(n.ctx, &pb.ListChannelsRequest{Name: "news"})).Channels[0].SrtPassphrase)
	require.NotContains(t, string(must(n.admin.Backup(n.ctx, &pb.BackupRequest{})).Backup), second)
}
