package e2e

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// A devRun is a `tombola dev` that has said it is ready.
type devRun struct {
	*cluster.Process
	t     *testing.T
	log   string
	Nodes []struct {
		Role, Name, HTTP string
		PID              int
	}
	API struct{ URL, Token string }
}

func startDev(t *testing.T, dir string, env []string, flags ...string) *devRun {
	t.Helper()
	cmd := exec.Command(binary, append([]string{"dev", "--dir", dir}, flags...)...)
	cmd.Env = env
	d := &devRun{t: t, log: filepath.Join(t.TempDir(), "log")}
	var err error
	d.Process, err = cluster.Spawn(cmd, d.log)
	require.NoError(t, err)
	t.Cleanup(d.Kill)
	eventually(t, "dev to be ready", func() bool {
		require.Nil(t, d.State(), "dev ended:\n%s", d.output())
		return strings.Contains(d.output(), "Ctrl-C")
	})
	text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, d))
	return d
}

func (d *devRun) output() string {
	text, _ := os.ReadFile(d.log)
	return string(text)
}

func (d *devRun) playlist(gateway int) string {
	return d.Nodes[3+gateway].HTTP + "/hls/demo/index.m3u8"
}

// end sends the signal, and requires that dev and all its children go.
func (d *devRun) end(signal syscall.Signal) {
	d.t.Helper()
	children := strings.Fields(runProgram(d.t, exec.Command("pgrep", "-P", strconv.Itoa(d.PID()))).ok())
	require.GreaterOrEqual(d.t, len(children), len(d.Nodes)-1)
	d.Signal(signal)
	eventually(d.t, "dev to end", func() bool { return d.State() != nil })
	// A zombie has ended; it only waits for whoever inherited it.
	running := func() string {
		states := runProgram(d.t, exec.Command("ps", "-o", "state=", "-p", strings.Join(children, ","))).stdout
		return strings.Trim(states, "Z \n")
	}
	if signal == syscall.SIGKILL {
		eventually(d.t, "dev's children to end", func() bool { return running() == "" })
		return
	}
	require.Empty(d.t, running())
	require.True(d.t, d.State().Success(), d.output())
	require.NotContains(d.t, d.output(), "While stopping")
}

func TestDevPlaysPaysResumesAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "a folder")
	d := startDev(t, dir, nil)
	require.Contains(t, d.output(), "ffmpeg engine")
	require.Contains(t, d.output(), d.playlist(0))
	console := regexp.MustCompile(`(http://127.0.0.1:\d+/)#token=\w+`).FindStringSubmatch(d.output())
	require.NotNil(t, console, d.output())
	_, page := httpGet(t, console[1])
	require.Contains(t, string(page), "Tombola console")
	roles := map[string]int{}
	for _, node := range d.Nodes {
		roles[node.Role]++
		base, err := url.Parse(node.HTTP)
		require.NoError(t, err)
		require.Equal(t, "127.0.0.1", base.Hostname())
		require.NoError(t, syscall.Kill(node.PID, 0))
	}
	require.Equal(t, map[string]int{"ledger": 3, "gateway": 3, "ingest": 2, "recorder": 2, "referee": 1, "worker": 4}, roles)
	tombola(t, "dev", "--dir", dir).fails(1, "already running")
	tombola(t, "verify", d.playlist(1), "--dir", dir, "--segments", "2").ok()
	tombola(t, "channel", "create", "mine", "--dir", dir).ok()
	eventually(t, "a win", func() bool { return strings.Contains(d.output(), "A ticket won") })
	before := awaitPlaylist(t, d.playlist(0), "720p", "the playlist", func(*m3u8.Media) bool { return true })
	d.end(syscall.SIGINT)
	require.NoFileExists(t, filepath.Join(dir, "cluster.json"))

	tombola(t, "dev", "--dir", dir, "--engine", "builtin").fails(1, "created for the ffmpeg engine")
	resumed := startDev(t, dir, nil)
	require.Equal(t, d.playlist(0), resumed.playlist(0))
	require.Contains(t, tombola(t, "channel", "list", "--dir", dir).ok(), "mine")
	var account struct{ Funded, Paid uint64 }
	tombola(t, "account", "show", "demo", "--dir", dir, "--json").into(&account)
	require.EqualValues(t, 1_100_000_000, account.Funded)
	require.Positive(t, account.Paid)
	after := awaitPlaylist(t, resumed.playlist(2), "720p", "the playlist", func(*m3u8.Media) bool { return true })
	require.GreaterOrEqual(t, after.MediaSequence+len(after.Segments), before.MediaSequence+len(before.Segments))
	tombola(t, "verify", resumed.playlist(2), "--dir", dir, "--segments", "2").ok()
	resumed.end(syscall.SIGKILL)
}

func TestDevPlaysWithoutFFmpegAndOutlivesAGateway(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	h, spec := startHooks(t)
	hook := spec.Settings[cluster.Gateway]
	d := startDev(t, dir, []string{
		"PATH=" + t.TempDir(), "TOMBOLA_GATEWAY_HTTP=127.0.0.1:0",
		"TOMBOLA_GATEWAY_EVENT_WEBHOOK=" + hook["event_webhook"].(string), "TOMBOLA_GATEWAY_WEBHOOK_SECRET=" + hook["webhook_secret"].(string),
	})
	require.Contains(t, d.output(), "TOMBOLA_GATEWAY_HTTP is not passed on")
	h.await("broadcast.started/demo/1")
	backend{t, d.API.URL, d.API.Token}.awaitState("demo", "live")
	require.Contains(t, d.output(), "builtin engine")
	status, _ := httpGet(t, d.Nodes[3].HTTP+"/watch/demo")
	require.Equal(t, http.StatusOK, status)

	awaitPlaylist(t, d.playlist(1), "720p.ll", "parts", func(m *m3u8.Media) bool { return len(m.Parts) > 0 })
	require.Contains(t, d.output(), beside(d.playlist(0), "index.ll.m3u8"))
	before := awaitPlaylist(t, d.playlist(1), "720p", "the playlist", func(*m3u8.Media) bool { return true })
	require.NoError(t, syscall.Kill(d.Nodes[3].PID, syscall.SIGKILL))
	after := awaitPlaylist(t, d.playlist(1), "720p", "three more segments", func(m *m3u8.Media) bool {
		return m.MediaSequence+len(m.Segments) >= before.MediaSequence+len(before.Segments)+3
	})
	for _, segment := range after.Segments {
		require.False(t, segment.Gap, segment.URI)
	}
	require.Contains(t, d.output(), "gateway-1 ended")
	d.end(syscall.SIGINT)
}
