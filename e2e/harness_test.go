package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/testutil/programs"
)

// testTimeout bounds every wait for something that must happen. It is no speed target.
const testTimeout = 90 * time.Second

// binary is the tombola program under test.
var binary string

func TestMain(m *testing.M) {
	playPart()
	// A network with real video needs two cores to keep its deadlines. The -parallel flag still overrides this.
	_ = flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/3)))
	keepToSmokeTestsIfShort()
	dir, remove := programs.Folder()
	defer remove()
	binary = filepath.Join(dir, "tombola")
	go watchForStalls()
	m.Run()
}

// A network is a running cluster with the funded account "demo". Worker i belongs to "operator-i", from 1.
type network struct {
	*cluster.Cluster
	t *testing.T
}

// startNetwork starts a cluster that ends with the test. Counts left at 0 become 3 ledger nodes,
// 2 gateways, a referee and 3 workers; a negative count means none.
func startNetwork(t *testing.T, spec cluster.Spec) *network {
	t.Helper()
	spec.Ledgers, spec.Gateways = cmp.Or(spec.Ledgers, 3), cmp.Or(spec.Gateways, 2)
	spec.Referees, spec.Workers = cmp.Or(spec.Referees, 1), cmp.Or(spec.Workers, 3)
	if spec.Rules == nil {
		spec.Rules = quickRules()
		// A worker draws its gateways by chance, and three workers leave one of four gateways without any in one run of 16.
		spec.Rules.GatewaysPerWorker = max(spec.Rules.GatewaysPerWorker, uint32(max(0, spec.Gateways)))
	}
	customize := spec.Customize
	spec.Customize = func(n *cluster.Node) {
		if n.Role == cluster.Worker || n.Role == cluster.Referee {
			n.Settings["slots"] = cmp.Or(n.Settings["slots"], 16)
		}
		if n.Role == cluster.Gateway {
			// A test can read a whole broadcast after it has ended.
			n.Settings["window"] = cmp.Or(n.Settings["window"], "3m")
		}
		if customize != nil {
			customize(n)
		}
	}
	c, err := cluster.Create(t.TempDir(), binary, spec)
	require.NoError(t, err)
	t.Cleanup(func() {
		c.Close()
		for _, n := range c.Nodes() {
			if t.Failed() {
				t.Logf("the log of %s ends:\n%s", n.Name, n.LogTail(20))
			}
		}
	})
	ctx := bounded(t)
	require.NoError(t, cluster.Start(ctx, c.Ledgers...))
	require.NoError(t, cluster.Start(ctx, c.Cells...))
	if len(c.Referees) == 0 {
		require.NoError(t, c.ApproveEngine(ctx))
	}
	require.NoError(t, c.AddAccounts(ctx, &cluster.Account{Name: "demo", Deposit: 100_000_000, Reserve: 10_000_000}))
	var operators []*cluster.Operator
	for i, w := range c.Workers {
		operators = append(operators, &cluster.Operator{Name: fmt.Sprint("operator-", i+1), Funds: 1_000_000, Workers: []*cluster.Node{w}})
	}
	require.NoError(t, c.AddOperators(ctx, operators...))
	require.NoError(t, cluster.Start(ctx, c.Gateways...))
	require.NoError(t, cluster.Start(ctx, slices.Concat(c.Referees, c.Workers)...))
	n := &network{c, t}
	if spec.Cells == 0 && int(spec.Rules.GatewaysPerWorker) >= len(c.Gateways) {
		n.awaitLinks()
	}
	return n
}

// awaitLinks waits until every gateway has every worker and referee. Those are ready as soon as they have reached one.
func (n *network) awaitLinks() {
	for _, g := range n.Gateways {
		eventually(n.t, "every worker and referee to reach "+g.Name, func() bool {
			return n.metric(g, "workers") == len(n.Workers) && n.metric(g, "referees") == len(n.Referees)
		})
	}
}

// quickRules draw books within seconds. Probation would double the work that a small machine must keep up with.
func quickRules() *tombolav1.Rules {
	rules := money.DefaultRules()
	rules.RoundMs, rules.BookRounds, rules.BookJobs, rules.ProbationJobs = 500, 20, 16, 0
	return rules
}

// bounded returns a context that ends with the test, or after testTimeout.
func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// eventually waits for a condition, which runs on the test's own goroutine.
func eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for began := time.Now(); !condition(); time.Sleep(100 * time.Millisecond) {
		require.False(t, waitIsOver(began), "still waiting for %s", what)
	}
}

// An exited holds what a program did.
type exited struct {
	t              *testing.T
	stdout, stderr string
	code           int
}

// runProgram runs a command to its end.
func runProgram(t *testing.T, cmd *exec.Cmd) exited {
	t.Helper()
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		require.NoError(t, err)
	}
	return exited{t, stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// tombola runs a command of the program under test.
func tombola(t *testing.T, args ...string) exited {
	t.Helper()
	return runProgram(t, exec.CommandContext(bounded(t), binary, args...))
}

// tombola runs a command on this network's folder.
func (n *network) tombola(args ...string) exited {
	n.t.Helper()
	return tombola(n.t, append(args, "--dir", string(n.Folder))...)
}

// ok requires success, and returns the output.
func (e exited) ok() string {
	e.t.Helper()
	require.Zero(e.t, e.code, "stdout: %s\nstderr: %s", e.stdout, e.stderr)
	return e.stdout
}

// into requires success, and decodes the output as JSON.
func (e exited) into(v any) {
	e.t.Helper()
	require.NoError(e.t, json.Unmarshal([]byte(e.ok()), v))
}

// fails requires the exit code, and an error that matches the pattern.
func (e exited) fails(code int, pattern string) {
	e.t.Helper()
	require.Equal(e.t, code, e.code, "stdout: %s\nstderr: %s", e.stdout, e.stderr)
	require.Regexp(e.t, pattern, e.stderr)
}

// A channel is what `tombola channel create` prints.
type channel struct {
	Name        string `json:"name"`
	StreamKey   string `json:"stream_key"`
	RTMPURL     string `json:"rtmp_url"`
	SRTURL      string `json:"srt_url"`
	PushURL     string `json:"push_url"`
	PlaylistURL string `json:"playlist_url"`
	WatchURL    string `json:"watch_url"`
}

// createChannel makes a channel on the demo account.
func (n *network) createChannel(name string, flags ...string) channel {
	n.t.Helper()
	var c channel
	n.tombola(append([]string{"channel", "create", name, "--json"}, flags...)...).into(&c)
	return c
}

// background starts a program that ends with the test, and whose output shows if the test fails.
func background(t *testing.T, cmd *exec.Cmd) *cluster.Process {
	t.Helper()
	log := filepath.Join(t.TempDir(), "log")
	process, err := cluster.Spawn(cmd, log)
	require.NoError(t, err)
	t.Cleanup(func() {
		process.Kill()
		if t.Failed() {
			output, _ := os.ReadFile(log)
			t.Logf("%s printed:\n%s", cmd, output)
		}
	})
	return process
}
