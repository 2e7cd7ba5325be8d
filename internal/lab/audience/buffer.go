package audience

import (
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// A buffer is the media that a player has loaded and not yet shown. It reads no clock.
type buffer struct {
	playing bool
	// dry is when the playhead will reach its end.
	dry record.Time
	// extra is what stalls have added to liveSync. The last ended at stalledAt.
	extra     time.Duration
	stalledAt record.Time
}

// add appends media, and returns how long the picture had stood still for want of it.
func (b *buffer) add(now record.Time, media time.Duration) (stalled time.Duration) {
	if b.playing {
		stalled = max(0, now-b.dry)
	} else {
		b.playing, b.dry = true, now
	}
	if stalled > 0 {
		b.extra, b.stalledAt = min(b.extra+stallIncrease, targetDuration), now
	} else if now-b.stalledAt > calmAfter {
		b.extra = 0
	}
	b.dry += stalled + media
	// A player that is too far behind the live edge plays faster, and so gives up the excess.
	if excess := b.dry - now - liveSync - b.extra; excess > 0 {
		b.dry -= min(excess, time.Duration(float64(media)*(1-1/catchUpRate)))
	}
	return stalled
}

func length(e record.Entry) time.Duration { return time.Duration(e.DurationMs) * time.Millisecond }

// syncPoint returns the entry in which a player starts, and how far into it.
func syncPoint(entries []record.Entry) (index int, offset time.Duration) {
	var behind time.Duration
	for index = len(entries); index > 0 && behind < liveSync; index-- {
		behind += length(entries[index-1])
	}
	return index, max(0, behind-liveSync)
}
