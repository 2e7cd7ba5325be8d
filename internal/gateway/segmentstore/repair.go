package segmentstore

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	sweepInterval = 250 * time.Millisecond
	drainLinkWait = time.Second
	// bulkBytes bounds the repairs in flight, behind which a new segment's copy must queue.
	bulkBytes, bulkCopies = 4 << 20, 256
)

// sweep tends the links, drops what has expired, and copies again each segment whose other holder has died, restarted or gone silent.
func (s *Store) sweep() {
	alive := s.tendLinks()
	s.checkPlaylists()
	s.expireEarlyBytes()
	orphans := s.cache.sweep(s.cfg.Clock, func(partner incarnation) bool {
		p := alive[partner]
		if p != nil {
			p.isPartner = true
		}
		return p != nil
	})
	heldBytes.Set(float64(s.cache.heldBytes.Load()))
	cachedBytes.Set(float64(s.cache.spareBytes.Load()))
	s.tasks.Go(func() { s.repair(orphans) })
}

// repair copies segments again, until their other holder is back. It has then only been frozen or cut off, and still has them.
func (s *Store) repair(orphans []*segment) {
	lostAt := time.Now()
	var repaired atomic.Int64
	failed := s.inBulk(orphans, func(seg *segment) bool {
		partner := s.cache.partnerOf(seg)
		isBack := func(l *link) bool { return l.incarnation == partner && l.conn.Heard().After(lostAt) && l.answering() }
		if slices.ContainsFunc(s.links(), isBack) {
			s.cache.copied(seg, 0)
			return true
		}
		taker, err := copyTo(s.life, s.repairTakers(seg), seg, s.incarnation, alreadySent{})
		if s.cache.copied(seg, taker.from.incarnation); err == nil {
			repaired.Add(1)
		}
		return err == nil
	})
	singleCopies.Set(float64(failed))
	if n := repaired.Load(); n > 0 {
		repairs.Add(float64(n))
		slog.Info("copied segments again after losing their other holder", "segments", n)
	}
}

// Drain refuses further copies and hands this gateway's on, so that its stop leaves as many as there were.
// The store still answers fetches. Run must still be running.
func (s *Store) Drain(ctx context.Context) error {
	s.draining.Store(true)
	if len(s.others()) == 0 {
		return nil
	}
	// In a rolling restart of two gateways, the link to the one that has just come back may not be up yet.
	for start := time.Now(); !s.InTouch() && time.Since(start) < drainLinkWait && ctx.Err() == nil; {
		pace.Sleep(ctx, linkPoll)
	}
	// The others may not have room for all, so what has left the playlists goes later, and what only late recorders need goes last.
	listed, removed := s.cache.inventory(s.cfg.Clock)
	failed := s.inBulk(slices.Concat(listed, removed, s.cache.allKept()), func(seg *segment) bool {
		_, err := copyTo(ctx, s.heirs(seg), seg, seg.partner, alreadySent{})
		return err == nil
	})
	if failed > 0 {
		return fmt.Errorf("%d segments were not handed on: %w", failed, ErrNoCopy)
	}
	return nil
}

// inBulk copies segments side by side, and returns for how many that failed.
func (s *Store) inBulk(segments []*segment, copyOne func(*segment) bool) int {
	var wg sync.WaitGroup
	var failed atomic.Int64
	for _, seg := range segments {
		weight := min(max(seg.cost(), bulkBytes/bulkCopies), bulkBytes)
		_ = s.bulk.Acquire(context.Background(), weight) // It cannot fail, and each copy ends with its own context.
		wg.Go(func() {
			defer s.bulk.Release(weight)
			if !copyOne(seg) {
				failed.Add(1)
			}
		})
	}
	wg.Wait()
	return int(failed.Load())
}
