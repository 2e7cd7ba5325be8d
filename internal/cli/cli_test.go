package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/proof"
)

func expect(t *testing.T, line string, code int, pattern string) {
	t.Helper()
	var output strings.Builder
	require.Equal(t, code, Main(t.Context(), strings.Fields(line), &output, &output), "%s: %s", line, &output)
	require.Regexp(t, pattern, output.String(), line)
}

// initNetwork makes, in the default folder, a network whose ledger does not run.
func initNetwork(t *testing.T) (ledger string) {
	t.Chdir(t.TempDir())
	c, err := cluster.Create("unused", "", cluster.Spec{Ledgers: 1})
	require.NoError(t, err)
	ledger = c.Ledgers[0].Link()
	expect(t, "network init --dir .tombola --engine builtin --ledger "+ledger, 0, "network.json")
	return ledger
}

func TestMistakesInFlagsAreNamed(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("typo.yaml", []byte("gateway: {windwo: 9s}"), 0o600))
	for line, pattern := range map[string]string{
		"account fund a --deposit 5":                  "--id",
		"account fund a --deposit 5 --id=":            "--id",
		"account fund a --id x --deposit=-5":          "whole number",
		"account fund a --id x --deposit 1,000":       "plain digits",
		"account fund a --id x --deposit 0x10":        "plain digits",
		"account cap a 4294967296":                    "32 bits",
		"account create ../a":                         "lower-case",
		"account create a --owner 12":                 "hex digits",
		"channel create a --ladder 720p":              "NAME:HEIGHT:KBPS",
		"channel create a":                            "--account",
		"playback token a --recording=":               "--recording is empty",
		"channel set a":                               "name a setting",
		"network init --dir n --ledger a":             "host:port",
		"network init --dir n --ledger a:1,a:1":       "twice",
		"ledger create --member a=a:1 --rule round=5": `no rule "round"`,
		"gateway --config typo.yaml":                  `unknown key "gateway.windwo"`,
		"worker --config absent.yaml":                 "absent.yaml",
		"conviction overturn 12":                      "32 hex digits",
		"dev --engine x265":                           "--engine",
	} {
		expect(t, line, exitUsage, pattern)
	}
	expect(t, "status", exitFailed, "--network.*--dir")
	expect(t, "account fund --help", 0, "--deposit")
	expect(t, "", 0, "Usage")
	expect(t, "version --json", 0, `"version": "\(devel\)"`)
}

func TestKeyFilesAreNeverOverwritten(t *testing.T) {
	initNetwork(t)
	expect(t, "network issue gateway g1 --out g.key", 0, "gateway")
	network, err := identity.LoadNetwork(".tombola/network.json")
	require.NoError(t, err)
	first, err := identity.LoadAs("g.key", network.Key, proof.RoleGateway)
	require.NoError(t, err)

	expect(t, "network issue referee r1 --out g.key", exitFailed, "never overwritten")
	expect(t, "key new g.key", exitFailed, "never overwritten")
	expect(t, "network init --dir .tombola --engine builtin --ledger a:1", exitFailed, "never overwritten")
	expect(t, "dev", exitFailed, "already holds a network's key")
	expect(t, "key show g.key", 0, first.Key().String())
	expect(t, "key show .tombola/network.key", 0, network.Key.String())
	expect(t, "network issue admin a --out a.key --key g.key", exitFailed, "not the secret key")

	left, err := filepath.Glob("*.key*")
	require.NoError(t, err)
	require.Equal(t, []string{"g.key"}, left)
	info, err := os.Stat("g.key")
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}

func TestLedgerIsCreatedOnceAndWithAllItsMembers(t *testing.T) {
	ledger := initNetwork(t)
	expect(t, "network issue ledger l1 --out .tombola/ledger.key", 0, "l1")
	t.Chdir(".tombola")
	expect(t, "ledger create --member l1=elsewhere:1", exitUsage, ledger)
	expect(t, "ledger create --member l1="+ledger+" --rule unlock_rounds=1", exitUsage, "unlock_rounds")
	expect(t, "ledger create --member l1="+ledger, 0, "Created l1")
	expect(t, "ledger create --member l1="+ledger, exitFailed, "ledger-data")
}

func TestSilentLedgerLeavesTheOutcomeUnknown(t *testing.T) {
	initNetwork(t)
	expect(t, "account fund a --deposit 5 --id x --timeout 100ms", exitUnknown, "may or may not")
}

func TestSelfTestMayOutlastTheWaitForTheLedger(t *testing.T) {
	tier.System(t)
	expect(t, "network init --dir slow --ledger "+initNetwork(t), 0, "network.json")
	expect(t, "key new acme.key", 0, "acme.key")
	expect(t, "worker join --dir slow --key acme.key --operator acme --timeout 1ms", exitUnknown, "may or may not")
}
