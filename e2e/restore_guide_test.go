package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// A restoreGuide runs the commands of the manual's "Restoring" on a network whose ledger nodes keep their archives apart.
type restoreGuide struct {
	*network
	// home is the folder on staff's machine.
	home                            string
	replay, create, resume, release string
}

func followRestoreGuide(t *testing.T) *restoreGuide {
	page, err := os.ReadFile("../docs/tasks/back-up-and-restore.md")
	require.NoError(t, err)
	steps := regexp.MustCompile("(?s)\n   ```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	require.Len(t, steps, 4)
	rules := quickRules()
	rules.RoundMs, rules.BookRounds, rules.UnlockRounds = 200, 20, 21
	spec := cluster.Spec{Ledgers: 3, Gateways: 1, Workers: 2, Rules: rules, Settings: map[cluster.Role]cluster.Settings{cluster.Ledger: {"archive": "second-disk"}}}
	g := &restoreGuide{startNetwork(t, spec), t.TempDir(), steps[0][1], steps[1][1], steps[2][1], steps[3][1]}
	require.NoError(t, os.Symlink(string(g.Folder), g.home+"/net")) // The deployment guide makes that folder.
	return g
}

// shell runs a step. The test itself stands in for systemd.
func (g *restoreGuide) shell(step string) exited {
	var members []string
	for _, node := range g.Ledgers {
		members = append(members, node.Name+"="+node.Link())
	}
	prelude := fmt.Sprintf("tombola() { %q \"$@\"; }; chown() { :; }; systemctl() { :; }\n", binary)
	cmd := exec.CommandContext(bounded(g.t), "bash", "-ec", prelude+step)
	cmd.Dir, cmd.Env = g.home, append(os.Environ(), "TOMBOLA_DIR="+string(g.Folder), "MEMBERS="+strings.Join(members, ","))
	return runProgram(g.t, cmd)
}

// loseDisks kills the ledger's nodes, and takes their folders.
func (g *restoreGuide) loseDisks() {
	for _, node := range g.Ledgers {
		node.Kill()
		require.NoError(g.t, os.RemoveAll(node.DataDir()))
	}
}

func (g *restoreGuide) fetchArchives(nodes ...*cluster.Node) {
	g.shell("rm -rf archives restored.backup; mkdir archives").ok()
	for _, node := range nodes {
		g.shell(fmt.Sprintf("cp %q/second-disk/* archives", node.Dir())).ok()
	}
}

func (g *restoreGuide) load() {
	for _, node := range g.Ledgers {
		g.shell(strings.NewReplacer("/var/lib/tombola/ledger", node.DataDir(), "/etc/tombola/ledger.yaml", node.ConfigFile()).Replace(g.create)).ok()
	}
	require.NoError(g.t, cluster.Start(bounded(g.t), g.Ledgers...))
}

type shownAccount struct{ Deposit, Unlocking, Withdrawn, Funded uint64 }

func (g *restoreGuide) account(name string) (a shownAccount) {
	g.tombola("account", "show", name, "--json").into(&a)
	return a
}

func TestTheManualsRestoreLosesNothingThatWasConfirmed(t *testing.T) {
	t.Parallel()
	g := followRestoreGuide(t)
	news := g.createChannel("news")
	require.Equal(t, http.StatusOK, g.pushClip(news.StreamKey))
	usage := func() string { return g.tombola("channel", "usage", "news", "--json").ok() }
	eventually(t, "usage", func() bool { return strings.Contains(usage(), `"hour"`) })
	g.tombola("account", "create", "sport").ok()
	g.tombola("account", "fund", "sport", "--deposit=1000", "--id=invoice-1").ok()
	g.tombola("account", "withdraw", "sport", "--deposit=300", "--id=payout-1").ok()
	eventually(t, "the payout", func() bool { return g.account("sport").Withdrawn == 300 })
	leaked, used := news.StreamKey, usage()
	g.tombola("channel", "rotate-key", "news", "--json").into(&news)
	g.tombola("account", "withdraw", "sport", "--deposit=50", "--id=payout-2").ok()

	// The first node is stopped, which saves its last seconds of usage.
	require.NoError(t, g.Ledgers[0].Stop(bounded(t)))
	g.loseDisks()
	g.fetchArchives(g.Ledgers[0])
	require.Regexp(t, "(?s)no entries of ledger-2, ledger-3.*Entries may be missing", g.shell(g.replay).ok())
	g.fetchArchives(g.Ledgers...)
	require.Contains(t, g.shell(g.replay).ok(), "Left out: 0.")
	g.load()

	require.Equal(t, used, usage())
	awaitLog(t, g.Gateways[0], 2, "gateway is serving")
	require.Equal(t, http.StatusServiceUnavailable, g.pushClip(news.StreamKey))
	require.Contains(t, g.shell(g.resume).ok(), "its backup of")
	eventually(t, "a listing before the release", func() bool { return g.pushClip(news.StreamKey) == http.StatusOK })
	require.Equal(t, http.StatusUnauthorized, g.pushClip(leaked))
	g.tombola("account", "withdraw", "sport", "--deposit=1", "--id=payout-3").fails(1, "ledger release")
	g.shell(g.release).ok()
	g.tombola("account", "withdraw", "sport", "--deposit=300", "--id=payout-1").ok()
	eventually(t, "the second payout", func() bool { return g.account("sport") == shownAccount{Deposit: 650, Withdrawn: 350, Funded: 1000} })
}

// A backup is loaded without the archives and released. Another customer then gets a name that it lacks, and a waiting withdrawal unlocks again.
func TestARestoreAfterAReleaseThatCameTooSoonMixesNoCustomersAndTakesNothingTwice(t *testing.T) {
	t.Parallel()
	g := followRestoreGuide(t)
	g.tombola("account", "create", "news").ok()
	g.tombola("account", "fund", "news", "--deposit=1000", "--id=invoice-1").ok()
	g.tombola("account", "withdraw", "news", "--deposit=300", "--id=payout-1").ok()
	g.shell("tombola ledger backup restored.backup").ok()
	signUp := func(invoice, deposit string) {
		g.tombola("account", "create", "sport").ok()
		g.tombola("account", "fund", "sport", "--deposit", deposit, "--id", invoice).ok()
		eventually(t, "the payout", func() bool { return g.account("news").Withdrawn == 300 })
	}
	signUp("invoice-2", "100")
	g.loseDisks()
	g.load()
	g.shell(g.release).ok()
	first := filepath.Join(g.home, "first.key")
	require.NoError(t, os.Rename(g.AccountKey("sport"), first))
	signUp("invoice-3", "5000")

	g.loseDisks()
	g.fetchArchives(g.Ledgers...)
	stopped := g.shell(g.replay)
	stopped.fails(1, "the history forks")
	ends := regexp.MustCompile(`(?m)^([0-9a-f]{16}) .*can be restored`).FindAllStringSubmatch(stopped.stdout, -1)
	require.Len(t, ends, 2)
	var deposits []uint64
	for _, end := range ends {
		said := g.shell("rm -f restored.backup\n" + strings.TrimSpace(g.replay) + " --to " + end[1]).ok()
		require.Regexp(t, `somebody else's:\n.*create_account.*"sport".*\n.*fund_account.*"sport"`, said)
		g.loseDisks()
		g.load()
		g.shell(g.release).ok()
		eventually(t, "the payout", func() bool { return g.account("news").Unlocking == 0 })
		require.Equal(t, shownAccount{Deposit: 700, Withdrawn: 300, Funded: 1000}, g.account("news"))
		deposit := g.account("sport").Deposit
		byFirst := g.tombola("account", "withdraw", "sport", "--deposit", fmt.Sprint(deposit), "--id=all", "--key", first)
		require.Equal(t, deposit == 100, byFirst.code == 0, "the first customer has only its own money")
		deposits = append(deposits, deposit)
	}
	require.ElementsMatch(t, []uint64{100, 5000}, deposits)
}
