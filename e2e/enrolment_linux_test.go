package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// enrolmentToken makes one, and returns its text.
func (n *network) enrolmentToken(name string, flags ...string) string {
	n.t.Helper()
	var made struct{ Token string }
	n.tombola(append([]string{"enrolment", "create", name, "--json"}, flags...)...).into(&made)
	return made.Token
}

// enrolling returns the command of a node that has only a token, and a folder.
func enrolling(t *testing.T, role, dir, token, name string, env ...string) *exec.Cmd {
	cmd := exec.CommandContext(bounded(t), binary, role)
	cmd.Dir, cmd.Env = dir, slices.Concat(os.Environ(), []string{"TOMBOLA_OPS=", "TOMBOLA_ENROL_TOKEN=" + token, "TOMBOLA_ENROL_NAME=" + name}, env)
	return cmd
}

func TestOnlyALiveTokenOfTheRightRoleEnrols(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: -1})
	setUp := func(etc, token, name string) exited {
		return tombola(t, "setup", "referee", "--token", token, "--name", name, "--etc", etc, "--data", etc)
	}
	refused := func(token, name string, code int, cause string) {
		t.Helper()
		etc := t.TempDir()
		setUp(etc, token, name).fails(code, cause)
		require.NotContains(t, tombola(t, "key", "show", filepath.Join(etc, "referee.key")).stdout, name)
	}
	brief, revoked := n.enrolmentToken("brief", "--role", "referee", "--expires", "1s"), n.enrolmentToken("leaked", "--role", "referee")
	n.tombola("enrolment", "revoke", "leaked").ok()
	refused(revoked, "second", 1, "it was revoked")
	refused(n.enrolmentToken("edge", "--role", "gateway,ingest"), "second", 1, "for the role gateway or ingest")
	eventually(t, "the token to expire", func() bool {
		return regexp.MustCompile(`brief .* expired`).MatchString(n.tombola("enrolment", "list").ok())
	})
	refused(brief, "second", 1, `"brief" expired at`)

	once, etc := n.enrolmentToken("once", "--role", "referee"), t.TempDir()
	refused(once[:len(once)-9], "second", 2, "cut short")
	refused(once, n.Referees[0].Name, 1, "is running; stop that one")
	for range 2 {
		setUp(etc, "\ufeff"+once[:50]+"\r\n"+once[50:]+"\r\n", "second").ok()
	}
	require.Regexp(t, "(?s)referee.*second", tombola(t, "key", "show", filepath.Join(etc, "referee.key")).ok())
	refused(once, "third", 1, "is spent")
	runProgram(t, enrolling(t, "gateway", t.TempDir(), once, "third")).fails(1, "for the role referee")
	require.Regexp(t, `referee +second`, n.tombola("enrolment", "revoke", "once").ok())
	n.tombola("enrolment", "create", "root", "--role", "admin").fails(2, "must be one of")
	n.tombola("enrolment", "create", "mine", "--role", "gateway", "--key", n.AccountKey("demo")).fails(1, "only the admin")
}

func TestAWorkerLeavesWhenItIsStoppedAndReturnsWithItsToken(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Workers: 2})
	token, dir := n.enrolmentToken("farm", "--role", "worker", "--operator", "operator-1", "--count", "2"), t.TempDir()
	awaitWorkers := func(count int) {
		eventually(t, "the gateways' workers", func() bool {
			return !slices.ContainsFunc(n.status().Gateways, func(g status.Gateway) bool { return g.Workers != count })
		})
	}
	start := func() *cluster.Process {
		awaitWorkers(2)
		process := background(t, enrolling(t, "worker", dir, token, ""))
		awaitWorkers(3)
		return process
	}
	stop := func(process *cluster.Process) {
		process.Signal(syscall.SIGTERM)
		awaitRetired(t, process)
		require.Equal(t, 2, n.status().Totals.Workers)
		n.awaitHealthy(2, 0)
	}
	runProgram(t, enrolling(t, "worker", t.TempDir(), token, "", "TOMBOLA_WORKER_DIR=/dev/null/data")).fails(1, "worker.dir") // It spends neither the token nor a bond.
	stop(start())
	start().Kill()
	stop(start()) // The token is spent, and it still has its bond.
	runProgram(t, enrolling(t, "worker", dir, token, "")).fails(1, "is spent")
}

func TestAGatewayKeepsItsEncodersForItsDrainTimeAndOneThatDiedCanBeForgotten(t *testing.T) {
	t.Parallel()
	const drain = 14 * time.Second
	n := startWithIngest(t, cluster.Spec{Gateways: 5, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-4" {
			node.Env = []string{"TOMBOLA_LEAVE_ON_STOP=true", "TOMBOLA_GATEWAY_DRAIN_TIME=" + drain.String()}
		}
	}})
	leaving, dead := n.Gateways[3], n.Gateways[4]
	n.tombola("network", "forget", "gateway", dead.Name).fails(1, "has reported in the last 30s")
	dead.Kill()
	n.Ingests[0].Kill()
	c, late := n.createChannel("own", "--ladder", "240p:240:400"), n.createChannel("late")
	c.PlaylistURL = n.Gateways[0].PlaylistURL(c.Name)
	encoder := playFilm(t, 0, 12, "-f", "flv", leaving.RTMPURL(c.StreamKey))
	awaitSegments(t, c, 1)

	stopped := time.Now()
	leaving.Process().Signal(syscall.SIGTERM)
	eventually(t, "its drain", func() bool { return strings.Contains(leaving.LogTail(20), "draining") })
	require.ErrorContains(t, leaving.Ready(t.Context()), "stopping")
	for _, url := range []string{leaving.RTMPURL(late.StreamKey), leaving.SRTURL(late.StreamKey)} {
		refused := sendTo(t, url)
		<-refused.Done()
	}
	code, _ := httpGet(t, leaving.PlaylistURL(c.Name))
	require.Equal(t, http.StatusOK, code)
	awaitRetired(t, encoder)
	awaitRetired(t, leaving.Process())
	require.GreaterOrEqual(t, time.Since(stopped), drain)
	require.Equal(t, 12*30, decodeTracks(t, saveEnded(t, c.PlaylistURL, "240p"))[0].Frames)

	require.NotEqual(t, status.Healthy, n.status().State)
	n.tombola("network", "forget", "ingest", "ingset-1").fails(1, "knows of no ingest")
	n.tombola("network", "forget", "ingest", n.Ingests[0].Name).ok()
	eventually(t, "the dead one to be absent", func() bool { return n.tombola("network", "forget", "gateway", dead.Name).code == 0 })
	n.awaitHealthy(3, 0)
	require.NoError(t, cluster.Start(bounded(t), dead, leaving, n.Ingests[0]))
	n.awaitHealthy(5, 1)
}

func (n *network) awaitHealthy(gateways, ingests int) {
	n.t.Helper()
	var s status.Summary
	defer func() {
		n.t.Logf("%s, with %d gateways and %d ingest processes: %v", s.State, len(s.Gateways), len(s.Ingests), s.Alerts)
	}()
	eventually(n.t, "a healthy network", func() bool {
		s = n.status()
		return s.State == status.Healthy && len(s.Gateways) == gateways && len(s.Ingests) == ingests
	})
}

func TestTheLastGatewayListsNothingThoughTheOtherHasLeft(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2, Customize: func(node *cluster.Node) { node.Env = []string{"TOMBOLA_LEAVE_ON_STOP=true"} }})
	c := n.createChannel("news")
	require.NoError(t, n.Gateways[1].Stop(bounded(t)))
	require.Regexp(t, "(?s)is down.*gateway-1 is alone: gateway-2 has left", n.tombola("status").stdout)
	require.NotEqual(t, http.StatusOK, n.pushClip(c.StreamKey))
	n.tombola("gateway", "remove", n.Gateways[1].Name).ok()
	after := n.createChannel("after")
	eventually(t, "it to list alone", func() bool { return n.pushClip(after.StreamKey) == http.StatusOK })
}
