package upload

import (
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file is for two senders that only their bytes tell apart. Taking whichever file came first would mix their pictures.

var errTwins = ingest.Reword(playview.ErrConflict, "two senders use the same address, names and timestamps, so nothing shows whose this file is; "+
	"stop one, or give each an id, as /live/KEY/@ID/0.ts")

// areTwins reports whether two whole files differ only in their bytes.
func areTwins(a, b *playlist.UploadFile) bool {
	named := a.Sender == b.Sender && a.Host == b.Host && a.Stem == b.Stem && a.Number == b.Number
	return named && a.Begin == b.Begin && a.Counters == b.Counters && a.Hash != b.Hash && a.Hash != 0 && b.Hash != 0
}

func (c *channel) hasTwins() bool { return time.Since(c.twinsSeen) < playview.OffAir }

// awaitTwin holds each file for dueSlack while such senders are about. It returns errTwins for one whose twin has come, and nil for one that may be judged.
func (c *channel) awaitTwin(f *file) error {
	_, inAnotherLap := c.history.placeInLaps(&f.described, f.arrival.at)
	if cursor := c.history.cursor(); cursor != nil && areTwins(&cursor.File, &f.described) && !inAnotherLap && c.history.missingAtWrap(cursor, &f.described, f.arrival.at) == 0 {
		f.hasTwin = true
	} else if !c.hasTwins() {
		return nil
	}
	now := c.server.Awake()
	whole, _ := c.queue.others(f, now)
	for _, other := range whole {
		if areTwins(&other.described, &f.described) {
			f.hasTwin, other.hasTwin = true, true
		}
	}
	switch {
	case f.hasTwin:
		c.twinsSeen = time.Now()
		return errTwins
	case now.Sub(f.readAt) < dueSlack:
		return errNotYet
	}
	return nil
}
