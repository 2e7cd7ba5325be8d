package gateway

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/proof"
)

func (c *Config) dir() string { return cmp.Or(c.Dir, defaultDir(c.Key)) }

// defaultDir is named after the key file, since gateways may share a folder. A systemd unit may write only its state folder.
func defaultDir(key string) string {
	state, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	return filepath.Join(cmp.Or(state, filepath.Dir(key)), strings.TrimSuffix(filepath.Base(key), ".key")+"-data")
}

// openDisputeTracker takes up the disputes that an earlier run could not file.
func openDisputeTracker(config Config, network proof.Key, ledger *client.Client, memory *budget.Budget, revoked func(proof.Role, string) bool) (*disputes.Tracker, error) {
	dir := filepath.Join(config.dir(), "disputes")
	var outbox *disputes.Store
	err := durable.MakeFolder(dir)
	if err == nil {
		outbox, err = disputes.OpenStore(dir, network, func(uint64) bool { return true })
	}
	if err != nil && config.Dir != "" {
		return nil, fmt.Errorf("gateway.dir: name a folder that the gateway can write: %w", err)
	} else if err != nil { // A config that names no folder may be on a machine that has none.
		slog.Warn("this gateway has no folder, so a crash loses the disputes that the ledger does not have yet; set gateway.dir to one that it can write", "error", err)
	}
	return disputes.New(disputes.Config{
		Network: network, Nodes: disputes.Nodes{Addresses: ledger.Nodes, Client: ledger.DisputeStores()},
		Outbox: outbox, Holds: memory.Hold("the dispute tracker").Count, MaxBytes: memory.Limit(),
		IsRevoked: func(gateway string) bool { return revoked(proof.RoleGateway, gateway) },
	}), nil
}
