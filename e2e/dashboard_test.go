package e2e

import (
	"encoding/json"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// startPrometheus scrapes every node each second, under the jobs that the manual names. It returns its URL.
func (n *network) startPrometheus() string {
	type object = map[string]any
	targets, dir, address := map[cluster.Role][]string{}, n.t.TempDir(), must(cluster.FreeAddress())
	for _, node := range n.Nodes() {
		targets[node.Role] = append(targets[node.Role], hostOfURL(n.t, node.OpsURL()))
	}
	var jobs []object
	for role, addresses := range targets {
		jobs = append(jobs, object{"job_name": "tombola-" + role, "static_configs": []object{{"targets": addresses}}})
	}
	config := object{"global": object{"scrape_interval": "1s"}, "rule_files": []string{must(filepath.Abs("../deploy/alerts.yml"))}, "scrape_configs": jobs}
	require.NoError(n.t, os.WriteFile(dir+"/prometheus.yml", must(json.Marshal(config)), 0o600))
	background(n.t, exec.Command("prometheus", "--config.file", dir+"/prometheus.yml", "--storage.tsdb.path", dir+"/data", "--web.listen-address", address))
	eventually(n.t, "Prometheus", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return "http://" + address
}

func TestEveryQueryOfTheDashboardAndTheAutoscalersHasData(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1, Recorders: 2})
	require.NoError(t, cluster.Start(bounded(t), n.Recorders...))
	prometheus, c := n.startPrometheus(), n.createChannel("news", "--ladder", "240p:240:400")
	sendTo(t, n.Ingests[0].RTMPURL(c.StreamKey))
	awaitSegments(t, c, 1)

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(must(os.ReadFile("../deploy/grafana-dashboard.json")), &dashboard))
	var queries []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	for _, metric := range regexp.MustCompile(`tombola_\w+`).FindAllString(string(must(os.ReadFile("../deploy/chart/values.yaml"))), -1) {
		queries = append(queries, metric+" > 0")
	}
	require.Greater(t, len(queries), 25)
	for _, query := range queries {
		eventually(t, "a number from "+query, func() bool {
			code, text := httpGet(t, prometheus+"/api/v1/query?query="+url.QueryEscape(query))
			require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, code, "%s: %s", query, text)
			return regexp.MustCompile(`"value":\[[\d.]+,"\d`).Match(text)
		})
	}
}

func TestGapsPageAtARateAndNotOneByOne(t *testing.T) {
	t.Parallel()
	pages := func(listed, gaps string, fires bool) {
		t.Helper()
		requireAlertOn(t, "TombolaGaps", map[string]string{
			`tombola_gateway_segments_total{outcome="listed"}`: listed, `tombola_gateway_segments_total{outcome="gap"}`: gaps,
		}, 5*time.Minute, fires)
	}
	const oneChannel, sixThousand = "0+5x30", "0+30000x30"
	pages(oneChannel, "0x14 1x15", false)
	pages(oneChannel, "0+1x30", true)
	pages(sixThousand, "0+3x30", false)
	pages(sixThousand, "0+300x30", true)
	pages("0x30", "0+5x30", true)
}
