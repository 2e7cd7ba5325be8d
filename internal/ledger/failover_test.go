package ledger_test

import (
	"context"
	"io"
	"log"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

const childConfig = "LEDGER_TEST_CHILD"

// TestMain lets the test program be a ledger node too, since only a process can be paused.
func TestMain(m *testing.M) {
	text := os.Getenv(childConfig)
	if text == "" {
		os.Exit(m.Run())
	}
	var cfg ledger.Config
	if err := yaml.Unmarshal([]byte(text), &cfg); err != nil {
		log.Fatal(err)
	}
	go func() { // Its input ends with the parent, however that dies.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	log.Fatal(ledger.Run(context.Background(), cfg))
}

type processes struct {
	*network
	running map[string]*os.Process
}

func newProcesses(t testing.TB) *processes {
	tier.System(t)
	p := &processes{layOut(t), map[string]*os.Process{}}
	for _, m := range p.members {
		p.spawn(m)
	}
	p.populate()
	return p
}

func (p *processes) spawn(m raft.Member) {
	cmd := exec.Command(must(os.Executable()))
	cmd.Env = append(os.Environ(), childConfig+"="+string(must(yaml.Marshal(p.config(m)))))
	cmd.Stderr = os.Stderr
	must(cmd.StdinPipe())
	require.NoError(p, cmd.Start())
	p.running[m.Name] = cmd.Process
	p.stops[m.Name] = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	p.Cleanup(p.stops[m.Name])
}

// outage returns how long a gateway's next Sync takes after the leader is killed or paused, and a way to heal that.
func (p *processes) outage(pause bool) (time.Duration, func()) {
	p.until(func() bool {
		for _, m := range p.members {
			if node, err := p.admin.Node(m.Address).GetNode(p.ctx, &pb.GetNodeRequest{}); err != nil || !node.Groups[0].Serving {
				return false
			}
		}
		return true
	})
	leader := p.leader()
	p.round()
	began, heal := time.Now(), func() { p.spawn(leader) }
	if pause {
		process := p.running[leader.Name]
		require.NoError(p, process.Signal(syscall.SIGSTOP))
		must(syscall.Wait4(process.Pid, nil, syscall.WUNTRACED, nil))
		heal = func() { require.NoError(p, process.Signal(syscall.SIGCONT)) }
	} else {
		p.stops[leader.Name]()
	}
	p.round()
	return time.Since(began), heal
}

func TestCallsOutliveAPausedOrKilledLeader(t *testing.T) {
	t.Parallel()
	p := newProcesses(t)
	for _, pause := range []bool{true, false} {
		winner := p.winner(100)
		payment := must(p.redeem(p.worker, winner))
		_, heal := p.outage(pause)
		require.True(t, proto.Equal(payment, must(p.redeem(p.worker, winner))))
		heal()
	}
	require.EqualValues(t, 200, p.account().Paid)
}

func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"kill", "pause"} {
		b.Run(fault, func(b *testing.B) {
			p := newProcesses(b)
			var total, longest time.Duration
			for b.Loop() {
				wait, heal := p.outage(fault == "pause")
				total, longest = total+wait, max(longest, wait)
				heal()
				time.Sleep(time.Second)
			}
			b.ReportMetric(float64(total.Milliseconds())/float64(b.N), "mean-ms")
			b.ReportMetric(float64(longest.Milliseconds()), "max-ms")
		})
	}
}
