package segmentstore

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	repairInterval = 250 * time.Millisecond
	// After calmTurns with every peer answering and nothing to repair, no copy can be missing, so none is looked for.
	calmTurns     = 20
	drainLinkWait = time.Second
	// bulkBytes bounds the repairs in flight, behind which a new segment's copy must queue.
	bulkBytes, bulkCopies = 4 << 20, 256
)

// keepCopies copies again each segment whose other holder has died, restarted or gone silent.
func (s *Store) keepCopies(ctx context.Context) {
	var before map[incarnation]bool
	calm := 0
	pace.Repeat(ctx, repairInterval, func() {
		now := s.answeringLives()
		if calm++; !maps.Equal(now, before) || len(now) < len(s.others()) {
			calm = 0
		}
		if calm > calmTurns {
			return
		}
		// A peer is lost when it is missing twice running: once may be this gateway's own pause.
		orphans := s.cache.orphans(s.cfg.Clock, func(l incarnation) bool { return now[l] || before[l] })
		if before = now; len(orphans) > 0 {
			calm = 0
		}
		failed := inBulk(orphans, func(seg *segment) bool {
			takers := slices.DeleteFunc(s.repairTakers(seg), func(l *link) bool { return !l.takesCopies() })
			taker, err := s.copyTo(ctx, takers, seg, s.incarnation, false)
			s.cache.copied(seg, taker.incarnation())
			return err == nil
		})
		singleCopies.Set(float64(failed))
		if repaired := len(orphans) - failed; repaired > 0 {
			repairs.Add(float64(repaired))
			slog.Info("copied segments again after losing their other holder", "segments", repaired)
		}
	})
}

func (s *Store) answeringLives() map[incarnation]bool {
	incarnations := map[incarnation]bool{}
	for _, p := range s.others() {
		if l := p.link.Load(); l != nil && l.answering() {
			incarnations[l.incarnation] = true
		}
	}
	return incarnations
}

// Drain refuses further copies and hands this gateway's on, so that its stop leaves as many as there were.
// The store still answers fetches. Run must still be running.
func (s *Store) Drain(ctx context.Context) error {
	s.draining.Store(true)
	if len(s.others()) == 0 {
		return nil
	}
	// In a rolling restart of two gateways, the link to the one that has just come back may not be up yet.
	for start := time.Now(); len(s.answeringLives()) == 0 && time.Since(start) < drainLinkWait; {
		if !pace.Sleep(ctx, linkPoll) {
			break
		}
	}
	failed := inBulk(s.cache.inventory(), func(seg *segment) bool {
		if seg.expired(s.cfg.Clock(seg.channel)) {
			return true
		}
		// The partner is the last resort: with no third gateway, it at least learns that it is the first holder.
		takers := preferring(s.ranked(seg.channel), searchDepth, func(l *link) bool {
			return l.incarnation != seg.partner && l.takesCopies()
		})
		_, err := s.copyTo(ctx, takers, seg, seg.partner, seg.first)
		return err == nil
	})
	if failed > 0 {
		return fmt.Errorf("%d segments were not handed on: %w", failed, ErrNoCopy)
	}
	return nil
}

// inBulk copies segments side by side, and returns for how many that failed.
func inBulk(segments []*segment, copyOne func(*segment) bool) int {
	var wg sync.WaitGroup
	var failed atomic.Int64
	inFlight := semaphore.NewWeighted(bulkBytes)
	for _, seg := range segments {
		weight := min(max(cost(seg.blobs...), bulkBytes/bulkCopies), bulkBytes)
		_ = inFlight.Acquire(context.Background(), weight) // It cannot fail, and each copy ends with its own context.
		wg.Go(func() {
			defer inFlight.Release(weight)
			if !copyOne(seg) {
				failed.Add(1)
			}
		})
	}
	wg.Wait()
	return int(failed.Load())
}
