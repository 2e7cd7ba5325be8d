package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// secondBuild returns an ffmpeg that makes other bytes than the first: the one that SECOND_FFMPEG names, or else the first with another preset.
func secondBuild(t *testing.T, first string) string {
	if path := os.Getenv("SECOND_FFMPEG"); path != "" {
		return path
	}
	bash, err := exec.LookPath("bash")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "ffmpeg")
	// A process that another test forks meanwhile would keep the file open for writing, and so not runnable.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "#!%s\nexec %s \"${@/veryfast/faster}\"\n", bash, first), 0o700))
	return path
}

// A machine has a PATH of its own, with nothing on it but ffmpeg.
type machine string

// install replaces ffmpeg in one step, as a package manager does.
func (m machine) install(t *testing.T, build string) {
	staged := filepath.Join(string(m), "staged")
	require.NoError(t, os.Symlink(build, staged))
	require.NoError(t, os.Rename(staged, filepath.Join(string(m), "ffmpeg")))
}

func (m machine) tombola(t *testing.T, args ...string) exited {
	cmd := exec.CommandContext(bounded(t), binary, args...)
	cmd.Env = append(os.Environ(), "PATH="+string(m))
	return runProgram(t, cmd)
}

// awaitLog waits for that many lines of a node's log that have all of the phrases.
func awaitLog(t *testing.T, node *cluster.Node, count int, phrases ...string) {
	t.Helper()
	eventually(t, fmt.Sprintf("%s to log %q", node.Name, phrases), func() bool {
		lines := slices.DeleteFunc(strings.Split(node.LogTail(1000), "\n"), func(line string) bool {
			return slices.ContainsFunc(phrases, func(phrase string) bool { return !strings.Contains(line, phrase) })
		})
		return len(lines) >= count
	})
}

func TestVideoStaysOnAirWhileTheFleetMovesToAnotherBuild(t *testing.T) {
	t.Parallel()
	oldBuild, err := exec.LookPath("ffmpeg")
	require.NoError(t, err)
	newBuild, machines := secondBuild(t, oldBuild), map[*cluster.Node]machine{}
	// Every job is checked, so one comparison across builds would convict.
	n := startNetwork(t, cluster.Spec{Engine: engine.FFmpeg, Workers: 4, Rules: checkingAll(), Customize: func(node *cluster.Node) {
		machines[node] = machine(t.TempDir())
		machines[node].install(t, oldBuild)
		node.Env = []string{"PATH=" + string(machines[node])}
	}})
	payroll, c := n.payroll(), n.createChannel("moving")
	pioneer, laggard := n.Workers[0], n.Workers[3]
	status := func(node *cluster.Node) (s worker.Status) {
		machines[node].tombola(t, "worker", "status", "--config", node.ConfigFile(), "--json").into(&s)
		return s
	}
	before := status(pioneer)
	require.Empty(t, before.EngineError)

	// One segment of full-range video, on which real builds differ, plays in a loop.
	const segmentFrames = 20
	card := filepath.Join(t.TempDir(), "card.flv")
	runProgram(t, exec.Command("ffmpeg", append(strings.Fields("-v error -f lavfi -i testsrc2=s=320x180:r=10:d=2 -c:v libx264 -bf 0 -pix_fmt yuvj420p"), card)...)).ok()
	encoder := background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-stream_loop", "-1", "-i", card, "-c", "copy", "-f", "flv", c.RTMPURL))
	listed := func(atLeast int) int {
		return len(awaitPlaylist(t, c.PlaylistURL, "360p", "another segment", func(m *m3u8.Media) bool { return len(m.Segments) >= atLeast }).Segments)
	}
	listed(1)

	machines[pioneer].install(t, newBuild)
	after := status(pioneer)
	require.NotEqual(t, before.Engine.ID, after.Engine.ID)
	advice := "install the build that the network uses, " + before.Engine.String()
	require.Contains(t, after.EngineError, advice)
	awaitLog(t, pioneer, 1, after.Engine.String(), advice)
	awaitLog(t, pioneer, 1, "refused", after.Engine.ID+" is not approved")
	joining := machines[pioneer].tombola(t, "worker", "join", "--dir", string(n.Folder), "--operator", "operator-1", "--home", t.TempDir())
	joining.fails(1, after.Engine.ID)
	require.Contains(t, joining.stderr, advice)
	require.Len(t, n.inspect().Workers, len(n.Workers), "it posted no bond")

	machines[pioneer].tombola(t, "engine", "approve", "--dir", string(n.Folder)).ok()
	moved := func(node *cluster.Node) {
		awaitLog(t, node, len(n.Gateways), "serving a gateway", after.Engine.ID)
		listed(listed(1) + 1)
		n.requireNobodyConvicted()
	}
	moved(pioneer)
	for _, node := range []*cluster.Node{n.Workers[1], n.Referees[0], n.Workers[2]} {
		machines[node].install(t, newBuild)
		moved(node)
	}
	n.tombola("engine", "retire", before.Engine.ID).ok()
	awaitLog(t, laggard, len(n.Gateways), "refused", before.Engine.ID+" is not approved")
	awaitLog(t, laggard, 1, "install the build that the network uses, "+after.Engine.String())
	machines[laggard].install(t, newBuild)
	moved(laggard)
	count := listed(listed(1) + 1)
	encoder.Signal(syscall.SIGINT)

	for _, profile := range proof.DefaultLadder() {
		data, err := os.ReadFile(saveEnded(t, c.PlaylistURL, profile.Name))
		require.NoError(t, err)
		video, err := mpegts.Scan(data)
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(video.Video.Units), count*segmentFrames)
		require.NotEqual(t, video.Video.Frame(0).Data, video.Video.Frame((count-1)*segmentFrames).Data, "the builds make the same bytes")
	}
	proofs := n.viewer(c.Name).review(proof.Position(count))
	for position, engine := range map[int]string{0: before.Engine.ID, count - 1: after.Engine.ID} {
		for _, receipt := range proofs[proof.Position(position)].Receipts {
			require.Equal(t, engine, receipt.Job.Engine)
		}
	}
	payroll.requirePaid(proofs)
	n.requireNobodyConvicted()
	t.Logf("%d whole segments, from %v to %v", len(proofs), before.Engine, after.Engine)
}

func TestRetiredEngineFinishesItsJobsAndIsPaidBeforeItsLinksDrop(t *testing.T) {
	t.Parallel()
	// A referee would take over the jobs that are held.
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Referees: -1, Workers: 3, Rules: checkingAll()})
	payroll, witness := n.payroll(), n.Workers[2]
	require.NoError(t, witness.Stop(bounded(t)))
	engine, build, err := engine.Open(t.Context(), n.Network)
	require.NoError(t, err)
	g := &heldEngine{Engine: engine}
	var offers []offer
	var mu sync.Mutex
	var dials atomic.Int64
	for _, w := range n.Workers[:2] {
		n.impersonate(w, func(cfg *worker.Config) {
			cfg.Engine, cfg.WrapLink = g, func(gateway string, conn *transport.Conn) worker.Link {
				if gateway == n.Gateways[0].Name {
					dials.Add(1)
				}
				return tappedLink{conn, gateway, func(o offer) { mu.Lock(); defer mu.Unlock(); offers = append(offers, o) }}
			}
		})
	}
	offered := func() []offer { mu.Lock(); defer mu.Unlock(); return slices.Clone(offers) }
	_, err = n.Admin.ApproveEngine(bounded(t), &tombolav1.ApproveEngineRequest{Id: "builtin-next", Description: "the next one"})
	require.NoError(t, err)
	s := startStragglers(n, g, 1, n.Gateways[0])[0]
	eventually(t, "both copies of two segments", func() bool { return len(offered()) >= 2*2*len(proof.DefaultLadder()) })

	_, err = n.Admin.RetireEngine(bounded(t), &tombolav1.RetireEngineRequest{Id: build.ID})
	require.NoError(t, err)
	require.NoError(t, witness.Start())
	awaitLog(t, witness, 1, n.Gateways[0].Name, build.ID+" is not approved")
	require.EqualValues(t, 2, dials.Load(), "a link that holds jobs was dropped")
	s.open()

	answer := <-s.answer
	require.Equal(t, push.Listed, answer.outcome, "%s", answer)
	eventually(t, "both links to drop", func() bool { return dials.Load() >= 4 })
	payroll.all = offered()
	payroll.requirePaid(n.viewer(s.channel).confirm(s.answers()...))
	n.requireNobodyConvicted()
}
