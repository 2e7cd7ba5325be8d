package vod

import (
	"container/list"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
)

const (
	// budgetOwner is no channel's name. As one owner, all downloads together leave as much memory free as they take.
	budgetOwner = "/vod/"
	// A viewer who takes longer than slowAfter to read a segment cannot play it in real time.
	slowAfter = 2 * time.Second
)

// downloads counts the memory of the files that are on their way to viewers.
type downloads struct {
	memory *budget.Budget

	mu      sync.Mutex
	sending list.List // of *download, oldest first
}

type download struct {
	all   *downloads
	hold  *budget.Hold
	bytes int
	// The rest is set once it is being sent.
	place *list.Element
	since time.Time
	cut   func()
}

func (all *downloads) begin() *download {
	return &download{all: all, hold: all.memory.Hold(budgetOwner)}
}

// admit takes room for the file. If there is none it cuts slow viewers off, so that the next try finds some.
func (d *download) admit(bytes int) error {
	d.all.mu.Lock()
	defer d.all.mu.Unlock()
	err := d.hold.Resize(bytes)
	if d.bytes = bytes; err != nil {
		d.all.cutSlowest(2 * bytes)
	}
	return err
}

func (all *downloads) cutSlowest(bytes int) {
	for bytes > 0 && all.sending.Len() > 0 {
		oldest := all.sending.Front().Value.(*download)
		if time.Since(oldest.since) < slowAfter {
			return
		}
		oldest.cut()
		all.sending.Remove(oldest.place)
		bytes -= oldest.bytes
	}
}

func (d *download) sending(cut func()) {
	d.all.mu.Lock()
	defer d.all.mu.Unlock()
	d.since, d.cut, d.place = time.Now(), cut, d.all.sending.PushBack(d)
}

func (d *download) end() {
	d.all.mu.Lock()
	defer d.all.mu.Unlock()
	if d.hold.Release(); d.place != nil {
		d.all.sending.Remove(d.place)
	}
}
