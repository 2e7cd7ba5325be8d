package ledger

import (
	"context"
	"sync"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file is the money group's end of each cell's mirror. With each read, a cell also says what only it knows.

const (
	// catalogHold is how long a read waits for a change. So a cell calls at least four times a second.
	catalogHold, catalogPoll = 200 * time.Millisecond, 10 * time.Millisecond
	// A cell's word is out of date after cellNewsLife.
	cellNewsLife = 2 * time.Second
)

// cellNews has each cell's last read of the catalog at this node. Its zero value is ready.
type cellNews struct{ byCell sync.Map }

type cellRead struct {
	*pb.ReadCatalogRequest
	at time.Time
}

// of returns nil if a cell has not lately called.
func (n *cellNews) of(cell uint32) *pb.ReadCatalogRequest {
	if read, ok := n.byCell.Load(cell); ok && time.Since(read.(cellRead).at) < cellNewsLife {
		return read.(cellRead).ReadCatalogRequest
	}
	return nil
}

func (s *service) ReadCatalog(ctx context.Context, r *pb.ReadCatalogRequest) (*pb.Catalog, error) {
	cell := peerOf(ctx).Cell()
	if fence := s.machine.Fence(cell); fence != nil {
		return &pb.Catalog{ActiveVersion: s.machine.ActiveVersion(), Cell: fence.Cell}, nil
	}
	if r.LifeUnixMs == 0 && s.machine.CheckCell(cell) != nil {
		if err := s.addCell(ctx, &pb.Cell{Number: cell, History: r.History}); err != nil {
			return nil, err
		}
	}
	news, err := s.machine.Catalog(cell, r)
	if err != nil {
		return nil, err
	}
	s.cellNews.byCell.Store(cell, cellRead{r, time.Now()})
	s.noteStore(ctx, &pb.Recorder{StoreId: r.StoreId, Store: r.StoreLocation})
	if news.Version != r.Version || len(news.Takedowns.GetTakedowns()) > 0 {
		return news, nil
	}
	hold, cancel := context.WithTimeout(ctx, catalogHold)
	defer cancel()
	for s.machine.SyncVersion() == r.Version && pace.Sleep(hold, catalogPoll) {
		continue
	}
	return s.machine.Catalog(cell, r)
}

// addCell needs the cell in this node's network file, or no takedown could reach it.
func (s *service) addCell(ctx context.Context, c *pb.Cell) error {
	if s.network.CheckCell(c.Number) != nil {
		return money.Refuse(money.Unmet, "the network file of ledger node %q lists no cell %d; give every node the file that does", s.name, c.Number)
	}
	if _, err := s.propose(ctx, &moneyv1.Command{Change: &moneyv1.Command_AddCell{AddCell: c}}); err != nil {
		return err
	}
	return s.awaitArchives(ctx)
}

// callingCell returns the cell whose leader is calling, unless that is lost, or has a catalog of another life.
func (s *service) callingCell(ctx context.Context, catalogLife int64) (uint32, error) {
	cell := peerOf(ctx).Cell()
	if err := s.machine.CheckCell(cell); err != nil || cell == 0 {
		return cell, err
	}
	if catalogLife != s.machine.Stats().Life {
		return cell, money.Refuse(money.Outlived, "cell %d has not read the catalog since the ledger's last restore", cell)
	}
	return cell, nil
}

// accusedHere returns the workers against which this node's cell has a dispute open, or a verdict that the money group may lack.
// A node can lead before it has copied the disputes that it lost, and then anybody may be accused.
func (s *service) accusedHere() (workers map[proof.Key]bool, known bool) {
	known, workers = s.hasDisputes(), s.disputes.Accused()
	for _, worker := range s.cell.Machine.UnreportedBans() {
		workers[worker] = true
	}
	return workers, known
}

// accusations returns the workers that any cell has something against, and which cells can say.
func (s *service) accusations() (workers map[proof.Key]bool, known map[uint32]bool) {
	workers, knownHere := s.accusedHere()
	known = map[uint32]bool{0: knownHere}
	for _, cell := range s.machine.Cells()[1:] {
		read := s.cellNews.of(cell)
		known[cell] = read.GetKnowsAccused()
		for _, worker := range read.GetAccused() {
			if key, err := proof.KeyFrom(worker); err == nil {
				workers[key] = true
			}
		}
	}
	return workers, known
}

// accused returns a test of whether any cell has something against a worker of that cell, or its own cannot say.
func (s *service) accused() func(worker proof.Key, cell uint32) bool {
	workers, known := s.accusations()
	return func(worker proof.Key, cell uint32) bool { return !known[cell] || workers[worker] }
}

// forgetEverywhere is playlink.Server.Forget, for the groups of all cells.
func (s *service) forgetEverywhere(channel string, below uint64) (gone bool) {
	gone = s.playlists.Forget(channel, below)
	for _, cell := range s.machine.Cells()[1:] {
		gone = gone && uint64(s.cellNews.of(cell).GetForgotten()[channel]) == below
	}
	return gone
}

// cellKey returns the public key of a cell's standby books. Cell 0 has none of its own.
func (s *service) cellKey(cell uint32) []byte {
	if cell == 0 {
		return nil
	}
	key, ok := s.cellKeys.Load(cell)
	if !ok {
		key = new(identity.CellKey(s.secret, cell).Key())[:]
		s.cellKeys.Store(cell, key)
	}
	return key.([]byte)
}
