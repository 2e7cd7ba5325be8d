package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// requireAlert has Prometheus run the shipped rules on one series, which has a sample every 10 s.
func requireAlert(t *testing.T, alert, series, values string, at time.Duration, fires bool) {
	t.Helper()
	type object = map[string]any
	rules, err := filepath.Abs("../deploy/alerts.yml")
	require.NoError(t, err)
	var want []object
	if fires {
		want = []object{{"labels": "{}", "value": 1}}
	}
	firing := fmt.Sprintf(`max(ALERTS{alertname=%q, alertstate="firing"})`, alert)
	test, err := json.Marshal(object{"rule_files": []string{rules}, "evaluation_interval": "5s", "tests": []object{{
		"interval": "10s", "input_series": []object{{"series": series, "values": values}},
		"promql_expr_test": []object{{"expr": firing, "eval_time": at.String(), "exp_samples": want}},
	}}})
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "test.json")
	require.NoError(t, os.WriteFile(file, test, 0o600))
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", file).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestALedgerThatIsAllDownPagesAsOneWithNoLeader(t *testing.T) {
	t.Parallel()
	const alert, leading = "TombolaGroupWithoutLeader", `tombola_replica_leading{job="tombola-ledger", group="0"}`
	requireAlert(t, alert, leading, "1 1 1 1 1", 40*time.Second, false)
	requireAlert(t, alert, leading, "1 1 0 0 0", 40*time.Second, true)
	requireAlert(t, alert, leading, "1 1 stale", 40*time.Second, true)
}

func TestTheManualScrapesEveryKindOfNodeThatHasAlerts(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../docs/tasks/monitor.md")
	require.NoError(t, err)
	for _, role := range []string{"ledger", "gateway", "ingest", "referee", "recorder"} {
		require.True(t, regexp.MustCompile("job_name: tombola-"+role).Match(manual), role)
	}
}

func TestTheGapsOfALedgersOutageRaiseAnAlert(t *testing.T) {
	t.Parallel()
	const alert, metric = "TombolaPlaylistGaps", "tombola_playlist_gap_age_seconds"
	n := startNetwork(t, cluster.Spec{})
	b := n.broadcaster("outage", n.Gateways...)
	defer b.stream()()
	b.awaitListed(1)
	for _, node := range n.Ledgers {
		node.Kill()
	}
	time.Sleep(2 * deadline)
	require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))

	var age [][]byte
	eventually(t, "a leader to tell of a gap", func() bool {
		return slices.ContainsFunc(n.Ledgers, func(node *cluster.Node) bool {
			_, text := httpGet(t, node.OpsURL()+"/metrics")
			age = regexp.MustCompile(`\n` + metric + ` (\d\S*)`).FindSubmatch(text)
			return age != nil
		})
	})
	requireAlert(t, alert, metric, string(age[1]), 5*time.Second, true)
	requireAlert(t, alert, metric, "+Inf", 5*time.Second, false)
}
