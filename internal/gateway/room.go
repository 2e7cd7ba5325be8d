package gateway

import "time"

// A room is what the store has set aside for a segment's renditions.
type room struct {
	// bytes is the bound on them that was admitted.
	bytes    int
	reserved int64
}

// reserve sets room aside before any work. A first frame says little of a segment's size, so one that is arriving
// is taken to be as large as its channel's last.
func (g *gateway) reserve(t *transcoding) error {
	bytes := t.mostBytes(t.source) + t.addedBytes(t.source)
	if t.source != nil {
		g.lastBytes.Store(t.Header.Channel, bytes)
	} else if last, ok := g.lastBytes.Load(t.Header.Channel); ok {
		bytes = max(bytes, last.(int))
	}
	return g.takeRoom(t, bytes, milliseconds(t.Header.NominalMs))
}

// reserveRest admits a segment again if it has turned out much larger. The bound is loose enough for one that is a little so.
func (g *gateway) reserveRest(t *transcoding, src *source) error {
	bytes := t.mostBytes(src) + t.addedBytes(src)
	g.lastBytes.Store(t.Header.Channel, bytes)
	if bytes <= t.room.bytes*5/4 {
		return nil
	}
	g.releaseRoom(t)
	return g.takeRoom(t, bytes, 0)
}

func (g *gateway) takeRoom(t *transcoding, bytes int, duration time.Duration) error {
	if !g.segmentStore.Admits(t.Header.Channel, bytes, duration) {
		return errFull
	}
	reserved, ok := g.segmentStore.Reserve(bytes)
	if !ok {
		return errFull
	}
	t.room = room{bytes, reserved}
	return nil
}

func (g *gateway) releaseRoom(t *transcoding) {
	g.segmentStore.Release(t.room.reserved)
	t.room = room{}
}
