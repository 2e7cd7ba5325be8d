package upload

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/standby"
)

// This file lets an uploader return that a backup has replaced. It may only have been late, since a dead one looks just the same.

// standbyOf returns the outsider that a file is from, if that was the last uploader on air, and a stream has followed it.
func (h *history) standbyOf(f *file, v verdict) *outsider {
	if v != ousted && v != stranger || f.noBackup || len(h.entries) == 0 || len(h.run()) > 0 {
		return nil
	}
	o := h.outsiderOf(&f.described, f.arrival.at, time.Now())
	if o == nil || o.isUnderOrder() || !sameFile(&o.from, &h.entries[len(h.entries)-1].File) || v == stranger && !o.standby.Began() {
		return nil
	}
	return o
}

// standBy lists a file if its uploader should take the channel back. It fails with ingest.ErrNoBackup if the file is to be judged as any other.
func (c *channel) standBy(f *file, o *outsider, confirmed bool) (reply, error) {
	if f.standby == nil && !confirmed {
		return reply{}, errUnconfirmed
	} else if f.standby == nil {
		f.standby = &ingest.StandbyFile{Arrived: f.arrival.at, Length: length(&f.described), LastTaken: c.history.entries[len(c.history.entries)-1].arrived}
	}
	f.standby.Newest, f.standby.Advance = o.isNewest(&f.described, f.arrival.at), o.advanceTo(&f.described)
	whole, _ := c.queue.others(f, c.server.Awake())
	if slices.ContainsFunc(whole, func(other *file) bool { return other.standby != nil && other.arrival.at.Before(f.arrival.at) }) {
		return reply{}, errNotYet
	}
	cue, err := c.server.CueFor(f.ctx, f.Request, &o.standby, f.standby)
	switch {
	case cue == nil && err == nil:
		return reply{}, errNotYet
	case cue != nil:
		taken, err := c.start(f, cue)
		c.history.outsiders = slices.DeleteFunc(c.history.outsiders, func(other *outsider) bool { return other == o && err == nil })
		return taken, err
	case errors.Is(err, ingest.ErrEndedByOrder):
		f.isOutsider = true
		c.history.refuse(f.described, f.arrival.at, time.Now()).raise(orderedOff)
		return reply{}, o.refusal()
	case errors.Is(err, ingest.ErrGap):
		f.isOutsider = true
		c.history.refuse(f.described, f.arrival.at, time.Now())
	}
	return reply{}, err
}

// begin starts a broadcast with a file, as a standby if there is a cue.
func (c *channel) begin(f *file, request ingest.Request, cue *standby.Cue) (*ingest.Broadcast, error) {
	if cue == nil {
		return c.server.Begin(context.Background(), request)
	}
	return c.server.BeginOnCue(context.Background(), request, cue, f.standby)
}
