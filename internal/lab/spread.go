package lab

import (
	"errors"
	"fmt"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/audience"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

const (
	// firstHostPort starts the ports of each of several hosts.
	firstHostPort = 7000
	// hostClockError is what the audit allows between the clocks of two hosts.
	hostClockError = 250 * time.Millisecond
)

// placement gives the ledger nodes hosts of their own if there are enough, and deals out all other nodes.
func placement(plan *scenario.Plan, hosts []string) func(*cluster.Node) {
	ports, others, dealt := map[string]int{}, sharedHosts(plan, hosts), 0
	return func(n *cluster.Node) {
		if n.Role == cluster.Ledger {
			n.Host = hosts[n.Index%len(hosts)]
		} else {
			n.Host = others[dealt%len(others)]
			dealt++
		}
		n.Bind, n.Port = bindOf(n.Host), firstHostPort+ports[n.Host]
		ports[n.Host] += n.Role.Ports()
	}
}

// bindOf returns where a host listens. Loopback addresses let one machine play several hosts, as a rehearsal.
func bindOf(host string) string {
	if net.ParseIP(host).IsLoopback() {
		return host
	}
	return "0.0.0.0"
}

// checkPorts finds a node of an earlier run, which would otherwise answer for this run's that it is ready.
func (h *Host) checkPorts() error {
	for _, n := range h.local(h.Cluster.Nodes()) {
		listener, err := net.Listen("tcp", net.JoinHostPort(n.Bind, strconv.Itoa(n.Port)))
		if err != nil {
			return fmt.Errorf("the port of %s: %w; end the process that holds it", n.Name, err)
		}
		listener.Close()
	}
	return nil
}

// syncLedgers puts on disk what this host's ledger nodes need to start again after a power cut. A copied plan is only in the page cache.
func (h *Host) syncLedgers() error {
	for _, n := range h.local(h.Cluster.Ledgers) {
		for _, path := range []string{n.ConfigFile(), n.KeyFile(), h.Cluster.NetworkFile(), filepath.Join(h.Dir, "cluster", "network.key")} {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			if err := errors.Join(file.Sync(), file.Close()); err != nil {
				return err
			}
		}
	}
	return nil
}

// sharedHosts returns the hosts of gateways, workers and the audience.
func sharedHosts(plan *scenario.Plan, hosts []string) []string {
	if len(hosts) >= 2*plan.Network.Ledgers {
		return hosts[plan.Network.Ledgers:]
	}
	return hosts
}

// audienceShards gives each shared host the same number.
func audienceShards(plan *scenario.Plan, hosts []string) int {
	n := max(1, len(sharedHosts(plan, hosts)))
	return (audience.Shards(plan) + n - 1) / n * n
}

// sampleOf returns one in how many channels keep their events when the hosts' records are merged. It shares
// no factor with the numbers by which channels are dealt out, so that all hosts and gateways have some.
func sampleOf(plan *scenario.Plan, hosts []string) uint32 {
	segments := 0
	for _, c := range plan.Channels {
		for _, b := range c.Broadcasts {
			segments += b.Segments
		}
	}
	dealt := big.NewInt(int64(audienceShards(plan, hosts) * plan.Network.Gateways))
	for sample := int64(1 + segments/plan.MergedSegments); ; sample++ {
		if new(big.Int).GCD(nil, nil, dealt, big.NewInt(sample)).Int64() == 1 {
			return uint32(sample)
		}
	}
}

// share returns this host's place among the shared hosts, or -1, and their number.
func (h *Host) share() (place, of int) {
	if len(h.Hosts) == 0 {
		return 0, 1
	}
	shared := sharedHosts(h.Plan, h.Hosts)
	return slices.Index(shared, h.Hosts[h.Index]), len(shared)
}

// isAdmin picks the host that funds accounts and watches the ledger.
func (h *Host) isAdmin() bool {
	place, _ := h.share()
	return place == 0
}

func (h *Host) local(nodes []*cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *cluster.Node) bool { return len(h.Hosts) > 0 && n.Host != h.Hosts[h.Index] })
}

// SharedHosts returns how many hosts have a part of the load. The others have only ledger nodes.
func (s *Setup) SharedHosts() int { return len(sharedHosts(s.Plan, s.Hosts)) }
