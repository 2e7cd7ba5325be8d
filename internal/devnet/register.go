package devnet

import (
	"context"
	"os"
	"path/filepath"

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
	demo := &pb.ChannelSettings{LowLatency: new(true), Recording: &pb.RecordingSettings{Automatic: new(true)}}
	account = &cluster.Account{
		Name: demoAccount, Deposit: 1_000_000_000, Reserve: 100_000_000,
		Channels: []cluster.Channel{{Name: demoChannel, Settings: demo}, {Name: ownChannel}},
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
	operators := []*cluster.Operator{{Name: "alder"}, {Name: "birch"}, {Name: "cedar"}}
	for i, worker := range c.Workers {
		o := operators[i%len(operators)]
		o.Funds, o.Workers = 5_000_000, append(o.Workers, worker)
	}
	if err := c.AddOperators(ctx, operators...); err != nil {
		return nil, err
	}
	return account, os.WriteFile(mark, nil, 0o644)
}
