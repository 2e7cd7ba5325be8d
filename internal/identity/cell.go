package identity

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/tombola-live/tombola/proof"
)

// A Cell is one on nodes of its own. Cell 0 is on the ledger's nodes, and is not listed.
type Cell struct {
	Number uint32 `json:"number"`
	// Nodes holds the host:port of each.
	Nodes []string `json:"nodes"`
}

func checkCells(cells []Cell) error {
	seen := map[uint32]bool{}
	for _, c := range cells {
		switch {
		case c.Number == 0:
			return fmt.Errorf("a cell needs a number from 1; cell 0 is on the ledger's own nodes")
		case seen[c.Number]:
			return fmt.Errorf("it lists cell %d twice", c.Number)
		case len(c.Nodes) == 0:
			return fmt.Errorf("cell %d has no nodes", c.Number)
		}
		seen[c.Number] = true
	}
	return nil
}

// OfCell returns the network as those see it who deal with one cell alone. Its Nodes and its NodeRole are that cell's.
func (n *Network) OfCell(number uint32) *Network {
	if number == n.cell {
		return n
	}
	view := *n
	view.cell = number
	return &view
}

// Cell returns the number that was given to OfCell, or 0.
func (n *Network) Cell() uint32 { return n.cell }

// NodeRole returns that of the keys of Nodes.
func (n *Network) NodeRole() proof.Role {
	if n.cell == 0 {
		return proof.RoleLedger
	}
	return proof.RoleCell
}

// CellNumbers returns 0, and those that the network file now lists, in order.
func (n *Network) CellNumbers() []uint32 {
	numbers := []uint32{0}
	for _, c := range n.current().Cells {
		numbers = append(numbers, c.Number)
	}
	slices.Sort(numbers)
	return numbers
}

// CheckCell says if the network file does not list a cell.
func (n *Network) CheckCell(number uint32) error {
	if !slices.Contains(n.CellNumbers(), number) {
		return fmt.Errorf("the network file lists no cell %d; add it to the file's cells", number)
	}
	return nil
}

var cellNodeName = regexp.MustCompile(`^cell-([1-9][0-9]{0,8})-.`)

// CellOf returns the cell that a node's name begins with, as in "cell-2-paris", or 0. So the node's certificate vouches for its cell.
func CellOf(name string) uint32 {
	found := cellNodeName.FindStringSubmatch(name)
	if found == nil {
		return 0
	}
	number, _ := strconv.ParseUint(found[1], 10, 32) // It has at most nine digits.
	return uint32(number)
}

// Cell returns that of a cell's node, and 0 for any other peer.
func (p Peer) Cell() uint32 {
	if p.Role != proof.RoleCell {
		return 0
	}
	return CellOf(p.Name)
}

// CellKey derives the key that signs a cell's standby books and locks its archive. It tells nothing of the network's.
func CellKey(network *proof.Signer, cell uint32) *proof.Signer {
	return proof.SignerFromSeed(proof.Sum(binary.BigEndian.AppendUint32(slices.Concat([]byte("tombola/cell-key/1\x00"), network.Private().Seed()), cell)))
}

// IssueCell makes the identity of a cell's node.
func IssueCell(network *proof.Signer, name string) (*Identity, error) {
	cell := CellOf(name)
	if cell == 0 {
		return nil, fmt.Errorf("the name %q does not say which cell the node is of; begin it with cell-1- for cell 1, as in cell-1-a", name)
	}
	id := Issue(network, proof.RoleCell, name)
	id.CellKey = CellKey(network, cell)
	return id, nil
}
