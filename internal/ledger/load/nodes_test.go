package load

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"net"
	"net/http"
	_ "net/http/pprof" // For -profiles.
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/gateway/cores"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof"
)

var nodeName = flag.String("node", "", "run as this ledger node, in the current folder")

func TestMain(m *testing.M) {
	if flag.Parse(); *nodeName == "" {
		os.Exit(m.Run())
	}
	cores.Slacken()
	// The node ends with its parent, which holds its input open.
	ctx, stop := context.WithCancel(context.Background())
	go func() { _, _ = os.Stdin.Read(make([]byte, 1)); stop() }()
	http.Handle("/metrics", promhttp.Handler())
	go func() { _ = http.ListenAndServe(flag.Arg(1), nil) }()
	cfg := ledger.Defaults()
	cfg.Key, cfg.Dir, cfg.Listen = *nodeName+".key", *nodeName, flag.Arg(0)
	if err := ledger.Run(ctx, cfg); err != nil {
		panic(err)
	}
}

// A node is the URL of a ledger process's metrics and profiles.
type node string

func freeAddress(b *testing.B) string {
	listener, err := net.Listen("tcp", cluster.PrivateHost()+":0")
	require.NoError(b, err)
	defer listener.Close()
	return listener.Addr().String()
}

func startNodes(b *testing.B, count, groups int) (secret *identity.Identity, network *identity.Network, nodes []node) {
	dir, secret := b.TempDir(), identity.New()
	network = &identity.Network{Key: secret.Key(), PlaylistGroups: groups, Engine: "builtin"}
	var members []raft.Member
	for i := range count {
		members = append(members, raft.Member{Name: fmt.Sprint("ledger-", i), Address: freeAddress(b)})
		network.Ledgers = append(network.Ledgers, members[i].Address)
	}
	require.NoError(b, network.Save(filepath.Join(dir, "network.json")))
	require.NoError(b, secret.Save(filepath.Join(dir, "network.key")))
	self, err := os.Executable()
	require.NoError(b, err)
	for _, m := range members {
		require.NoError(b, identity.Issue(secret.Signer, proof.RoleLedger, m.Name).Save(filepath.Join(dir, m.Name+".key")))
		require.NoError(b, ledger.Create(filepath.Join(dir, m.Name), m.Name, members, network, money.DefaultRules()))
		debug := freeAddress(b)
		cmd := exec.Command(self, "-node", m.Name, m.Address, debug)
		cmd.Dir = dir
		if *nodeCores > 0 {
			cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *nodeCores))
		}
		if testing.Verbose() {
			cmd.Stderr = os.Stderr
		}
		input, err := cmd.StdinPipe()
		require.NoError(b, err)
		require.NoError(b, cmd.Start())
		b.Cleanup(func() {
			input.Close()
			require.NoError(b, cmd.Wait())
		})
		nodes = append(nodes, node("http://"+debug))
	}
	return secret, network, nodes
}

// packetsSent counts those of the whole network namespace, in both directions.
func packetsSent(b *testing.B) float64 {
	self, err := procfs.Self()
	require.NoError(b, err)
	counts, err := self.Snmp()
	require.NoError(b, err)
	return *counts.OutRequests
}

// ownCPU begins the names under which scrape gives each node's CPU.
const ownCPU = "cpu of "

// scrape returns the mean of each metric over the nodes.
func scrape(b *testing.B, nodes []node) map[string]float64 {
	means := map[string]float64{}
	for _, n := range nodes {
		resp, err := http.Get(string(n) + "/metrics")
		require.NoError(b, err)
		for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
			name, text, _ := strings.Cut(lines.Text(), " ")
			if value, err := strconv.ParseFloat(text, 64); err == nil {
				means[name] += value / float64(len(nodes))
				if name == "process_cpu_seconds_total" {
					means[ownCPU+string(n)] = value
				}
			}
		}
		resp.Body.Close()
	}
	return means
}

func (n node) saveProfile(kind, path string) error {
	resp, err := http.Get(string(n) + "/debug/pprof/" + kind)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.ReadFrom(resp.Body)
	return err
}
