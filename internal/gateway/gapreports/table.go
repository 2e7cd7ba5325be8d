package gapreports

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

const (
	// maxPerChannel is more than 6 s of the shortest segments, each noted at its start and its end.
	maxPerChannel = 64
	// A gap report is tried for tryFor. No leap is longer than that.
	tryFor = 24 * time.Hour
)

// Groups are the playlist groups, as a playlink.Client reaches them.
type Groups interface {
	ReportGap(ctx context.Context, h *proof.Header, part *playlist.UploadPart, end time.Time) error
	Owe(channel string, due time.Time) (told func())
	Hears(channel string) bool
	AwaitReturn(channel string) (running bool)
}

// A Table keeps each channel's gap reports until its group has answered them: those under 6 s old, and the newest that is overdue.
// It is safe for concurrent use.
type Table struct {
	groups Groups

	mu       sync.Mutex
	channels map[string]*channel
}

// A channel's gap reports are in the order of their positions. A goroutine sends them for as long as some are unacknowledged.
type channel struct {
	unacknowledged []*Report
	// acknowledged has those that a sender may still repeat: it does so several times a second, and again once the segment is overdue.
	acknowledged []*Report
	sending      bool
}

// NewTable returns an empty one.
func NewTable(groups Groups) *Table { return &Table{groups: groups, channels: map[string]*channel{}} }

// Add has a gap report sent as soon as its group can be reached. It does not block.
func (t *Table) Add(n Report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.channels[n.Header.Channel]
	if c == nil {
		c = new(channel)
		t.channels[n.Header.Channel] = c
	}
	if earlier := c.repeatedBy(&n); earlier != nil {
		earlier.hasMedia = earlier.hasMedia || n.addsMediaTo(earlier)
		return
	}
	n.told = t.groups.Owe(n.Header.Channel, n.due())
	if c.add(&n); !c.sending {
		c.sending = true
		go t.send(n.Header.Channel, c)
	}
}

// IsNews reports whether Add would change anything. Senders and watches repeat themselves most when the gateway has no CPU to check signatures.
func (t *Table) IsNews(n Report) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.channels[n.Header.Channel]
	if c == nil {
		return true
	}
	earlier := c.repeatedBy(&n)
	return earlier == nil || n.addsMediaTo(earlier)
}

func (c *channel) repeatedBy(n *Report) *Report {
	for _, earlier := range slices.Concat(c.unacknowledged, c.acknowledged) {
		if n.repeats(earlier) {
			return earlier
		}
	}
	return nil
}

func (n *Report) addsMediaTo(earlier *Report) bool {
	return n.hasMedia && !earlier.hasMedia && n.Header == earlier.Header
}

func (c *channel) add(n *Report) {
	all := append(slices.Clone(c.unacknowledged), n)
	slices.SortStableFunc(all, func(a, b *Report) int { return cmp.Compare(a.Header.Position, b.Header.Position) })
	c.unacknowledged = c.unacknowledged[:0]
	for i, r := range all {
		cover := slices.IndexFunc(all, func(later *Report) bool { return later.covers(r) })
		if cover < 0 && i >= len(all)-maxPerChannel {
			c.unacknowledged = append(c.unacknowledged, r)
			continue
		}
		if cover >= 0 && r != n {
			r.told, all[cover].told = all[cover].told, r.told // The reads that waited for it now wait for its cover.
		}
		r.told()
	}
}

func (t *Table) send(name string, c *channel) {
	for n := t.next(name, c); n != nil; n = t.next(name, c) {
		err := t.groups.ReportGap(context.Background(), &n.Header, n.Upload, n.End)
		if errors.Is(err, playlink.ErrUnavailable) && time.Since(n.End) < tryFor && t.groups.AwaitReturn(name) {
			continue
		}
		if err == nil && n.overdue > 0 {
			t.Add(Before(&n.Header, n.overdue))
		}
		t.acknowledge(n)
	}
}

// next returns nil once the channel's goroutine must end.
func (t *Table) next(name string, c *channel) *Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.sending = len(c.unacknowledged) > 0; c.sending {
		return c.unacknowledged[0]
	}
	t.dropIfIdle(name, c)
	return nil
}

func (t *Table) dropIfIdle(name string, c *channel) {
	if !c.sending && len(c.acknowledged) == 0 {
		delete(t.channels, name)
	}
}

// PassOn gives pass up to most of the gap reports that wait, for another gateway. If that takes them, they go to no other.
// They stay in this table too, since that gateway may fail.
func (t *Table) PassOn(most int, wanted func(*Report) bool, pass func([]*Report) (taken bool)) {
	var found []*Report
	t.mu.Lock()
	for _, c := range t.channels {
		for _, n := range c.unacknowledged {
			if len(found) < most && !n.passed && wanted(n) {
				found = append(found, n)
			}
		}
	}
	t.mu.Unlock()
	if len(found) == 0 || !pass(found) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range found {
		n.passed = true
	}
}

// acknowledge says that its group has answered one of the table's gap reports.
func (t *Table) acknowledge(n *Report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.channels[n.Header.Channel]
	if c == nil || !slices.Contains(c.unacknowledged, n) {
		return
	}
	n.told()
	is := func(other *Report) bool { return other == n }
	c.unacknowledged, c.acknowledged = slices.DeleteFunc(c.unacknowledged, is), append(c.acknowledged, n)
	time.AfterFunc(deadlines.Gap+max(time.Until(n.due()), 0), func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		c.acknowledged = slices.DeleteFunc(c.acknowledged, is)
		t.dropIfIdle(n.Header.Channel, c)
	})
}
