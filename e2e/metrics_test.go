package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestDocsAndAlertsNameOnlyMetricsThatExist(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{})
	// An alert on a rise would miss the first refusal, were that to begin its series. Some of the others appear with a first segment.
	require.Equal(t, http.StatusOK, n.pushClip(n.createChannel("news").StreamKey))
	var exported strings.Builder
	for _, node := range n.Nodes() {
		_, text := httpGet(t, node.OpsURL()+"/metrics")
		exported.Write(text)
	}

	pages, err := filepath.Glob("../docs/*/*.md")
	require.NoError(t, err)
	mention, found := regexp.MustCompile(`(tombola_[a-z]+_[a-z_]+)(?:\{([^}]+)\})?`), 0
	for _, path := range append(pages, "../deploy/alerts.yml") {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, m := range mention.FindAllStringSubmatch(string(text), -1) {
			series := `(?m)^(# TYPE )?` + m[1] + `[ {]`
			if label := m[2]; label != "" {
				series = `(?m)^` + m[1] + `\{.*` + regexp.QuoteMeta(label)
			}
			assert.True(t, regexp.MustCompile(series).MatchString(exported.String()), "%s names %s, which no node exports", path, m[0])
			found++
		}
	}
	require.Greater(t, found, 20)
	rules, err := os.ReadFile("../deploy/alerts.yml")
	require.NoError(t, err)
	require.Contains(t, string(rules), "(tombola_replica_serving) == 0", "no other metric shows a follower whose disk has hung")
}
