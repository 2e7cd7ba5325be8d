package ledger

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// versionsPatience is for a cell that has lately called.
const versionsPatience = 2 * time.Second

// withCellNodes has each cell say what its members run, since only its leaders call the money group. One that is silent counts as a node that is down.
func (s *service) withCellNodes(ctx context.Context, versions *pb.Versions) *pb.Versions {
	if s.isOwnCell() {
		return versions
	}
	isOfCell := func(node *pb.Versions_Node) bool { return node.Role == proof.RoleCell.String() }
	cells := s.machine.Cells()[1:]
	members, callers := make([][]*pb.Versions_Node, len(cells)), make([][]*pb.Versions_Node, len(cells))
	_ = inEach(cells, func(cell uint32) error {
		patience, at := versionsPatience, slices.Index(cells, cell)
		if s.cellNews.of(cell) == nil {
			patience = silentCellPatience
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		members[at] = []*pb.Versions_Node{{Role: proof.RoleCell.String(), Name: fmt.Sprint("cell-", cell)}}
		if own, err := s.leader.InCell(cell).CellNodes().GetVersions(ctx, new(pb.GetVersionsRequest)); err == nil {
			callers[at] = slices.DeleteFunc(slices.Clone(own.Nodes), func(node *pb.Versions_Node) bool { return isOfCell(node) || !node.Connected })
			members[at] = slices.DeleteFunc(own.Nodes, func(node *pb.Versions_Node) bool { return !isOfCell(node) })
		}
		return nil
	})
	versions.Nodes = append(slices.Concat(members...), slices.DeleteFunc(versions.Nodes, isOfCell)...)
	takeConnected(versions.Nodes, slices.Concat(callers...))
	return versions
}

// takeConnected believes a cell about the nodes that are connected only there. A cell's referee may poll any node of the money group.
func takeConnected(nodes, connected []*pb.Versions_Node) {
	byName := map[[2]string]*pb.Versions_Node{}
	for _, node := range connected {
		byName[[2]string{node.Role, node.Name}] = node
	}
	for i, node := range nodes {
		if there := byName[[2]string{node.Role, node.Name}]; there != nil && !node.Connected {
			nodes[i] = there
		}
	}
}
