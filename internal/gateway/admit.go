package gateway

import (
	"fmt"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

// This file puts a broadcast's and a segment's questions to the admission controller. load.go gives it its readings.

// A controller is the admission controller, for any goroutine.
type controller struct {
	mu    sync.Mutex
	state *admission.Controller
}

func (c *controller) with(do func(*admission.Controller, time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do(c.state, time.Now())
}

func (c *controller) ask(question func(*admission.Controller, time.Time) *admission.Refusal) (refusal *admission.Refusal) {
	c.with(func(a *admission.Controller, now time.Time) { refusal = question(a, now) })
	return refusal
}

func (c *controller) end(channel string) {
	c.with(func(a *admission.Controller, _ time.Time) { a.End(channel) })
}

func (c *controller) status() (status admission.Status) {
	c.with(func(a *admission.Controller, now time.Time) { status = a.Status(now) })
	return status
}

func ranked(c *registry.Channel) admission.Channel {
	return admission.Channel{Name: c.Certificate.Name, Priority: c.Settings.GetPriority()}
}

// admitBroadcast keeps room for a new broadcast, or refuses it.
func (g *gateway) admitBroadcast(c *registry.Channel) error {
	return g.refuseStart(c, func(a *admission.Controller, now time.Time) *admission.Refusal { return a.Start(now, ranked(c)) })
}

// checkStart returns the refusal that admitBroadcast is sure to give, if any.
func (g *gateway) checkStart(channel string) error {
	c := g.registry.Channel(channel)
	if c == nil {
		return nil
	}
	return g.refuseStart(c, func(a *admission.Controller, now time.Time) *admission.Refusal { return a.Check(now, ranked(c), true) })
}

func (g *gateway) refuseStart(c *registry.Channel, question func(*admission.Controller, time.Time) *admission.Refusal) error {
	refusal := g.admission.ask(question)
	if refusal == nil {
		return nil
	}
	return g.refer(c.Certificate.Name, fmt.Errorf("%w: %w, so no new broadcast can start here; try another gateway, or try later", ingest.ErrOverloaded, refusal))
}

// CheckRoom implements ingest.RoomChecker.
func (g *gateway) CheckRoom(h *proof.Header, starting bool) error {
	c := g.registry.Channel(h.Channel)
	if _, repeat := g.submissions.Load(submissionKey{h.Channel, h.Broadcast, h.Position, false}); repeat || c == nil {
		return nil
	}
	refusal := g.admission.ask(func(a *admission.Controller, now time.Time) *admission.Refusal {
		return a.Check(now, ranked(c), starting)
	})
	return g.refuseChannel(h.Channel, refusal, false)
}

// admitSegment finds a segment's level, or refuses it. lastBound is the bound on the renditions of its channel's last segment.
func (g *gateway) admitSegment(t *transcoding) (lastBound int, err error) {
	seg := admission.Segment{Duration: milliseconds(t.Header.NominalMs)}
	for l := range admission.Refused {
		ladder := admission.Trim(t.Ladder, l)
		seg.Work[l], seg.Share[l] = scheduler.Cost(&t.Segment, ladder), kbps(ladder)/kbps(t.Ladder)
	}
	refusal := g.admission.ask(func(a *admission.Controller, now time.Time) (refusal *admission.Refusal) {
		t.room.level, lastBound, refusal = a.Segment(now, ranked(t.channel), seg)
		return refusal
	})
	if err = g.refuseChannel(t.Header.Channel, refusal, t.room.encoder); err == nil && t.source != nil {
		err = g.admitSize(t, t.source)
	}
	return lastBound, err
}

func kbps(ladder []proof.Profile) float64 {
	sum := 1.0
	for _, p := range ladder {
		sum += float64(p.Kbps)
	}
	return sum
}

// admitSize judges a segment again once all of it has come.
func (g *gateway) admitSize(t *transcoding, src *source) error {
	g.link.arrived(max(time.Since(src.Ingested), time.Since(t.began)-milliseconds(src.Source.DurationMs)))
	bound := t.mostBytes(src) + t.addedBytes(src)
	refusal := g.admission.ask(func(a *admission.Controller, now time.Time) *admission.Refusal {
		return a.Size(now, t.Header.Channel, milliseconds(src.Source.DurationMs), len(src.whole.Data), bound)
	})
	if refusal != nil && refusal.OneSegment {
		return fmt.Errorf("%w: %w, and this channel has doubled its bitrate or is far ahead of real time", ingest.ErrOverloaded, refusal)
	}
	return g.refuseChannel(t.Header.Channel, refusal, t.room.encoder)
}

// noteListed tells the controller the size of a segment's renditions.
func (g *gateway) noteListed(t *transcoding, renditions []rendition) {
	if t.room.level != admission.Whole || len(renditions) == 0 || len(t.Outputs) < len(t.Ladder) {
		return
	}
	bytes := distinctBytes(renditions)
	g.admission.with(func(a *admission.Controller, _ time.Time) {
		a.Listed(t.Header.Channel, len(t.source.whole.Data), bytes)
	})
}

func distinctBytes(renditions []rendition) (bytes int) {
	for i, r := range renditions {
		if i == 0 || r.Hash != renditions[i-1].Hash { // A substitute shares its bytes.
			bytes += len(r.data)
		}
	}
	return bytes
}

// refuseChannel words a refusal, if there is one. An encoder is disconnected so that it can move. But one that is dropped
// may never return, so an established one is kept while no gateway has room.
func (g *gateway) refuseChannel(channel string, refusal *admission.Refusal, encoder bool) error {
	if refusal == nil {
		return nil
	}
	err := fmt.Errorf("%w: %w", ingest.ErrOverloaded, refusal)
	switch {
	case refusal.Waking:
		return fmt.Errorf("%w: it is catching up after a pause", ingest.ErrUnavailable)
	case !encoder:
		return g.refer(channel, err)
	case refusal.Established && g.elsewhere(channel) == "":
		return fmt.Errorf("%w; the broadcast goes on when there is room", err)
	}
	return fmt.Errorf("%w; %w", err, ingest.ErrSentAway)
}
