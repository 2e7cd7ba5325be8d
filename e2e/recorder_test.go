package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/recording"
)

func TestARecorderStartsOnlyWithTheRightStoreOrInItsOutage(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Recorders: 2})
	require.NoError(t, cluster.Start(bounded(t), n.Recorders[0]))
	second, other := n.Recorders[1], t.TempDir()
	otherStore, err := recording.Open(other, recording.Credentials{})
	require.NoError(t, err)
	_, err = otherStore.Claim(bounded(t), n.Network.Key)
	require.NoError(t, err)
	for store, cause := range map[string]string{
		filepath.Join(t.TempDir(), "typo"): `recorder.store .*typo: .*folder is missing.*no recorder has used this location`,
		"s3://bucket":                      `recorder.store: .*needs access_key`,
		t.TempDir():                        `no recorder has used this location`,
		other:                              `the network has another store`,
	} {
		second.Settings["store"] = store
		require.NoError(t, second.WriteConfig())
		tombola(t, "recorder", "--config", second.ConfigFile()).fails(1, cause)
	}
	delete(second.Settings, "store")
	require.NoError(t, second.WriteConfig())
	require.NoError(t, cluster.Start(bounded(t), second))

	second.Kill()
	require.NoError(t, os.RemoveAll(second.DataDir()))
	require.NoError(t, os.Rename(n.Recordings(), n.Recordings()+".away"))
	require.NoError(t, cluster.Start(bounded(t), second))
	require.Equal(t, http.StatusOK, n.pushClip(n.createChannel("news", "--recording", "automatic").StreamKey))
	eventually(t, "status to name the cause", func() bool { return strings.Contains(n.tombola("status").stdout, "the store's folder is missing") })
	require.NoDirExists(t, n.Recordings())
	require.NoError(t, os.Rename(n.Recordings()+".away", n.Recordings()))
	eventually(t, "the segment to be stored", func() bool {
		packs, _ := filepath.Glob(filepath.Join(n.Recordings(), "v1/recordings/demo/news/*/*/*.pack"))
		return len(packs) == 1
	})
	require.Contains(t, n.tombola("status").stdout, "only as safe as its disk")
}
