package notes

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
	// A note is tried for tryFor. No leap is longer than that.
	tryFor = 24 * time.Hour
)

// Groups are the playlist groups, as a playlink.Client reaches them.
type Groups interface {
	Note(ctx context.Context, h *proof.Header, part *playlist.UploadPart, end time.Time) error
	Hears(channel string) bool
	AwaitReturn(channel string) (running bool)
}

// A Table keeps each channel's notes until its group has answered them: those under 6 s old, and the newest that is overdue.
// It is safe for concurrent use.
type Table struct {
	groups Groups

	mu       sync.Mutex
	channels map[string]*channel
}

// A channel's notes are in the order of their positions. A goroutine sends them for as long as some are untold.
type channel struct {
	untold []*Note
	// told has those of the last 6 s, since a sender repeats a refused segment several times a second.
	told    []*Note
	sending bool
}

// NewTable returns an empty one.
func NewTable(groups Groups) *Table { return &Table{groups: groups, channels: map[string]*channel{}} }

// Add has a note sent as soon as its group can be reached. It does not block.
func (t *Table) Add(n Note) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.channels[n.Header.Channel]
	if c == nil {
		c = new(channel)
		t.channels[n.Header.Channel] = c
	}
	if slices.ContainsFunc(c.untold, n.repeats) || slices.ContainsFunc(c.told, n.repeats) {
		return
	}
	if c.add(&n); !c.sending {
		c.sending = true
		go t.send(n.Header.Channel, c)
	}
}

func (c *channel) add(n *Note) {
	all := append(slices.Clone(c.untold), n)
	slices.SortStableFunc(all, func(a, b *Note) int { return cmp.Compare(a.Header.Position, b.Header.Position) })
	c.untold = c.untold[:0]
	for _, kept := range all[max(len(all)-maxPerChannel, 0):] {
		if !slices.ContainsFunc(all, func(later *Note) bool { return later.covers(kept) }) {
			c.untold = append(c.untold, kept)
		}
	}
}

func (t *Table) send(name string, c *channel) {
	for n := t.next(name, c); n != nil; n = t.next(name, c) {
		err := t.groups.Note(context.Background(), &n.Header, n.Upload, n.End)
		if errors.Is(err, playlink.ErrUnavailable) && time.Since(n.End) < tryFor && t.groups.AwaitReturn(name) {
			continue
		}
		if t.Told(n); err == nil && n.overdue > 0 {
			t.Add(Before(&n.Header, n.overdue))
		}
	}
}

// next returns nil once the channel's goroutine must end.
func (t *Table) next(name string, c *channel) *Note {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.sending = len(c.untold) > 0; c.sending {
		return c.untold[0]
	}
	t.dropIfIdle(name, c)
	return nil
}

func (t *Table) dropIfIdle(name string, c *channel) {
	if !c.sending && len(c.told) == 0 {
		delete(t.channels, name)
	}
}

// Untold returns up to most of the notes that wait, for another gateway to pass on.
func (t *Table) Untold(most int, wanted func(*Note) bool) (found []*Note) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.channels {
		for _, n := range c.untold {
			if len(found) < most && wanted(n) {
				found = append(found, n)
			}
		}
	}
	return found
}

// Told says that its group has answered one of the table's notes.
func (t *Table) Told(n *Note) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.channels[n.Header.Channel]
	if c == nil || !slices.Contains(c.untold, n) {
		return
	}
	is := func(other *Note) bool { return other == n }
	c.untold, c.told = slices.DeleteFunc(c.untold, is), append(c.told, n)
	time.AfterFunc(deadlines.Gap, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		c.told = slices.DeleteFunc(c.told, is)
		t.dropIfIdle(n.Header.Channel, c)
	})
}
