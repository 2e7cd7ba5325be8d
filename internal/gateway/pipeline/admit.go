package pipeline

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file asks admission for a channel's slot, and the store for a segment's memory.

// A channel is on air, and so not new to any gateway, once its playlist shows this many listed segments.
const onAirAfter = 4

var errFull = fmt.Errorf("%w: its memory is full, or that of every gateway that could keep a copy", ingest.ErrUnavailable)

func (p *Pipeline) ranked(c *registry.Channel) admission.Channel {
	return admission.Channel{Name: c.Certificate.Name, Priority: c.Settings.GetPriority(), RateCap: p.Registry.RateCap(c.Account)}
}

// reserveAdmissionSlot keeps room for a channel, or refuses it. It reads the playlist of one that is not known here, unless that is given.
func (p *Pipeline) reserveAdmissionSlot(ctx context.Context, c *registry.Channel, view *playview.View) (refusal *admission.Refusal, err error) {
	defer func() {
		if refusal == nil && err == nil {
			p.Registry.KeepOnAir(c.Certificate.Name)
		}
	}()
	known, refusal := p.Admission.Check(time.Now(), p.ranked(c))
	if known {
		return refusal, nil
	}
	if view == nil {
		if view, err = p.Playlists.Read(ctx, c.Certificate.Name, nil); err != nil && !errors.Is(err, playview.ErrUnknownChannel) {
			return nil, passing(err)
		}
	}
	ranked, listed := p.ranked(c), 0
	if view != nil && !view.Ended {
		listed = len(slices.DeleteFunc(slices.Concat(view.Removed, view.Entries), func(e playview.Entry) bool { return e.Gap() }))
	}
	if listed > 0 { // An idle broadcast's view keeps its date.
		ranked.SinceMs = view.SinceMs
	}
	return p.Admission.Enter(time.Now(), ranked, listed >= onAirAfter), nil
}

// check returns the refusal that a channel is sure to get, if any. It is cheap, since there are many just when there is no room.
func (p *Pipeline) check(channel string) (refusal *admission.Refusal) {
	if c := p.Registry.Channel(channel); c != nil {
		_, refusal = p.Admission.Check(time.Now(), p.ranked(c))
	}
	return refusal
}

// CheckRoom implements ingest.Gateway.
func (p *Pipeline) CheckRoom(h *proof.Header) error {
	if _, repeat := p.submissions.Load(submissionKey{h.Channel, h.Broadcast, h.Position, false}); repeat {
		return nil
	}
	return p.refuseChannel(h.Channel, p.check(h.Channel), false)
}

func (p *Pipeline) overloaded(refusal *admission.Refusal) error {
	if lines := p.Fleet.LineTrouble(); lines != "" && refusal.Short == admission.Fleet {
		return fmt.Errorf("%w: %s", ingest.ErrOverloaded, lines)
	}
	return fmt.Errorf("%w: %w", ingest.ErrOverloaded, refusal)
}

func (p *Pipeline) refuseStart(channel string, refusal *admission.Refusal) error {
	if refusal == nil {
		return nil
	}
	advice := "here; try another gateway, or try later"
	if refusal.Short == admission.Ledger {
		advice = "now; try later"
	}
	return p.refer(channel, refusal, fmt.Errorf("%w, so no new broadcast can start %s", p.overloaded(refusal), advice))
}

// refer names a gateway that has room, or says that none has. All gateways have the same ledger.
func (p *Pipeline) refer(channel string, refusal *admission.Refusal, err error) error {
	if refusal.Short == admission.Ledger {
		return &ingest.Referral{Err: err}
	}
	return p.Peers.Refer(channel, err)
}

// refuseChannel words a refusal, if there is one. An uploader is sent away so that it can move. But one that is dropped
// may never return, so an established one is kept while no gateway has room.
func (p *Pipeline) refuseChannel(channel string, refusal *admission.Refusal, pinned bool) error {
	if refusal == nil {
		return nil
	}
	err := p.overloaded(refusal)
	switch {
	case !pinned:
		return p.refer(channel, refusal, err)
	case refusal.Established && (refusal.Short == admission.Ledger || p.Peers.Elsewhere(channel) == ""):
		return fmt.Errorf("%w; the broadcast goes on when there is room", err)
	}
	return fmt.Errorf("%w; %w", err, ingest.ErrSentAway)
}

func (pl *plan) cost() admission.Segment {
	lowest := pl.Ladder[max(len(pl.Ladder)-1, 0):]
	return admission.Segment{
		Duration: milliseconds(pl.Header.NominalMs), Work: pl.Cost(pl.Ladder),
		LeastWork: pl.Cost(lowest), LeastShare: kbps(lowest) / kbps(pl.Ladder),
	}
}

// count tells admission of a segment that has its position, and reports whether its channel is new.
func (p *Pipeline) count(t *transcoding) (newcomer bool) {
	newcomer = p.Admission.Segment(time.Now(), t.Header.Channel, t.cost())
	if t.source != nil {
		p.countSize(t, t.source)
	}
	return newcomer
}

func kbps(ladder []proof.Profile) float64 {
	sum := 1.0
	for _, p := range ladder {
		sum += float64(p.Kbps)
	}
	return sum
}

// countSize tells admission of all of a segment. If that is too much, it is the channel's next segment that is refused.
func (p *Pipeline) countSize(t *transcoding, src *fleet.Source) {
	bound := t.mostBytes(src)
	t.state.lastBound.Store(int64(bound))
	if !t.room.ended {
		t.room.ended = true
		p.Admission.Ended.Add(1)
	}
	p.Admission.Size(time.Now(), t.Header.Channel, milliseconds(src.Source.DurationMs), len(src.Whole.Data), bound)
}

func distinctBytes(renditions []rendition) (bytes int) {
	for i, r := range renditions {
		if i == 0 || r.Hash != renditions[i-1].Hash { // A substitute shares its bytes.
			bytes += len(r.data)
		}
	}
	return bytes
}

// A room is the memory that the store has set aside for renditions of so many bytes. Once the segment has ended, admission counts its wait.
type room struct {
	bytes    int
	reserved int64
	ended    bool
}

// reserve sets memory aside for a segment's renditions, before its workers are given what needs it. The bound is loose enough
// for one that turns out a little larger. One that is mostly paid for is not refused.
func (p *Pipeline) reserve(t *transcoding, bytes int) error {
	if t.room.bytes > 0 && bytes <= t.room.bytes*5/4 {
		return nil
	}
	mostlyPaid := t.room.bytes > 0 && 2*t.input.Ms >= t.Header.NominalMs
	p.Store.Release(t.room.reserved)
	if t.room.bytes, t.room.reserved = bytes, 0; mostlyPaid {
		t.room.reserved = p.Store.Overdraw(bytes)
	} else if reserved, ok := p.Store.Reserve(bytes); ok {
		t.room.reserved = reserved
	} else {
		return errFull
	}
	return nil
}

func (p *Pipeline) releaseRoom(t *transcoding) {
	if reserved := t.room.reserved; t.inParts {
		// The store has only its parts. The scheduler keeps its source and its whole outputs until the next segment is done, for a rerun.
		time.AfterFunc(milliseconds(t.Header.NominalMs), func() { p.Store.Release(reserved) })
	} else {
		p.Store.Release(reserved)
	}
	if t.room.ended {
		p.Admission.Finished.Add(1)
	}
}
