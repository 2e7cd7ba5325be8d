package hls

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A channel that nobody reads is forgotten after one or two generations.
const generationAge = 15 * time.Second

// A page is a view and its playlists, each rendered on first use.
type page struct {
	// view is as much of read as belongs to this channel.
	read, view *playview.View
	// since is when this gateway first saw its last position.
	since time.Time
	// readAt is the group's clock when the view was last read.
	readAt atomic.Uint64
	// provenAfter is when a call of Current began that returned the view, or nil.
	provenAfter atomic.Pointer[time.Time]
	// public is the page for a viewer without a token. It is nil while the channel is private.
	public *page
	// texts has those of the multivariant playlist, and then those of each rung.
	texts [][forms]lazyText
}

type lazyText struct {
	once sync.Once
	text []byte
}

func (l *lazyText) get(render func() []byte) []byte {
	l.once.Do(func() { l.text = render() })
	return l.text
}

func (p *page) multivariant(form form) []byte {
	return p.texts[0][form].get(func() []byte { return renderMultivariant(p.view, form) })
}

func (p *page) media(form form, rung int) []byte {
	return p.texts[1+rung][form].get(func() []byte { return renderMedia(p.view, p.view.Ladder[rung], form) })
}

func newPage(read *playview.View) *page {
	view := read.Own()
	p := &page{read: read, view: view, since: time.Now(), texts: make([][forms]lazyText, 1+len(view.Ladder))}
	switch public := view.Public(); {
	case view.Access.Private:
	case public == view:
		p.public = p
	default:
		p.public = newPage(public)
	}
	return p
}

func (p *page) currentAt() playview.Time { return playview.Time(p.readAt.Load()) }

// seenBy leaves out, for a viewer without a token, what was listed before the channel turned public.
func (p *page) seenBy(r *viewers.Request) *page {
	if r.HasToken() || p.public == nil {
		return p
	}
	return p.public
}

// answer returns one with a playlist of this page.
func (p *page) answer(kind *viewers.Kind, playlist []byte) viewers.Answer {
	return viewers.Answer{Kind: kind, Public: p.public == p, Body: playlist}
}

// rung returns the rendition's index in the ladder, or -1.
func (p *page) rung(rendition string) int {
	return slices.IndexFunc(p.view.Ladder, func(profile proof.Profile) bool { return profile.Name == rendition })
}

// mayWait applies the rule that _HLS_msn is at most two past the last segment.
func (p *page) mayWait(position proof.Position) bool { return position <= p.view.Next()+1 }

// pages remembers the last page that was read of each channel.
type pages struct {
	mu         sync.Mutex
	young, old map[string]*page
	born       time.Time
}

func (c *pages) last(channel string) *page {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.young[channel], c.old[channel])
}

func (c *pages) of(channel string, view *playview.View, currentAt playview.Time) *page {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := cmp.Or(c.young[channel], c.old[channel])
	if time.Since(c.born) > generationAge {
		c.young, c.old, c.born = map[string]*page{}, c.young, time.Now()
	}
	if last := p; last == nil || last.read != view {
		if p = newPage(view); last != nil && p.view.Next() == last.view.Next() && p.view.Ended == last.view.Ended {
			p.since = last.since
		}
	}
	c.young[channel] = p
	p.readAt.Store(uint64(currentAt))
	return p
}
