package gateway

import "github.com/tombola-live/tombola/internal/gateway/admission"

// A room is what a segment has been admitted to.
type room struct {
	level admission.Level
	// encoder says that its sender cannot take it to another gateway.
	encoder bool
	// bytes is the bound on its renditions, and reserved what the store has set aside for them.
	bytes    int
	reserved int64
}

// reserve admits a segment, trims its ladder to its channel's level, and sets memory aside before any work.
// A first frame says little of a segment's size, so one that is arriving is taken to be as large as its channel's last.
func (g *gateway) reserve(t *transcoding, encoder bool) error {
	t.room.encoder = encoder
	lastBound, err := g.admitSegment(t)
	if err != nil {
		return err
	}
	if t.Ladder = admission.Trim(t.Ladder, t.room.level); t.source != nil {
		lastBound = 0
	}
	return g.takeRoom(t, max(t.mostBytes(t.source)+t.addedBytes(t.source), lastBound))
}

// reserveRest judges a segment that has ended. What is refused then is refused from the next, if this one is mostly paid for.
func (g *gateway) reserveRest(t *transcoding, src *source) error {
	if err := g.admitSize(t, src); err != nil && !t.mostlyBought() {
		return err
	}
	return g.reserveMore(t, t.mostBytes(src)+t.addedBytes(src))
}

// reserveMore sets more aside for a segment that turns out much larger, before its workers are given more.
// The bound is loose enough for one that is a little so.
func (g *gateway) reserveMore(t *transcoding, bytes int) error {
	if bytes <= t.room.bytes*5/4 {
		return nil
	}
	if g.releaseRoom(t); !t.mostlyBought() {
		return g.takeRoom(t, bytes)
	}
	t.room.bytes, t.room.reserved = bytes, g.segmentStore.Overdraw(bytes)
	return nil
}

func (t *transcoding) mostlyBought() bool { return 2*t.input.Ms >= t.Header.NominalMs }

func (g *gateway) takeRoom(t *transcoding, bytes int) error {
	reserved, ok := g.segmentStore.Reserve(bytes)
	if !ok {
		return errFull
	}
	t.room.bytes, t.room.reserved = bytes, reserved
	return nil
}

func (g *gateway) releaseRoom(t *transcoding) {
	g.segmentStore.Release(t.room.reserved)
	t.room.bytes, t.room.reserved = 0, 0
}
