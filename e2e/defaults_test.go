package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestJoiningAgainKeepsTheRate(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Referees: -1, Workers: 1})
	join := []string{"worker", "join", "--operator", "operator-1", "--home", t.TempDir()}
	require.Regexp(t, `Rate +60\n`, n.tombola(append(join, "--rate", "60")...).ok())
	require.Regexp(t, `Rate +60\n`, n.tombola(join...).ok())
	require.Regexp(t, `Rate +70\n`, n.tombola(append(join, "--rate", "70")...).ok())
}

func TestPrintedURLsHaveTheGatewaysOwnPorts(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Referees: -1, Workers: -1, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-1" {
			node.Settings["srt"] = ""
		}
	}})
	var c channel
	// A broadcaster has no folder of the network's.
	tombola(t, "channel", "create", "show", "--account", "demo", "--json", "--network", n.NetworkFile(), "--key", n.AccountKey("demo")).into(&c)
	require.Equal(t, n.Gateways[0].RTMPURL(c.StreamKey), c.RTMPURL)
	require.Equal(t, n.Gateways[1].SRTURL(c.StreamKey), c.SRTURL)
}

func TestAnInvoiceIsPaidOnceWhicheverAdminEntersIt(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: -1, Referees: -1, Workers: -1})
	second := filepath.Join(t.TempDir(), "key")
	n.tombola("network", "issue", "admin", "second", "--out", second).ok()
	n.tombola("account", "create", "news").ok()
	n.tombola("operator", "create", "acme").ok()
	for _, key := range []string{n.AdminKey(), second} {
		n.tombola("account", "fund", "news", "--deposit", "900", "--id", "1", "--key", key).ok()
		n.tombola("operator", "fund", "acme", "--amount", "50", "--id", "1", "--key", key).ok()
		// An owner's ids are its own.
		n.tombola("account", "withdraw", "news", "--deposit", "100", "--id", "2").ok()
	}
	for _, key := range []string{second, n.AdminKey()} {
		n.tombola("account", "fund", "news", "--deposit", "7", "--id", "2", "--key", key).ok()
	}
	n.tombola("account", "fund", "news", "--deposit", "5", "--id", "1", "--key", second).fails(1, "used for a different request")
	require.EqualValues(t, 807, n.balances("account", "show", "news").Deposit)
	require.EqualValues(t, 50, n.balances("operator", "show", "acme").Balance)
}

func TestDevResumesWithoutARemovedGateway(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	d := startDev(t, dir, nil, "--engine", "builtin", "--no-demo")
	tombola(t, "gateway", "remove", "gateway-1", "--dir", dir).ok()
	eventually(t, "the gateway to end", func() bool { return strings.Contains(d.output(), "gateway-1 ended") })
	d.end(syscall.SIGINT)
	resumed := startDev(t, dir, nil, "--no-demo")
	require.Len(t, resumed.Nodes, len(d.Nodes)-1)
	resumed.end(syscall.SIGINT)
}
