package hls

import (
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

// A channel that nobody reads is forgotten after two generations, each of which ends at an age or a size.
const (
	generationAge  = 15 * time.Second
	generationSize = 20_000
)

// A page is a view and its playlists, each rendered on first use.
type page struct {
	view  *playlist.View
	index lazyText
	rungs []lazyText
}

type lazyText struct {
	once sync.Once
	text []byte
}

func (p *page) multivariant() []byte {
	p.index.once.Do(func() { p.index.text = renderMultivariant(p.view) })
	return p.index.text
}

func (p *page) media(rung int) []byte {
	t := &p.rungs[rung]
	t.once.Do(func() { t.text = renderMedia(p.view, p.view.Ladder[rung].Name) })
	return t.text
}

// rung returns the rendition's index in the ladder, or -1.
func (p *page) rung(rendition string) int {
	return slices.IndexFunc(p.view.Ladder, func(profile proof.Profile) bool { return profile.Name == rendition })
}

// mayWait applies the rule that _HLS_msn is at most two past the last segment.
func (p *page) mayWait(position proof.Position) bool { return position <= p.view.Next()+1 }

func (p *page) satisfies(position proof.Position) bool {
	return p.view.Ended || position < p.view.Next()
}

func (p *page) entry(position proof.Position) *playlist.Entry {
	for _, entries := range [][]playlist.Entry{p.view.Entries, p.view.Removed} {
		for i := range entries {
			if entries[i].Position == position {
				return &entries[i]
			}
		}
	}
	return nil
}

// pages remembers the last page that was read of each channel.
type pages struct {
	mu         sync.Mutex
	young, old map[string]*page
	born       time.Time
}

func (c *pages) last(channel string) *page {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.young[channel]; p != nil {
		return p
	}
	return c.old[channel]
}

func (c *pages) of(channel string, view *playlist.View) *page {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.young[channel]; p != nil && p.view == view {
		return p
	}
	if c.young == nil || len(c.young) >= generationSize || time.Since(c.born) > generationAge {
		c.young, c.old, c.born = map[string]*page{}, c.young, time.Now()
	}
	p := &page{view: view, rungs: make([]lazyText, len(view.Ladder))}
	c.young[channel] = p
	delete(c.old, channel)
	return p
}
