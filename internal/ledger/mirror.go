package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/version"
)

// This file keeps group 0 of a cell on nodes of its own in step with the money group's catalog.

const (
	// mirrorPause lets changes gather, so that a busy catalog costs the cell few entries.
	mirrorPause, mirrorTimeout = 25 * time.Millisecond, 3 * time.Second
	mirrorPoll                 = 5 * time.Millisecond
)

// A mirror has what a cell's node would tell the money group with its next read, and what that last refused.
type mirror struct {
	forgotten atomic.Pointer[map[string]uint32]
	store     atomic.Pointer[pb.Recorder]
	refusal   atomic.Pointer[error]
	// failingSince is when the first of the reads began that have failed in a row, or nil.
	failingSince atomic.Pointer[time.Time]
}

func (m *mirror) noteRead(began time.Time, err error) {
	if err == nil {
		m.failingSince.Store(nil)
	} else {
		m.failingSince.CompareAndSwap(nil, &began)
	}
}

func (m *mirror) silence() time.Duration {
	if since := m.failingSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// isOwnCell reports whether this is a node of a cell that has its own.
func (s *service) isOwnCell() bool { return s.network.Cell() != 0 }

// runMirror acts while this node leads group 0.
func (s *service) runMirror(ctx context.Context) {
	warn := rate.Sometimes{Interval: 30 * time.Second}
	for wait := mirrorPause; pace.Sleep(ctx, wait); {
		if wait = mirrorPause; !s.node.Status(moneyGroup).Leading {
			s.mirror.failingSince.Store(nil)
			continue
		}
		began := time.Now()
		err := s.mirrorOnce(ctx)
		s.mirror.noteRead(began, err)
		if s.mirror.refusal.Store(nil); client.Refused(err) || client.Restored(err) {
			s.mirror.refusal.Store(&err)
			wait = time.Second
		}
		if err != nil && ctx.Err() == nil {
			warn.Do(func() { slog.Warn("the cell has no news from the money group", "error", err) })
		}
	}
}

func (s *service) mirrorOnce(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, mirrorTimeout)
	defer cancel()
	if err := cmp.Or(s.readIndex(ctx), s.checkNotLost()); err != nil {
		return err
	}
	request := s.machine.MirrorRequest(s.network.Cell())
	if request.History == 0 {
		return s.commitCatalog(ctx, &pb.Catalog{ActiveVersion: version.V8, Cell: &pb.Cell{Number: s.network.Cell(), History: rand.Uint64() | 1}})
	}
	accused, known := s.accusedHere()
	for worker := range accused {
		request.Accused = append(request.Accused, worker[:])
	}
	if request.KnowsAccused = known; s.mirror.forgotten.Load() != nil {
		request.Forgotten = *s.mirror.forgotten.Load()
	}
	store := s.mirror.store.Swap(nil)
	request.StoreId, request.StoreLocation = store.GetStoreId(), store.GetStore()
	news, err := s.moneyGroup.Reports.ReadCatalog(ctx, request)
	if client.Restored(err) {
		slog.Warn("the money group was restored, so the cell copies its catalog again")
		s.mirror.forgotten.Store(nil)
		news, err = s.moneyGroup.Reports.ReadCatalog(ctx, &pb.ReadCatalogRequest{History: request.History})
	}
	if err != nil || !s.machine.MirrorLacks(news) {
		return err
	}
	if err := version.Check(news.ActiveVersion); err != nil {
		return err
	}
	return s.commitCatalog(ctx, news)
}

func (s *service) commitCatalog(ctx context.Context, news *pb.Catalog) error {
	_, err := s.propose(ctx, &moneyv1.Command{Change: &moneyv1.Command_Mirror{Mirror: news}})
	return err
}

// checkNotLost has nodes that outlive their cell's fence take no order and give no lease, which nobody would hear of.
func (s *service) checkNotLost() error {
	if cell := s.network.Cell(); s.machine.Fence(cell) != nil {
		return money.Refuse(money.Denied, "cell %d was declared lost, and is never used again; wipe this node", cell)
	}
	return nil
}

// errNoCatalog says why a new cell does not serve yet.
func (s *service) errNoCatalog() error {
	if refusal := s.mirror.refusal.Load(); refusal != nil {
		return fmt.Errorf("the money group refuses this cell: %w", *refusal)
	}
	return errors.New("this cell has yet to hear from the money group")
}

// awaitMirror returns once this node has every change up to a version of a Sync. On the ledger's own nodes it returns at once.
func (s *service) awaitMirror(ctx context.Context, life int64, version uint64) error {
	for s.isOwnCell() && !s.machine.MirrorHas(life, version) {
		if !pace.Sleep(ctx, mirrorPoll) {
			return fmt.Errorf("cell %d has not read the catalog that far: %w", s.network.Cell(), ctx.Err())
		}
	}
	return nil
}

// catalogLife goes with a cell's calls of the money group, which takes none from a cell that has missed its restore.
func (s *service) catalogLife() int64 {
	if !s.isOwnCell() {
		return 0
	}
	return s.machine.Stats().Life
}

// forgetInCell has the playlist groups that this node leads drop the channels that the money group is forgetting.
func (s *service) forgetInCell() {
	names, _ := s.machine.Forgetting()
	gone := map[string]uint32{}
	for _, n := range names {
		if s.playlists.Forget(n.Name, uint64(n.Below)) {
			gone[n.Name] = n.Below
		}
	}
	s.mirror.forgotten.Store(&gone)
}
