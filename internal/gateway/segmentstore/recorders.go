package segmentstore

import (
	"context"
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof"
)

// A recorded channel's segment that no viewer needs any more stays for recorders that are late, in the room that nothing else takes.

const releaseInterval = time.Second

// keptForRecorders is guarded by the cache's lock. Its lists are oldest first.
type keptForRecorders struct {
	all       []*segment
	byChannel map[string][]*segment
	bytes     int64
}

func (k *keptForRecorders) add(seg *segment) {
	if k.byChannel == nil {
		k.byChannel = map[string][]*segment{}
	}
	if slices.ContainsFunc(k.byChannel[seg.channel], func(have *segment) bool { return have.id == seg.id }) {
		return // Its other holder has stopped, and handed it on.
	}
	k.all, k.byChannel[seg.channel], k.bytes = append(k.all, seg), append(k.byChannel[seg.channel], seg), k.bytes+seg.cost()
}

func (k *keptForRecorders) dropOldestWhile(unwanted func(*segment) bool) {
	for len(k.all) > 0 && unwanted(k.all[0]) {
		seg := k.all[0]
		k.all, k.byChannel[seg.channel], k.bytes = without(k.all, seg), without(k.byChannel[seg.channel], seg), k.bytes-seg.cost()
		if len(k.byChannel[seg.channel]) == 0 {
			delete(k.byChannel, seg.channel)
		}
	}
}

func (c *cache) findKept(channel string, hash proof.Hash) *segment {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := c.kept.byChannel[channel]
	if i := slices.IndexFunc(kept, func(seg *segment) bool { return seg.blob(hash) >= 0 }); i >= 0 {
		return kept[i]
	}
	return nil
}

// allKept returns a copy of each, as it is now.
func (c *cache) allKept() (all []*segment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, seg := range c.kept.all {
		all = append(all, new(*seg))
	}
	return all
}

func (c *cache) keepsAny() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.kept.all) > 0
}

// releaseKept drops the segments that recorders no longer need.
func (s *Store) releaseKept(ctx context.Context) {
	if !s.cache.keepsAny() {
		return
	}
	asked := time.Now()
	unfetched := s.cfg.Unfetched(ctx)
	s.cache.mu.Lock()
	defer s.cache.mu.Unlock()
	s.cache.kept.dropOldestWhile(func(seg *segment) bool {
		return seg.until.Add(unfetched+time.Since(asked)) < s.cfg.Clock(seg.channel).Add(s.cfg.Window)
	})
}
