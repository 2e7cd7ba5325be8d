// Package viewcount counts the viewers of live channels: every player fetches each segment once, so it counts the fetches of every fifth.
//
// A cache hides those fetches, so it reports them. Our player reports for itself, through any cache. A gateway takes only a sample of a large audience,
// and lets the cache answer the rest. See journal/decisions/viewers/counting-viewers.md.
package viewcount

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/audience"
	"github.com/tombola-live/tombola/proof"
)

// countEvery is also in deploy/nginx.conf and web/player/audience.js.
const countEvery = 5

// A fetch is one viewer's, of a segment that is counted.
type fetch struct {
	channel   string
	broadcast uint64
	position  proof.Position
	byPlayer  bool
	from      netip.Addr
	level     uint8
	// Only our player knows these. The first is 0 until it has shown a frame.
	startMs, stallMs uint64
}

type tally struct {
	broadcast uint64
	began     time.Time
	sample    sample
	quality   pb.PlaybackQuality
}

// A Counter has a gateway's counts. Its zero value is ready, and any goroutine may call it.
type Counter struct {
	mu       sync.Mutex
	channels map[string]map[proof.Position]*tally
}

// count reports whether later fetches of this segment and level can still count.
func (c *Counter) count(f fetch, now time.Time) (wanted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.tallyOf(f, now)
	if t.sample.add(report{addressOf(f.from), f.level, f.byPlayer}) && f.byPlayer {
		q := &t.quality
		q.Reports++
		q.Starts, q.StartMs = q.Starts+uint32(min(f.startMs, 1)), q.StartMs+f.startMs
		q.Stalled, q.StallMs = q.Stalled+uint32(min(f.stallMs, 1)), q.StallMs+f.stallMs
	}
	return f.level >= t.sample.level
}

func (c *Counter) tallyOf(f fetch, now time.Time) *tally {
	if c.channels == nil {
		c.channels = map[string]map[proof.Position]*tally{}
	}
	tallies := c.channels[f.channel]
	if tallies == nil {
		tallies = map[proof.Position]*tally{}
		c.channels[f.channel] = tallies
	}
	if t := tallies[f.position]; t != nil {
		return t
	}
	t := &tally{broadcast: f.broadcast, began: now}
	if before := tallies[f.position-countEvery]; before != nil {
		expected, _ := before.sample.estimate()
		t.sample.level = levelFor(expected)
	}
	tallies[f.position] = t
	return t
}

// Segments returns the counts that stand, and forgets the rest.
func (c *Counter) Segments(now time.Time) (all []*pb.SegmentAudience) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for channel, tallies := range c.channels {
		if maps.DeleteFunc(tallies, func(_ proof.Position, t *tally) bool { return now.Sub(t.began) > audience.CountLife }); len(tallies) == 0 {
			delete(c.channels, channel)
		}
		for position, t := range tallies {
			viewers, players := t.sample.estimate()
			counted := &pb.SegmentAudience{Channel: channel, Broadcast: t.broadcast, Position: uint64(position), Downloads: viewers - players, Players: players}
			if counted.AgeMs = uint32(max(now.Sub(t.began), 0).Milliseconds()); t.quality.Reports > 0 { // Every node of the ledger would decode an empty one.
				counted.Quality = proto.CloneOf(&t.quality)
			}
			all = append(all, counted)
		}
	}
	return all
}
