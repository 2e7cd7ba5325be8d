package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestStreamersKeepTheirKeysByEveryWayInAndNoLogHasOne(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1, Gateways: 2, Referees: 2, Workers: 4, Cells: 2, CellNodes: 1})
	root, apiLog := n.serveLoggedAPI()
	keyOf := func(channel string) string { return "live_48151623_" + strings.ToUpper(channel) + "xKq7vTz2LmN9" }
	importing := func(channel, key string, cell int) string {
		return fmt.Sprintf(`POST /v1/channels {"account": "demo", "name": %q, "stream_key": %q, "cell": %d}`, channel, key, cell)
	}
	recording := filepath.Join(t.TempDir(), "clip.ts")
	require.NoError(t, os.WriteFile(recording, clipSegments(20).Bytes(), 0o600))
	// Each enters by a gateway of cell 1, or by the ingest process.
	ways := map[string]func(key string) []string{
		"rtmp": func(key string) []string {
			return []string{"-f", "flv", strings.Replace(n.Ingests[0].RTMPURL(key), "/live/", "/app/", 1)}
		},
		"srt":    func(key string) []string { return []string{"-f", "mpegts", n.Gateways[0].SRTURL(key)} },
		"backup": func(key string) []string { return []string{"-f", "flv", n.Gateways[0].BackupRTMPURL(key)} },
	}
	var channels []string
	for _, cell := range []int{1, 2} {
		for way, output := range ways {
			name := fmt.Sprint(way, cell)
			created := root.call(201, importing(name, keyOf(name), cell))
			require.Subset(t, created, object{"stream_key": keyOf(name), "stream_key_imported": true})
			require.Contains(t, created["rtmp_url"], keyOf(name))
			encoder := background(t, exec.Command("ffmpeg", append([]string{"-v", "error", "-nostdin", "-re", "-i", recording, "-c", "copy"}, output(keyOf(name))...)...))
			defer encoder.Kill()
			channels = append(channels, name)
		}
		name := fmt.Sprint("upload", cell)
		root.call(201, importing(name, keyOf(name), cell))
		require.Equal(t, http.StatusOK, n.pushClip(keyOf(name)))
	}
	for _, name := range channels {
		root.awaitState(name, "live")
		n.viewer(name).await(n.Gateways[0], "240p", 1)
	}

	// This key begins with the name of a channel that the ingest process has found in the other cell.
	dotted := "rtmp1." + keyOf("dotted")
	root.call(201, importing("dotted", dotted, 2))
	defer background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-i", recording, "-c", "copy", "-f", "flv", n.Ingests[0].RTMPURL(dotted))).Kill()
	root.awaitState("dotted", "live")

	create := exec.CommandContext(bounded(t), binary, "channel", "create", "signed", "--stream-key", "-", "--dir", string(n.Folder))
	create.Stdin = strings.NewReader("\ufeff" + keyOf("signed") + "\r\n")
	require.Contains(t, runProgram(t, create).ok(), keyOf("signed"))
	publish := exec.CommandContext(bounded(t), binary, "publish", "--dir", string(n.Folder), "--gateway", n.Gateways[0].URL(), "--channel", "signed")
	publish.Env, publish.Stdin = append(os.Environ(), "TOMBOLA_STREAM_KEY="+keyOf("signed")), clipSegments(1)
	runProgram(t, publish).ok()
	n.viewer("signed").await(n.Gateways[0], "240p", 1)

	root.call(201, importing("upload1", keyOf("upload1"), 1))
	root.call(409, importing("other", keyOf("upload1"), 1))
	root.call(422, importing("other", "short", 1))
	root.call(422, importing("other", "", 1))
	tenant := root.withToken(`{"name": "own", "scopes": ["read", "channels"], "account": "demo"}`)
	for _, key := range []string{keyOf("upload1"), keyOf("free")} {
		require.Contains(t, tenant.call(403, fmt.Sprintf(`POST /v1/channels {"account": "demo", "name": "guess", "stream_key": %q}`, key))["detail"], "only staff")
	}
	require.Equal(t, http.StatusUnauthorized, n.pushClip(keyOf("wrong")))
	require.Equal(t, http.StatusBadRequest, n.pushClip(keyOf("upload1")+"/"+keyOf("upload1")+".flv?"))
	health := fmt.Sprint(root.call(200, "GET /v1/channels/upload1/health")["troubles"])
	require.Contains(t, health, "[secret].flv")

	rotated := root.call(200, "POST /v1/channels/upload1/rotate-key")
	require.Equal(t, false, rotated["stream_key_imported"])
	require.Equal(t, http.StatusUnauthorized, n.pushClip(keyOf("upload1")))
	require.Equal(t, http.StatusOK, n.pushClip(rotated["stream_key"].(string)))

	logs := []string{apiLog}
	for _, node := range n.Nodes() {
		logs = append(logs, node.LogFile())
	}
	for _, log := range logs {
		text, err := os.ReadFile(log)
		require.NoError(t, err)
		require.NotContains(t, string(text), "xKq7vTz2LmN9", log)
		require.NotContains(t, string(text), "imported_key_hash", log)
		require.Equal(t, log == apiLog, strings.Contains(string(text), `stream_key\":\"[secret]`))
	}
}
