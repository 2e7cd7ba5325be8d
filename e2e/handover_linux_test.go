package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// takeOver starts a successor to an ingest node's process, and waits until it has the ports.
func takeOver(t *testing.T, node *cluster.Node, env ...string) *cluster.Process {
	return takeOverWith(t, binary, node, env...)
}

func takeOverWith(t *testing.T, program string, node *cluster.Node, env ...string) *cluster.Process {
	cmd, log := exec.Command(program, "ingest", "--take-over", "--config", node.ConfigFile()), filepath.Join(t.TempDir(), "log")
	cmd.Env = append(os.Environ(), env...)
	process, err := cluster.Spawn(cmd, log)
	require.NoError(t, err)
	t.Cleanup(process.Kill)
	eventually(t, "the successor to serve", func() bool {
		text, _ := os.ReadFile(log)
		require.Nil(t, process.State(), "%s", text)
		return strings.Contains(string(text), "ingest is serving")
	})
	return process
}

func awaitRetired(t *testing.T, process *cluster.Process) {
	eventually(t, "the old process to end", func() bool { return process.State() != nil })
	require.True(t, process.State().Success())
}

// keepKnocking connects to each of an ingest node's ports again and again, and allows no failure.
func keepKnocking(t *testing.T, node *cluster.Node) (stop func()) {
	rtmp, srt := hostOfURL(t, node.RTMPURL("")), hostOfURL(t, node.SRTURL(""))
	done := make(chan struct{})
	var knocking sync.WaitGroup
	for port, knock := range map[string]func() bool{
		"ops": func() bool { return assert.NoError(t, node.Ready(t.Context())) },
		"RTMP": func() bool {
			conn, err := net.Dial("tcp", rtmp)
			return assert.NoError(t, err) && assert.NoError(t, conn.Close())
		},
		"SRT": func() bool {
			config := gosrt.DefaultConfig()
			config.StreamId = "read:nothing"
			_, err := gosrt.Dial("srt", srt, config)
			return assert.ErrorContains(t, err, strconv.FormatInt(2405, 32), "only a whole handshake gets as far as the refusal of a player")
		},
	} {
		knocking.Go(func() {
			for count := 1; knock(); count++ {
				select {
				case <-done:
					t.Logf("%s answered %d times", port, count)
					return
				case <-time.After(5 * time.Millisecond):
				}
			}
		})
	}
	return sync.OnceFunc(func() { close(done); knocking.Wait() })
}

func TestHandOversLoseNoFrameAndRefuseNoConnection(t *testing.T) {
	t.Parallel()
	n := startWithIngests(t, cluster.Spec{Ledgers: 1, Ingests: 1})
	node := n.Ingests[0]
	tombola(t, "ingest", "--config", node.ConfigFile()).fails(1, "already running on this machine.*--take-over")
	stopKnocking := keepKnocking(t, node)
	defer stopKnocking()

	const seconds = 14
	var channels []channel
	processes := []*cluster.Process{node.Process()}
	for _, generation := range []string{"first", "second", "third"} {
		byRTMP, bySRT := n.createChannel(generation+"-rtmp", "--ladder", "240p:240:400"), n.createChannel(generation+"-srt", "--ladder", "240p:240:400")
		playFilm(t, 0, seconds, "-f", "flv", node.RTMPURL(byRTMP.StreamKey))
		playFilm(t, 0, seconds, "-f", "mpegts", node.SRTURL(bySRT.StreamKey))
		awaitSegments(t, bySRT, 1)
		channels, processes = append(channels, byRTMP, bySRT), append(processes, takeOver(t, node))
	}
	for _, c := range channels {
		assert.Equal(t, seconds*30, decodeTracks(t, saveEnded(t, c.PlaylistURL, "240p"))[0].Frames, c.Name)
		assert.EqualValues(t, 1, n.awaitEncoders(c).Broadcast, c.Name)
	}
	for _, old := range processes[:3] {
		awaitRetired(t, old)
	}
}

func TestAnOldIngestProcessOutlivesItsSuccessorAndStopsAtItsLimit(t *testing.T) {
	t.Parallel()
	n := startWithIngests(t, cluster.Spec{Ledgers: 1, Ingests: 1})
	node, c := n.Ingests[0], n.createChannel("endless", "--ladder", "240p:240:400")
	kept := sendTo(t, node.SRTURL(c.StreamKey))
	n.awaitEncoders(c, "primary srt on air")
	takeOver(t, node).Kill()

	impatient := takeOver(t, node, "TOMBOLA_INGEST_DRAIN_LIMIT=2s")
	dropped := sendTo(t, node.BackupSRTURL(c.StreamKey))
	n.awaitEncoders(c, "primary srt on air", "backup srt standby")
	frozen := takeOver(t, node)
	awaitRetired(t, impatient)
	eventually(t, "its encoder to be dropped", func() bool { return dropped.State() != nil })

	frozen.Signal(syscall.SIGSTOP)
	tombola(t, "ingest", "--take-over", "--config", node.ConfigFile()).fails(1, "did not hand over its ports; check that it is not frozen")
	assert.EqualValues(t, 1, n.awaitEncoders(c, "primary srt on air").Broadcast)
	assert.Nil(t, kept.State())
}

func TestAHandOverAsksAnEnhancedEncoderToRedial(t *testing.T) {
	t.Parallel()
	config, segments := flvSegments(t, 3)
	n := startWithIngests(t, cluster.Spec{Ledgers: 1, Ingests: 1})
	node, c := n.Ingests[0], n.createChannel("moved")
	address := hostOfURL(t, node.RTMPURL(""))
	old := node.Process()
	for i, dialled := range []string{"rtmp://ingest.example.com/live", ""} {
		e := connectMovable(t, address, dialled, c.StreamKey)
		e.send(config...)
		e.send(segments[i][:2]...)
		eventually(t, "the answer to publish", e.answered.Load)
		next := takeOver(t, node)
		for _, frame := range segments[i][2:] {
			time.Sleep(10 * time.Millisecond)
			e.send(frame)
		}
		assert.Equal(t, []string{dialled, "rtmp://" + address + "/live"}[i], e.awaitRequest())
		e.leave()
		awaitRetired(t, old)
		old = next
		text, err := n.viewer(c.Name).get(n.Gateways[0], "240p.m3u8")
		require.NoError(t, err)
		assert.Equal(t, i+1, strings.Count(string(text), "#EXTINF"), "%s", text)
		assert.NotContains(t, string(text), "#EXT-X-ENDLIST")
	}
}
