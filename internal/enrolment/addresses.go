package enrolment

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// A node that starts in an outage waits addressesTimeout for the ledger, and then does with the file that it has.
const addressesEvery, addressesTimeout = time.Minute, 2 * time.Second

// FollowAddresses keeps the network file of a node that has a token in step with the ledger's: once before it returns, and then until ctx ends.
// Nobody else may be able to change that file, as in a pod.
func (c Config) FollowAddresses(ctx context.Context, files Files) {
	if c.Token == "" {
		return
	}
	learn := func() {
		if err := c.learnAddresses(ctx, files); err != nil && ctx.Err() == nil && connect.CodeOf(err) != connect.CodeUnimplemented {
			slog.Warn("the network file may be out of date", "error", err)
		}
	}
	learn()
	go func() {
		for pace.Sleep(ctx, addressesEvery) {
			learn()
		}
	}()
}

func (c Config) learnAddresses(ctx context.Context, files Files) error {
	token, network, id, err := c.open(files)
	if err != nil {
		return err
	}
	// A new token finds a ledger whose nodes were all replaced while this one was away.
	network.Ledgers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(network.Ledgers, token.Network.Ledgers))))
	ledger := client.New(network, id)
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(ctx, addressesTimeout)
	defer cancel()
	answer, err := ledger.Enrolment.GetAddresses(ctx, new(pb.GetAddressesRequest))
	if err != nil {
		return err
	}
	return updateFile(files.Network, answer.Cells)
}

// updateFile leaves no replaced node in a list, since majorities are counted over it.
// It keeps a cell that the ledger's file lacks, since staff may have replaced this one first.
func updateFile(path string, cells []*pb.GetAddressesResponse_Cell) error {
	network, err := identity.LoadNetwork(path)
	if err != nil {
		return err
	}
	changed := false
	for _, cell := range cells {
		if nodes := nodesOf(network, cell.Number); !slices.Equal(*nodes, cell.Nodes) {
			*nodes, changed = cell.Nodes, true
		}
	}
	if !changed {
		return nil
	}
	return network.Save(path)
}

// nodesOf adds the cell if the network lacks it.
func nodesOf(network *identity.Network, cell uint32) *[]string {
	if cell == 0 {
		return &network.Ledgers
	}
	at := slices.IndexFunc(network.Cells, func(c identity.Cell) bool { return c.Number == cell })
	if at < 0 {
		at, network.Cells = len(network.Cells), append(network.Cells, identity.Cell{Number: cell})
	}
	return &network.Cells[at].Nodes
}
