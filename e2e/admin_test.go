package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

type balances struct {
	Deposit, Reserve, Unlocking, Balance uint64
	RateCap                              uint32 `json:"rate_cap"`
}

func (n *network) balances(args ...string) (b balances) {
	n.t.Helper()
	n.tombola(append(args, "--json")...).into(&b)
	return b
}

func TestRepeatedTransfersMoveMoneyOnce(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: -1, Referees: -1, Workers: -1})
	for range 2 {
		n.tombola("account", "create", "news").ok()
		n.tombola("account", "fund", "news", "--deposit", "0900", "--reserve", "90", "--id", "invoice 1").ok()
		n.tombola("account", "withdraw", "news", "--deposit", "100", "--id", "refund 1").ok()
		n.tombola("operator", "create", "acme").ok()
		n.tombola("operator", "fund", "acme", "--amount", "50", "--id", "invoice 2").ok()
		n.tombola("operator", "withdraw", "acme", "--amount", "20", "--id", "payout 1").ok()
	}
	n.tombola("account", "fund", "news", "--deposit", "5", "--id", "invoice 1").fails(1, "used for a different request")
	n.tombola("account", "withdraw", "news", "--deposit", "801", "--id", "refund 2").fails(1, "deposit of 800")
	n.tombola("account", "show", "nobody").fails(1, "nobody")

	// The first try's outcome is unknown: its request may be waiting in a paused node's socket.
	retried := []string{"account", "fund", "news", "--deposit", "7", "--id", "invoice 3"}
	n.Ledgers[0].Pause()
	n.Ledgers[1].Pause()
	n.tombola(append(retried, "--timeout", "1s")...).fails(3, "same command again")
	n.Ledgers[0].Resume()
	n.Ledgers[1].Resume()
	n.tombola(retried...).ok()

	require.Equal(t, balances{Deposit: 807, Reserve: 90, Unlocking: 100, RateCap: 150}, n.balances("account", "cap", "news", "150"))
	require.Equal(t, balances{Balance: 30, Unlocking: 20}, n.balances("operator", "show", "acme"))
}

func TestOneCommandJoinsAMachineThatThenWorks(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Workers: -1})
	home := t.TempDir()
	join := []string{"worker", "join", "--network", n.NetworkFile(), "--key", n.OperatorKey("acme"), "--operator", "acme", "--home", home}
	n.tombola("operator", "create", "acme").ok()
	tombola(t, join...).fails(1, "fund it first")
	n.tombola("operator", "fund", "acme", "--amount", "500000", "--id", "1").ok()

	cmd := exec.Command(binary, append(join, "--start")...)
	cmd.Env = append(os.Environ(), "TOMBOLA_WORKER_SLOTS=8")
	machine := background(t, cmd)
	c := n.createChannel("clip", "--ladder", "big:360:700")
	n.tombola("channel", "ladder", "clip", "tall:360:600", "short:180:200").ok()
	n.playClip(c)
	var own struct {
		Key, Standing  string
		Jobs, Expected uint64
	}
	eventually(t, "the new worker to do a job", func() bool {
		tombola(t, "worker", "status", "--config", filepath.Join(home, "tombola.yaml"), "--json").into(&own)
		return own.Jobs > 0
	})
	require.Equal(t, "active", own.Standing)
	require.Positive(t, own.Expected)
	awaitPlaylist(t, c.PlaylistURL, "short", "the new ladder", func(m *m3u8.Media) bool { return !m.Segments[len(m.Segments)-1].Gap })

	require.NoError(t, machine.Stop(t.Context(), testTimeout))
	require.Contains(t, tombola(t, join...).ok(), own.Key)
	require.Regexp(t, `Bond +400000\n`, n.tombola("worker", "retire", own.Key, "--operator", "acme").ok())
	require.Regexp(t, own.Key+` +retired`, n.tombola("operator", "show", "acme").ok())
}

func TestLedgerNodesAreReplacedAndRestoredByCommand(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: -1, Referees: -1, Workers: -1})
	serving := func() (names []string) {
		var list struct {
			Members []struct{ Name, State string }
		}
		n.tombola("ledger", "members", "--json").into(&list)
		for _, m := range list.Members {
			if m.State == "serving" {
				names = append(names, m.Name)
			}
		}
		return names
	}
	backup := filepath.Join(t.TempDir(), "backup")
	n.tombola("account", "fund", "demo", "--deposit", "1", "--id", "before").ok()
	n.tombola("ledger", "backup", backup).ok()
	n.tombola("account", "fund", "demo", "--deposit", "10", "--id", "after").ok()

	key, address := filepath.Join(t.TempDir(), "key"), cluster.PrivateHost()+":17400"
	n.tombola("network", "issue", "ledger", "ledger-4", "--out", key).ok()
	cmd := exec.Command(binary, "ledger", "--config", n.Ledgers[0].ConfigFile())
	cmd.Env = []string{"TOMBOLA_OPS=", "TOMBOLA_LEDGER_KEY=" + key, "TOMBOLA_LEDGER_LISTEN=" + address, "TOMBOLA_LEDGER_DIR=" + t.TempDir()}
	fourth := background(t, cmd)
	eventually(t, "the new node to listen", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	n.tombola("ledger", "add", "ledger-4", address, "--timeout", "1m").ok()
	eventually(t, "four nodes to serve", func() bool { return len(serving()) == 4 })
	n.tombola("ledger", "remove", "ledger-1", "--timeout", "1m").ok()
	n.Ledgers[0].Kill()
	// With a second of the first three gone, no change commits without the new node.
	n.Ledgers[1].Kill()
	require.EqualValues(t, 100_000_111, n.balances("account", "fund", "demo", "--deposit", "100", "--id", "replaced").Deposit)

	fourth.Kill()
	n.Ledgers[2].Kill()
	restore := []string{"ledger", "create", "--from-backup", backup}
	for _, node := range n.Ledgers {
		restore = append(restore, "--member", node.Name+"="+node.Link())
	}
	for _, node := range n.Ledgers {
		require.NoError(t, os.RemoveAll(node.DataDir()))
		tombola(t, append(restore, "--config", node.ConfigFile())...).ok()
	}
	require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))
	require.EqualValues(t, 100_000_001, n.balances("account", "show", "demo").Deposit)
}
