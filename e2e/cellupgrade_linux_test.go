package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/nextversion"
	"github.com/tombola-live/tombola/internal/testutil/programs"
	"github.com/tombola-live/tombola/internal/version"
)

func TestFinalizeWaitsForEveryNodeOfEveryCell(t *testing.T) {
	t.Parallel()
	next := filepath.Join(nextversion.Build(t, "tombola"), "tombola")
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Cells: 1, Gateways: 3})
	upgrade := func(nodes ...*cluster.Node) {
		for _, node := range nodes {
			node.Binary = next
			require.NoError(t, node.Restart(bounded(t)))
		}
	}
	upgrade(slices.Concat(n.Ledgers, n.Gateways, n.Referees)...)
	news := n.broadcasterOf(n.accountIn(1, "news"), n.Gateways...)
	stop := news.stream()
	last := n.Cells[2] // It never leads, so it never calls the money group.
	upgrade(n.Cells[:2]...)
	n.tombola("upgrade", "finalize").fails(1, last.Name)
	upgrade(last)
	eventually(t, "finalize", func() bool { return n.tombola("upgrade", "finalize").code == 0 })
	eventually(t, "the cell to write the next version", func() bool { return strings.Contains(last.LogTail(10_000), nextversion.AppliedPlaylist) })
	news.awaitListed(2)
	stop()
	news.requireAllListed()
}

// followCellGuide runs the manual's first two steps, and returns a shell for its other commands. The test stands in for systemd.
func (n *network) followCellGuide() (shell func(step string) exited, later []string) {
	home, hosts := n.t.TempDir(), []string{cluster.PrivateHost(), cluster.PrivateHost(), cluster.PrivateHost()}
	require.NoError(n.t, os.Symlink(string(n.Folder), home+"/net"))
	var steps []string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(must(os.ReadFile("../docs/tasks/add-a-cell.md"))), -1) {
		steps = append(steps, block[1])
	}
	variables := strings.NewReplacer("cell1a.example.net", hosts[0], "cell1b.example.net", hosts[1], "cell1c.example.net", hosts[2]).Replace(steps[0])
	shell = func(step string) exited {
		prelude := fmt.Sprintf("tombola() { %q \"$@\"; }; chown() { :; }; systemctl() { :; }\n", binary)
		cmd := exec.CommandContext(bounded(n.t), "bash", "-ec", prelude+variables+step)
		cmd.Dir, cmd.Env = home, append(os.Environ(), "TOMBOLA_DIR="+string(n.Folder))
		return runProgram(n.t, cmd)
	}
	shell(steps[1]).ok()
	for i, name := range []string{"cell-1-a", "cell-1-b", "cell-1-c"} {
		config := filepath.Join(home, "out", name, "ledger.yaml")
		require.NoError(n.t, os.WriteFile(config, fmt.Appendf(nil, "ops: %s:9470\nledger: {listen: '%[1]s:7400'}\n", hosts[i]), 0o600))
		shell(strings.ReplaceAll(steps[2], "/etc/tombola/ledger.yaml", config)).ok()
		background(n.t, exec.Command(binary, "ledger", "--config", config))
	}
	eventually(n.t, "the cell's nodes", func() bool { return strings.Count(shell("tombola ledger members --cell 1").stdout, "serving") == 3 })
	return shell, steps[3:]
}

func TestANetworkOfTheLastReleaseUpgradesOnAirAndThenMovesToACellOfItsOwn(t *testing.T) {
	t.Parallel()
	released, rules := filepath.Join(programs.BuildLastRelease(t), "bin", "tombola"), quickRules()
	rules.GatewaysPerWorker = 5
	n := startNetwork(t, cluster.Spec{Gateways: 5, Referees: 2, Workers: 4, Rules: rules, Customize: func(node *cluster.Node) {
		if node.Binary = released; node.Role == cluster.Gateway {
			node.Settings["window"] = "13.5s"
		}
	}})
	require.EqualValues(t, version.Oldest, n.status().Versions.Active)
	staying, leaving := n.Gateways[:3], n.Gateways[3:]
	news, steady := n.broadcaster("news", staying...), n.broadcaster("steady", staying...)
	stopNews, stopSteady := news.stream(), steady.stream()
	for _, node := range n.Nodes() {
		node.Binary = binary
		require.NoError(t, node.Restart(bounded(t)))
	}
	eventually(t, "finalize", func() bool { return n.tombola("upgrade", "finalize").code == 0 })
	news.awaitListed(2)
	stopNews()
	news.requireAllListed()
	require.NoError(t, news.sender.End(bounded(t), news.broadcast.Number, news.broadcast.Next))

	shell, steps := n.followCellGuide()
	for _, node := range append(slices.Clone(leaving), n.Referees[1]) {
		node.Settings["cell"] = 1
		require.NoError(t, node.WriteConfig())
		require.NoError(t, node.Restart(bounded(t)))
	}
	for _, operator := range []string{"operator-3", "operator-4"} {
		shell(strings.ReplaceAll(steps[0], "north", operator)).ok()
	}
	used := n.firstUsage("news").Seconds
	shell(steps[1]).ok()
	eventually(t, "the move", func() bool { return n.cellOf("news") == 1 })
	eventually(t, "the cell's workers", func() bool {
		return !slices.ContainsFunc(n.status().Gateways, func(g status.Gateway) bool { return g.Cell == 1 && g.Workers < 2 })
	})
	_, next := n.backOnAir(news.account, staying[0])
	require.Equal(t, news.broadcast.Next, next.Position, "it goes on where it left off")
	require.Greater(t, n.firstUsage("news").Seconds, used)
	signer := n.viewer("news").confirm(next)[next.Position].Gateway.Name
	require.Contains(t, leaving, n.Node(signer))
	stopSteady()
	steady.requireAllListed()
	n.requireNobodyConvicted()
}

// Any ledger node answers a referee's polls, so few of these call the leader once all have been restarted.
func TestACellsRefereesCountAsConnectedWhicheverLedgerNodeTheyPoll(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Cells: 1, CellNodes: 1, Gateways: 1, Workers: 1, Referees: 6})
	for _, node := range n.Ledgers {
		require.NoError(t, node.Restart(bounded(t)))
	}
	eventually(t, "every referee to count as connected", func() bool {
		versions, err := n.Admin.GetVersions(bounded(t), new(tombolav1.GetVersionsRequest))
		return err == nil && len(n.Referees) == len(slices.DeleteFunc(versions.Nodes, func(node *tombolav1.Versions_Node) bool { return node.Role != "referee" || !node.Connected }))
	})
}
