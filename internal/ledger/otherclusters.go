package ledger

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// Only leaders deal between the money group and a cell. One that has lost the other side would stop that cell's takedowns, though its
// peers could make them. So every node calls each node of the other side, and one that misses more than a peer does not lead.

const reachEvery, reachTimeout = time.Second, 2 * time.Second

func (s *service) probeOtherClusters(ctx context.Context) {
	pace.Repeat(ctx, reachEvery, func() {
		ctx, cancel := context.WithTimeout(ctx, reachTimeout)
		defer cancel()
		var missed atomic.Int32
		var calls sync.WaitGroup
		for _, cell := range s.otherClusters() {
			for _, address := range s.leader.InCell(cell).CellNodes().Nodes() {
				calls.Go(func() {
					if !s.reaches(ctx, cell, address) {
						missed.Add(1)
					}
				})
			}
		}
		calls.Wait()
		s.node.SetMissed(int(missed.Load()))
	})
}

// otherClusters names the ledger's own nodes as cell 0.
func (s *service) otherClusters() []uint32 {
	if s.isOwnCell() {
		return []uint32{0}
	}
	return s.machine.Cells()[1:]
}

// reaches makes a call that asks for nothing. Any answer will do, but one that refuses this node's key.
func (s *service) reaches(ctx context.Context, cell uint32, address string) bool {
	var err error
	if other := s.leader.InCell(cell); cell == 0 {
		_, err = other.ReportNode(address).ReportCell(ctx, &pb.ReportCellRequest{CatalogLifeUnixMs: s.catalogLife()})
	} else {
		_, err = other.CellNode(address).DescribeChannels(ctx, new(pb.DescribeChannelsRequest))
	}
	return err == nil || connect.IsWireError(err) && connect.CodeOf(err) != connect.CodePermissionDenied
}
