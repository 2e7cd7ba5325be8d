package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// requireAlert has Prometheus run the shipped rules on one series, which has a sample every 10 s.
func requireAlert(t *testing.T, alert, series, values string, at time.Duration, fires bool) {
	t.Helper()
	requireAlertOn(t, alert, map[string]string{series: values}, at, fires)
}

func requireAlertOn(t *testing.T, alert string, valuesBySeries map[string]string, at time.Duration, fires bool) {
	t.Helper()
	type object = map[string]any
	var input []object
	for series, values := range valuesBySeries {
		input = append(input, object{"series": series, "values": values})
	}
	rules, err := filepath.Abs("../deploy/alerts.yml")
	require.NoError(t, err)
	var want []object
	if fires {
		want = []object{{"labels": "{}", "value": 1}}
	}
	firing := fmt.Sprintf(`max(ALERTS{alertname=%q, alertstate="firing"})`, alert)
	test, err := json.Marshal(object{"rule_files": []string{rules}, "evaluation_interval": max(5*time.Second, (at / 1440).Round(time.Second)).String(), "tests": []object{{
		"interval": "10s", "input_series": input,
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

func TestACellWithoutQuorumPagesThoughTheOthersHaveLeaders(t *testing.T) {
	t.Parallel()
	nodes := func(first, second string) map[string]string {
		return map[string]string{
			`up{job="tombola-cell", cell="1", instance="a"}`: first, `up{job="tombola-cell", cell="1", instance="b"}`: second,
			`up{job="tombola-cell", cell="1", instance="c"}`: "1x4", `up{job="tombola-cell", cell="2", instance="d"}`: "1x4",
		}
	}
	requireAlertOn(t, "TombolaCellWithoutQuorum", nodes("0x4", "1x4"), 40*time.Second, false)
	requireAlertOn(t, "TombolaCellWithoutQuorum", nodes("0x4", "0x4"), 40*time.Second, true)
	const ofLedger, ofCell = `tombola_replica_leading{group="1"}`, `tombola_replica_leading{cell="1", group="1"}`
	requireAlertOn(t, "TombolaGroupWithoutLeader", map[string]string{ofLedger: "1x4", ofCell: "0x4"}, 40*time.Second, true)
	requireAlertOn(t, "TombolaGroupWithoutLeader", map[string]string{ofLedger: "1 1 stale", ofCell: "1x4"}, 40*time.Second, true)
}

func TestABriefDipDoesNotRestartTheWaitOfAnAlertOnCapacity(t *testing.T) {
	t.Parallel()
	dipping := strings.Repeat("90 90 90 90 90 20 ", 20)
	requireAlertOn(t, "TombolaNearCapacity", map[string]string{"tombola_admission_demand": dipping, "tombola_admission_capacity": "100x120"}, 16*time.Minute, true)
	requireAlertOn(t, "TombolaIngestNearlyFull", map[string]string{"tombola_ingest_budget_used_bytes": dipping, "tombola_ingest_budget_bytes": "100x120"}, 16*time.Minute, true)
	requireAlertOn(t, "TombolaNearCapacity", map[string]string{"tombola_admission_demand": "90x30 20x90", "tombola_admission_capacity": "100x120"}, 16*time.Minute, false)
}

func TestTheAlertThatWaitsADayFires(t *testing.T) {
	t.Parallel()
	requireAlert(t, "TombolaRefundsAwaitApproval", "tombola_ledger_fund_unapproved", "100x8700", 24*time.Hour+time.Minute, true)
}

func TestTheManualScrapesEveryKindOfNodeThatHasAlerts(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../docs/tasks/monitor.md")
	require.NoError(t, err)
	for _, role := range []string{"ledger", "cell", "gateway", "ingest", "referee", "recorder"} {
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
