package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/identity"
)

type cellCommands struct {
	Add   cellAdd   `cmd:"" help:"List a new cell's nodes in the network file."`
	Empty cellEmpty `cmd:"" help:"Give up a cell that has lost its quorum for good, and move its channels, gateways and workers to another."`
}

// CellAccess holds the flags of a command that calls the nodes of one cell.
type CellAccess struct {
	Cell uint32 `help:"The cell whose nodes are meant, in place of the ledger's own." placeholder:"N"`
	Access
}

func (a CellAccess) asAdmin(ctx context.Context, do func(context.Context, caller) error) error {
	return a.Access.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		if err := ledger.Network.CheckCell(a.Cell); err != nil {
			return err
		}
		nodes := manage.New(ledger.Network.OfCell(a.Cell), ledger.ID)
		defer nodes.Close()
		return do(ctx, nodes)
	})
}

type cellAdd struct {
	Number uint32    `arg:"" help:"From 1. The number of a cell that was emptied cannot be used again."`
	Node   []address `help:"A node's address. Give three or five." required:"" placeholder:"HOST:PORT"`
	Location
	Output
}

type cellAddResult struct {
	identity.Cell
	NetworkFile string `json:"network_file"`
}

func (r cellAddResult) Print(w io.Writer) {
	fmt.Fprintf(w, "%s now lists cell %d. Copy it to every machine of the network, and then create and start the cell's nodes.\n", r.NetworkFile, r.Number)
}

func (c cellAdd) Run(w io.Writer) error {
	network, err := c.network()
	if err != nil {
		return err
	}
	if c.Number < 1 || identity.CellOf(fmt.Sprintf("cell-%d-a", c.Number)) != c.Number {
		return misuse("a cell's number is from 1, with at most nine digits; cell 0 is on the ledger's own nodes")
	}
	if network.CheckCell(c.Number) == nil {
		return fmt.Errorf("%s lists cell %d already; choose another number, or edit that cell's nodes in the file", c.networkFile(), c.Number)
	}
	var taken []string
	for _, number := range network.CellNumbers() {
		taken = append(taken, network.OfCell(number).Nodes()...)
	}
	added := identity.Cell{Number: c.Number}
	for _, a := range c.Node {
		if slices.Contains(taken, string(a)) {
			return misuse("%s would be the address of two nodes", a)
		}
		taken, added.Nodes = append(taken, string(a)), append(added.Nodes, string(a))
	}
	network.Cells = append(network.Cells, added)
	return c.printOrFail(w, cellAddResult{added, c.networkFile()}, network.Save(c.networkFile()))
}
