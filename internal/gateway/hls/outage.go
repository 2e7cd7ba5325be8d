package hls

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

var heldReads = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "tombola_hls_held", Help: "Requests of viewers that wait for a playlist group that no gateway reaches."})

// Current returns a channel's view as of some moment after the call, or nil if it has never broadcast.
func (h *Handler) Current(ctx context.Context, channel string) (*playview.View, error) {
	return prove(func() (*page, error) { return h.readThroughOutage(ctx, channel) })
}

// TryCurrent is Current, but does not wait out an outage.
func (h *Handler) TryCurrent(ctx context.Context, channel string) (*playview.View, error) {
	return prove(func() (*page, error) { return h.read(ctx, channel, nil) })
}

// prove notes when the read of a page began.
func prove(read func() (*page, error)) (*playview.View, error) {
	began := time.Now()
	p, err := read()
	if errors.Is(err, errOffAir) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	p.provenAfter.Store(&began)
	return p.view, nil
}

// currentFor returns the channel's page as of some moment after the request came. The check of a token has just read one.
func (h *Handler) currentFor(r *viewers.Request, channel string) (*page, error) {
	if p := h.pages.last(channel); p != nil {
		if after := p.provenAfter.Load(); after != nil && after.After(r.Arrived) {
			return p, nil
		}
	}
	return h.readThroughOutage(r.Context(), channel)
}

// readThroughOutage returns the channel's current page, however long no gateway can get it. ffmpeg, and the players
// built on it, quit at the first 503 for a playlist. So that answer is only for when another gateway would do better,
// or MaxHeld requests wait already.
func (h *Handler) readThroughOutage(ctx context.Context, channel string) (*page, error) {
	p, err := h.read(ctx, channel, nil)
	if !errors.Is(err, viewers.ErrNotCurrent) {
		return p, err
	}
	defer h.held.Add(-1)
	if h.held.Add(1) > int64(h.MaxHeld) {
		return nil, err
	}
	heldReads.Inc()
	defer heldReads.Dec()
	for errors.Is(err, viewers.ErrNotCurrent) && h.AwaitGroup(ctx, channel) {
		p, err = h.read(ctx, channel, nil)
	}
	return p, err
}

// readBlockingInOutage holds a blocking reload for briefLimit if no gateway could answer it. Refused at once, its reader would go round them all, many times a second.
func (h *Handler) readBlockingInOutage(ctx context.Context, channel, rendition string, wait target) (*page, error) {
	until := time.Now().Add(briefLimit)
	p, err := h.readBlocking(ctx, channel, rendition, wait)
	if !errors.Is(err, viewers.ErrNotCurrent) || time.Now().After(until) {
		return p, err
	}
	held, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	if !h.AwaitGroup(held, channel) {
		return nil, err
	}
	return h.readBlocking(ctx, channel, rendition, wait)
}
