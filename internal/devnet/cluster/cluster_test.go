package cluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/cli/config"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
)

func TestMovedClusterReopensAsItWas(t *testing.T) {
	dir, moved := filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")
	made, err := Create(dir, "", Spec{
		Ledgers: 3, Gateways: 2, Referees: 1, Workers: 2,
		Settings: map[Role]Settings{Gateway: {"window": "20s"}},
		Customize: func(n *Node) {
			if n.Name == "gateway-2" {
				n.Host, n.Bind, n.Port, n.Settings["window"] = "far.example", "127.0.0.1", 7000, "30s"
			}
		},
	})
	require.NoError(t, err)
	_, err = Create(dir, "", Spec{Ledgers: 1})
	require.ErrorContains(t, err, "already holds")
	require.NoError(t, os.Rename(dir, moved))

	c, err := Open(moved, "")
	require.NoError(t, err)
	defer c.Close()
	ops := map[string]bool{}
	for i, n := range c.Nodes() {
		require.Equal(t, made.Nodes()[i].OpsURL(), n.OpsURL())
		require.LessOrEqual(t, n.Port+n.Role.Ports()-1, lastPort)
		file, err := config.Load(n.ConfigFile())
		require.NoError(t, err)
		ops[file.Ops] = true
	}
	require.Len(t, ops, 8)

	near, err := config.Load(c.Gateways[0].ConfigFile())
	require.NoError(t, err)
	require.Equal(t, 20*time.Second, near.Gateway.Window)
	far, err := config.Load(c.Node("gateway-2").ConfigFile())
	require.NoError(t, err)
	require.Equal(t, 30*time.Second, far.Gateway.Window)
	require.Equal(t, "127.0.0.1:7001", far.Gateway.Link)
	require.Equal(t, "far.example:7001", far.Gateway.AdvertiseLink)
	require.Equal(t, c.NetworkFile(), far.Gateway.Network)
	_, err = identity.LoadAs(far.Gateway.Key, c.Network.Key, proof.RoleGateway)
	require.NoError(t, err)
}

func TestNodeThatEndsAtOnceIsReportedWithItsLog(t *testing.T) {
	c, err := Create(t.TempDir(), "sh", Spec{Workers: 1})
	require.NoError(t, err)
	defer c.Close()
	c.Workers[0].Args, c.Workers[0].Env = []string{"-c", "echo $CAUSE >&2; exit 3"}, []string{"CAUSE=no disk"}
	require.Regexp(t, `(?s)worker-1 ended \(exit status 3\).*no disk`, Start(t.Context(), c.Workers...).Error())
}

func TestStopReachesAPausedProcess(t *testing.T) {
	p, err := Spawn(exec.Command("sleep", "600"), filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	p.Signal(syscall.SIGSTOP)
	require.ErrorContains(t, p.Stop(t.Context(), time.Minute), "terminated")
}

func TestCreateLeavesAnotherNetworksFilesAlone(t *testing.T) {
	for _, name := range []string{"network.key", "network.json", "admin.key", "tokens/dev.json", "accounts/demo.key", "operators/north.key"} {
		dir := t.TempDir()
		path := filepath.Join(dir, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("real"), 0o600))
		_, err := Create(dir, "", Spec{Ledgers: 1})
		require.ErrorContains(t, err, "already holds", name)
		kept, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "real", string(kept))
	}
}
