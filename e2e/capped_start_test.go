package e2e

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestACappedPublisherSendsAWholeSegmentAheadOnlyToReplaceAnother(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 1})
	n.addAccount("news", plenty)
	startWithPart := func(key string) int {
		media, _ := filler.Source(2, 0, 20<<10, 2000)
		part := media[:len(media)/188/2*188]
		start, err := json.Marshal(push.Start{Nonce: make([]byte, 16), Preview: &push.Preview{Header: canon.Marshal(&proof.Header{FrameRate: 30_000, NominalMs: 2000}), Bytes: uint32(len(part))}})
		require.NoError(t, err)
		return post(n.Gateways[1].URL()+push.PathStart, key, append(start, part...), time.Minute)
	}
	idle := n.createChannel("idle", "--account", "news", "--max-kbps", "500").StreamKey
	require.Equal(t, http.StatusOK, startWithPart(idle))

	busy := n.createChannel("busy", "--account", "news", "--max-kbps", "500").StreamKey
	require.Equal(t, http.StatusOK, uploadTo(n.Gateways[0], busy, 1, 0))
	require.Equal(t, http.StatusConflict, startWithPart(busy))
}
