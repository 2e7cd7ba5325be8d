package playlink

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/rendezvous"
	"github.com/tombola-live/tombola/proof"
)

// A group's leader serves viewers' reads to a few gateways only, which are the group's relays. Every other gateway fetches from
// one of those. So the leader's work depends neither on the number of gateways, nor on where viewers ask.
//
// A fetch is sent after the reads that it answers began, and the relay answers it with a read of its own.
// So no read shows less than an earlier one. See journal/decisions/ledger/playlist-homes.md.

const (
	relaysPerGroup = 4
	// In a site of up to fewGateways, each is a relay. A fetch costs more than a push, and the leader bears that many.
	fewGateways = 10
	// A read tries maxTries relays, and then the leader.
	maxTries = 2
	// chooseEvery is how often the relays are chosen again.
	chooseEvery = time.Second
	// fetchLimit ends a fetch that waits for a position. Its readers then make another.
	fetchLimit = 8 * time.Second
	// Reads that come while a fetch is out share the next one. It leaves when no other is out, or else after
	// joinFor, which doubles with each that is. So a crowd makes a few fetches for a segment, however large it is.
	joinFor, maxDoublings = 50 * time.Millisecond, 5
	// keepFetched is how long a playlist that nobody reads is kept, so that the next fetch brings only what is new.
	keepFetched = 20 * time.Second
)

// A Gateway is one that may be a relay.
type Gateway struct {
	Name string
	// Address is that of its link port.
	Address string
}

// Relays reads playlists for viewers, and is a relay to other gateways. Any goroutine may call it.
type Relays struct {
	client *Client
	near   func() []Gateway
	// few is fewGateways, except in tests.
	few int
	// byGroup has each group's relays. It has none for a group of which this gateway is one.
	byGroup atomic.Pointer[[][]*relayLink]
	guests  guests

	mu      sync.Mutex
	fetched map[string]*fetched
}

// NewRelays returns a reader that asks the leaders until it is run. near returns the other gateways that this one reaches, in its own site.
func NewRelays(client *Client, near func() []Gateway) *Relays {
	h := &Relays{client: client, near: near, few: fewGateways, fetched: map[string]*fetched{}, guests: guests{all: map[*guest]struct{}{}}}
	h.byGroup.Store(new(make([][]*relayLink, client.Groups())))
	return h
}

// Run keeps the links to the relays until ctx ends.
func (h *Relays) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	defer crash.OnPanic()
	links := map[Gateway]*relayLink{}
	last, chosen := h.client.Awake(), time.Time{}
	pace.Repeat(ctx, clientTick, func() {
		now, inTouch := h.client.Awake(), h.client.InTouch()
		if time.Since(chosen) >= chooseEvery {
			chosen, links = time.Now(), h.choose(ctx, &running, links)
			h.sweep()
		}
		// A gateway whose own messages are late hears every relay late, and must not take all of its reads to the leader for that.
		stretch := 1 + min(h.client.Grace(), mostRelayGrace).Seconds()/relayPatience.Seconds()
		for _, l := range links {
			l.tick(time.Duration(float64(now-last)/stretch), inTouch)
		}
		h.guests.tick(inTouch)
		last = now
	})
	return nil
}

// choose picks each group's relays, and returns the links to them. It ends those to gateways that no longer are one.
func (h *Relays) choose(ctx context.Context, running *sync.WaitGroup, old map[Gateway]*relayLink) map[Gateway]*relayLink {
	self := Gateway{Name: h.client.id.Certificate.Name}
	all, links := append(h.near(), self), map[Gateway]*relayLink{}
	byGroup := make([][]*relayLink, h.client.Groups())
	for group := range byGroup {
		rendezvous.Sort(all, strconv.Itoa(group), func(g Gateway) rendezvous.Node { return rendezvous.NodeOf(g.Name) })
		relays := all[:min(len(all), relaysPerGroup)]
		if len(all) <= h.few || slices.Contains(relays, self) {
			continue
		}
		for _, g := range relays {
			if old[g] == nil {
				old[g] = startRelayLink(ctx, running, h.client, g)
			}
			links[g], byGroup[group] = old[g], append(byGroup[group], old[g])
		}
	}
	h.byGroup.Store(&byGroup)
	for g, l := range old {
		if links[g] == nil {
			l.stop()
		}
	}
	return links
}

// relaysOf returns the relays that answer, in the channel's order.
func (h *Relays) relaysOf(channel string) []*relayLink {
	group := h.client.Group(channel)
	relays := slices.DeleteFunc(slices.Clone((*h.byGroup.Load())[group]), func(l *relayLink) bool { return !l.serves(group) })
	rendezvous.Sort(relays, channel, func(l *relayLink) rendezvous.Node { return l.node })
	return relays
}

// fetched is this gateway's copy of a playlist that it gets from relays. Relays.mu guards it.
type fetched struct {
	view *playview.View
	used time.Time
	// queues has one for each point that readers wait to see the playlist reach.
	queues map[playview.Cursor]*fetchQueue
}

type fetchQueue struct {
	out int
	// next is the fetch that new readers join, or nil.
	next *fetch
}

type fetch struct {
	done chan struct{}
	view *playview.View
	err  error
}

// Read is Client.Read, by way of a relay unless this gateway is one.
func (h *Relays) Read(ctx context.Context, channel string, wait *proof.Position) (*playview.View, error) {
	return h.readTo(ctx, channel, reachFor(wait))
}

func (h *Relays) readTo(ctx context.Context, channel string, reach playview.Cursor) (*playview.View, error) {
	if len((*h.byGroup.Load())[h.client.Group(channel)]) == 0 || len(channel) > playlist.MaxNameBytes || h.client.Down(channel) {
		return h.client.group(channel).readForViewer(ctx, channel, reach)
	}
	for {
		f := h.join(channel, reach)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-f.done:
		}
		if !errors.Is(f.err, context.DeadlineExceeded) {
			return f.view, f.err
		}
	}
}

// join returns a fetch that has not been sent yet.
func (h *Relays) join(channel string, reach playview.Cursor) *fetch {
	h.mu.Lock()
	defer h.mu.Unlock()
	c := h.fetched[channel]
	if c == nil {
		c = &fetched{queues: map[playview.Cursor]*fetchQueue{}}
		h.fetched[channel] = c
	}
	c.used = time.Now()
	q := c.queues[reach]
	if q == nil {
		q = new(fetchQueue)
		c.queues[reach] = q
	}
	if q.next != nil {
		return q.next
	}
	f := &fetch{done: make(chan struct{})}
	if q.next = f; q.out == 0 {
		h.sendNext(channel, c, reach)
		return f
	}
	time.AfterFunc(joinFor<<min(q.out, maxDoublings), func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if q.next == f {
			h.sendNext(channel, c, reach)
		}
	})
	return f
}

// sendNext needs h.mu.
func (h *Relays) sendNext(channel string, c *fetched, reach playview.Cursor) {
	q := c.queues[reach]
	f, have := q.next, c.view
	q.next, q.out = nil, q.out+1
	go func() {
		f.view, f.err = h.fetch(channel, c, have, reach)
		close(f.done)
		h.mu.Lock()
		defer h.mu.Unlock()
		switch q.out--; {
		case q.out > 0:
		case q.next != nil:
			h.sendNext(channel, c, reach)
		default:
			delete(c.queues, reach)
		}
	}()
}

// fetch returns a current view that reaches a point. have is the copy as it was before the fetch began.
func (h *Relays) fetch(channel string, c *fetched, have *playview.View, reach playview.Cursor) (*playview.View, error) {
	relays := h.relaysOf(channel)
	for _, relay := range relays[:min(len(relays), maxTries)] {
		change, err := relay.fetch(h.client.Group(channel), fetchRequest{Channel: channel, Have: endOf(have), Reach: reach})
		if errors.Is(err, ErrUnavailable) {
			continue
		} else if err != nil {
			return nil, err
		}
		if view := h.merge(c, have, change); view != nil {
			return view, nil
		}
		have = nil
	}
	relaysBypassed.Inc()
	return h.client.readFor(context.Background(), channel, reach)
}

// merge returns the copy with a change. If that does not follow on from it, as after a restore, it drops the copy and returns nil.
func (h *Relays) merge(c *fetched, have *playview.View, change *playview.Change) *playview.View {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c.view, _ = change.Merge(c.view); have != nil && change.Revision < have.Revision {
		c.view = nil
	}
	return c.view
}

func endOf(view *playview.View) playview.Cursor {
	if view == nil {
		return playview.Cursor{}
	}
	return view.End()
}

// sweep drops the copies that nobody reads, and those of groups that are down, which may come back from a backup.
func (h *Relays) sweep() {
	down := make([]bool, h.client.Groups())
	for i, g := range h.client.groups {
		down[i] = !g.ready.Load()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	now, anyDown := time.Now(), slices.Contains(down, true)
	for channel, c := range h.fetched {
		if now.Sub(c.used) > keepFetched || anyDown && down[h.client.Group(channel)] {
			delete(h.fetched, channel)
		}
	}
}
