package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// linkAs opens a link with a node's key, and tells when the other end hangs up or sends a frame.
func (n *network) linkAs(holder, to *cluster.Node, protocol string) (hungUp <-chan struct{}, frames <-chan struct{}) {
	id, err := identity.Load(holder.KeyFile())
	require.NoError(n.t, err)
	conn, err := transport.Dial(bounded(n.t), to.Link(), id.ClientTLS(n.Network.Key, proof.RoleNone, protocol), work.Limits)
	require.NoError(n.t, err)
	n.t.Cleanup(conn.Close)
	heard := make(chan struct{}, 1)
	go func() {
		defer conn.Close()
		for _, err := conn.Next(); err == nil; _, err = conn.Next() {
			select {
			case heard <- struct{}{}:
			default:
			}
		}
	}()
	return conn.Done(), heard
}

func TestRevokedGatewayIsRefusedEverywhere(t *testing.T) {
	t.Parallel()
	rules := quickRules()
	rules.GatewaysPerWorker = 1
	n := startNetwork(t, cluster.Spec{Rules: rules})
	stolen, other := n.Gateways[0], n.Gateways[1]
	ports := map[*cluster.Node]string{other: transport.Family("tombola-store").Names()[0]}
	for _, node := range n.Ledgers {
		ports[node] = transport.Family("tombola-playlist").Names()[0]
	}
	var open []<-chan struct{}
	for node, protocol := range ports {
		hungUp, frames := n.linkAs(stolen, node, protocol)
		select {
		case <-frames:
		case <-hungUp:
			t.Fatalf("%s refused a valid key", node.Name)
		}
		open = append(open, hungUp)
	}

	n.tombola("gateway", "remove", "gatway-1").fails(1, `knows of no gateway "gatway-1"`)
	for range 2 {
		n.tombola("gateway", "remove", stolen.Name).ok()
	}
	for _, hungUp := range open {
		select {
		case <-hungUp:
		case <-time.After(20 * time.Second): // Before the 30 s after which a silent playlist link is closed anyway.
			t.Fatal("a link is still open")
		}
	}
	for node, protocol := range ports {
		hungUp, frames := n.linkAs(stolen, node, protocol)
		select {
		case <-frames:
			t.Fatalf("%s answered a revoked key", node.Name)
		case <-hungUp:
		}
	}
	eventually(t, "the gateway to exit", func() bool { return !stolen.Running() })
	require.Contains(t, stolen.LogTail(3), `gateway "gateway-1" is revoked`)

	var status struct {
		Gateways []struct{ Name string }
		Workers  []struct{ Gateways int }
	}
	eventually(t, "all workers to move", func() bool {
		n.tombola("status", "--json").into(&status)
		return !slices.ContainsFunc(status.Workers, func(w struct{ Gateways int }) bool { return w.Gateways != 1 })
	})
	require.Len(t, status.Workers, len(n.Workers))
	require.Equal(t, []struct{ Name string }{{other.Name}}, status.Gateways)
	b := n.broadcaster("live", other)
	b.push(b.next())
	b.requireAllListed()

	for _, node := range n.Ledgers {
		node.Kill()
	}
	require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))
	tombola(t, "gateway", "--config", stolen.ConfigFile()).fails(1, "is revoked")
}

func TestRefereesAdminsAndLedgerNodesAreRevoked(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 1, Workers: -1})
	referee := n.Referees[0]
	n.tombola("network", "revoke", "referee", referee.Name).ok()
	eventually(t, "the referee to lose its link", func() bool { return referee.Ready(t.Context()) != nil })
	eventually(t, "the referee to be told why", func() bool { return strings.Contains(referee.LogTail(50), "is revoked") })

	key := filepath.Join(t.TempDir(), "key")
	n.tombola("network", "revoke", "admin", "admin").fails(1, "cannot revoke itself")
	n.tombola("network", "issue", "admin", "second", "--out", key).ok()
	n.tombola("network", "revoke", "admin", "admin", "--key", key).ok()
	n.tombola("account", "fund", "demo", "--deposit", "1", "--id", "1").fails(1, `admin "admin" is revoked`)

	n.tombola("network", "revoke", "ledger", "ledger-1", "--key", key).fails(1, "ledger remove ledger-1")
	n.tombola("network", "revoke", "ledger", "spare", "--key", key).fails(1, "--unseen")
	n.tombola("network", "revoke", "ledger", "spare", "--key", key, "--unseen").ok()
	n.tombola("ledger", "add", "spare", cluster.PrivateHost()+":17400", "--key", key).fails(1, "is revoked")
	require.Regexp(t, `(?s)admin +admin +revoked\nadmin +second +valid\ngateway +gateway-1 +valid\n.*spare +revoked\nreferee +referee-1 +revoked`,
		n.tombola("network", "keys", "--key", key).ok())
}
