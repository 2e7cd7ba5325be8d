package cluster

import (
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// CellNodeName names the node of a cell that has this index in it.
func CellNodeName(cell uint32, index int) string { return fmt.Sprintf("cell-%d-%d", cell, index+1) }

// CellNodes returns those of a cell's Raft cluster. Cell 0 is on the ledger's.
func (c *Cluster) CellNodes(cell uint32) []*Node {
	if cell == 0 {
		return c.Ledgers
	}
	return InCell(cell, c.Cells)
}

// InCell returns those of some nodes that are of a cell, or serve it.
func InCell(cell uint32, nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Cell != cell })
}

// CellNumbers returns those of the cells that have nodes of their own, in order.
func (c *Cluster) CellNumbers() []uint32 { return cellsOf(c.Cells) }

func cellsOf(nodes []*Node) (cells []uint32) {
	for _, n := range nodes {
		cells = append(cells, n.Cell)
	}
	slices.Sort(cells)
	return slices.Compact(cells)
}

func (c *Cluster) listCells() (cells []identity.Cell) {
	for _, number := range c.CellNumbers() {
		cells = append(cells, identity.Cell{Number: number, Nodes: links(c.CellNodes(number))})
	}
	return cells
}

func links(nodes []*Node) (addresses []string) {
	for _, n := range nodes {
		addresses = append(addresses, n.Link())
	}
	return addresses
}

// AddCells writes the files of more cells, and of the nodes that serve them, and lists them in the network file. It starts nothing.
// It takes the spec's counts, Settings and Customize.
func (c *Cluster) AddCells(spec Spec) error {
	root, err := identity.Load(c.NetworkKey())
	if err != nil {
		return err
	}
	spec.Ledgers = 0
	nodes := spec.nodes(c.Nodes())
	if err := place(nodes, spec.FirstPort); err != nil {
		return err
	}
	if err := c.include(nodes); err != nil {
		return err
	}
	network := *c.Network
	network.Cells = c.listCells()
	if err := network.Save(c.NetworkFile()); err != nil {
		return err
	}
	return c.writeNodes(nodes, root.Signer, &network, money.DefaultRules())
}
