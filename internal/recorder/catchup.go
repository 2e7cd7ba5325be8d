package recorder

import (
	"context"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

// CatchUp returns once a channel's recordings can be read up to all that was listed before the call. Only its owner can tell.
func (r *Recorder) CatchUp(ctx context.Context, channel recording.Channel) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	var listed *recording.Cursor
	for called := time.Now(); r.Owns(channel.Name) && pace.Sleep(ctx, tickInterval/4); {
		if listed == nil {
			listed = r.listedSince(called, channel)
		}
		if listed != nil && r.canReadUntil(*listed, channel) {
			return nil
		}
	}
	return errEndUnknown
}

// listedSince returns what follows a channel's last listing, or nil unless the last feed was asked for after a time.
func (r *Recorder) listedSince(called time.Time, channel recording.Channel) *recording.Cursor {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.feedAsked.After(called) {
		return nil
	}
	if c := r.channels[channel]; c != nil {
		return new(c.next)
	}
	return new(recording.Cursor)
}

func (r *Recorder) canReadUntil(listed recording.Cursor, channel recording.Channel) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.channels[channel]
	if c == nil {
		return true
	}
	count, _ := c.find(listed)
	return !c.nextIsDue() && !slices.ContainsFunc(c.queue[:count], func(seg *segment) bool { return seg.place == atGateways })
}
