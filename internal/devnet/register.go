package devnet

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
)

const (
	demoAccount = "demo"
	demoChannel = "demo"
	// ownChannel waits for the user's encoder.
	ownChannel = "studio"
)

// register fills a new ledger. Once that has succeeded it is never done again,
// which would undo what the user has changed since.
func register(ctx context.Context, c *cluster.Cluster) (account *cluster.Account, err error) {
	// All of its workers are the user's own, and a laptop should not make each rendition twice.
	demo := &pb.ChannelSettings{LowLatency: new(true), CheckPercent: new(uint32(5)), Recording: &pb.RecordingSettings{Automatic: new(true)}}
	account = &cluster.Account{
		Name: demoAccount, Deposit: 1_000_000_000, Reserve: 100_000_000,
		Channels: []cluster.Channel{{Name: demoChannel, Settings: demo}, {Name: ownChannel}},
	}
	if cells := c.CellNumbers(); len(cells) > 0 {
		account.Channels[0].Cell, account.Channels[1].Cell = &cells[0], &cells[len(cells)-1]
	}
	mark := filepath.Join(string(c.Folder), "registered")
	if _, err := os.Stat(mark); err == nil {
		account.Owner, err = identity.Load(c.AccountKey(demoAccount))
		return account, err
	}
	if err := c.AddAccounts(ctx, account); err != nil {
		return nil, err
	}
	if err := c.FillFund(ctx, 1_000_000_000); err != nil {
		return nil, err
	}
	if err := c.AddOperators(ctx, operatorsOf(c.Workers)...); err != nil {
		return nil, err
	}
	return account, os.WriteFile(mark, nil, 0o644)
}

// operatorsOf shares each cell's workers among three operators of its own.
func operatorsOf(workers []*cluster.Node) []*cluster.Operator {
	byName, dealt := map[string]*cluster.Operator{}, map[uint32]int{}
	for _, worker := range workers {
		name := []string{"alder", "birch", "cedar"}[dealt[worker.Cell]%3]
		if dealt[worker.Cell]++; worker.Cell > 1 {
			name = fmt.Sprint(name, "-", worker.Cell)
		}
		if byName[name] == nil {
			byName[name] = &cluster.Operator{Name: name, Funds: 5_000_000}
		}
		byName[name].Workers = append(byName[name].Workers, worker)
	}
	return slices.Collect(maps.Values(byName))
}
