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

// FollowAddresses adds the ledger's new nodes and cells to the network file of a node that has a token: once before it returns, and then until ctx ends.
// Nobody else may be able to change that file, as in a pod.
func (c Config) FollowAddresses(ctx context.Context, files Files) {
	if c.Token == "" {
		return
	}
	learn := func() {
		if err := c.learnAddresses(ctx, files); err != nil && ctx.Err() == nil && connect.CodeOf(err) != connect.CodeUnimplemented {
			slog.Warn("the network file may lack some of the ledger's nodes or cells", "error", err)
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
	addNodes(network, 0, token.Network.Ledgers)
	ledger := client.New(network, id)
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(ctx, addressesTimeout)
	defer cancel()
	answer, err := ledger.Enrolment.GetAddresses(ctx, new(pb.GetAddressesRequest))
	if err != nil {
		return err
	}
	return addToFile(files.Network, answer.Cells)
}

// addToFile takes no address away, since staff may have replaced this file before the ledger's own.
func addToFile(path string, cells []*pb.GetAddressesResponse_Cell) error {
	network, err := identity.LoadNetwork(path)
	if err != nil {
		return err
	}
	added := false
	for _, cell := range cells {
		added = addNodes(network, cell.Number, cell.Nodes) || added
	}
	if !added {
		return nil
	}
	return network.Save(path)
}

func addNodes(network *identity.Network, cell uint32, addresses []string) (added bool) {
	nodes := &network.Ledgers
	if cell > 0 {
		at := slices.IndexFunc(network.Cells, func(c identity.Cell) bool { return c.Number == cell })
		if at < 0 {
			at, network.Cells = len(network.Cells), append(network.Cells, identity.Cell{Number: cell})
		}
		nodes = &network.Cells[at].Nodes
	}
	for _, address := range addresses {
		if !slices.Contains(*nodes, address) {
			*nodes, added = append(*nodes, address), true
		}
	}
	return added
}
