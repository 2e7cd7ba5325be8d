package segmentstore

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A channel's last segments stay listed until later ones replace them: for playview.Overstay, and then for its reconnect window.
// A holder knows nothing of that window, or of an order that closes it. So it asks the playlist before it drops them.

// askPlaylistEvery spaces the reads for one channel, and bounds each.
const askPlaylistEvery = 5 * time.Second

// A playlistCheck is what a shelf has learnt by reading its channel's playlist.
type playlistCheck struct {
	// asked is when the last read began, and answered when the last that succeeded did.
	asked, answered playview.Time
	// oldest is the first position that viewers could still fetch then.
	oldest proof.Position
}

// mayOverstay reports whether viewers may need a held segment that nothing on its shelf has replaced.
func (sh *shelf) mayOverstay(seg *segment, now playview.Time, margin time.Duration) bool {
	usual := seg.until.Add(playview.Overstay)
	if now <= usual.Add(margin) {
		return true
	}
	return sh.check != nil && now <= usual.Add(playview.MaxReconnectWindow+margin) && (sh.check.answered <= usual || seg.position >= sh.check.oldest)
}

// dueForCheck returns the channels that have a segment past its usual overstay, and whose playlists should be read now.
func (c *cache) dueForCheck(clock func(string) playview.Time) map[string]playview.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	due := map[string]playview.Time{}
	for channel, sh := range c.shelves {
		now := clock(channel)
		if sh.check != nil && now < sh.check.asked.Add(askPlaylistEvery) {
			continue
		}
		if slices.ContainsFunc(sh.segments, func(seg *segment) bool { return seg.held && now > seg.until.Add(playview.Overstay) }) {
			if sh.check == nil {
				sh.check = new(playlistCheck)
			}
			sh.check.asked, due[channel] = now, now
		}
	}
	return due
}

// noteChecked takes a playlist that was read after that time. It is nil for a channel that has none.
func (c *cache) noteChecked(channel string, asked playview.Time, view *playview.View) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sh := c.shelves[channel]
	if sh == nil || sh.check == nil {
		return
	}
	if sh.check.answered, sh.check.oldest = asked, math.MaxUint64; view != nil && !view.Ended {
		sh.check.oldest = view.First - proof.Position(len(view.Removed))
	}
}

// checkPlaylists comes before each sweep, and does not block.
func (s *Store) checkPlaylists() {
	if s.Playlist == nil {
		return
	}
	for channel, now := range s.cache.dueForCheck(s.cfg.Clock) {
		s.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(s.life, askPlaylistEvery)
			defer cancel()
			if view, err := s.Playlist(ctx, channel); err == nil {
				s.cache.noteChecked(channel, now, view)
			}
		})
	}
}
