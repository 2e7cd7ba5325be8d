package budget

import (
	"container/list"
	"sync"
	"time"
)

const (
	// downloadsOwner is no channel's name. As one owner, all downloads together leave as much memory free as they take.
	downloadsOwner = "/downloads/"
	// A viewer who takes longer than slowAfter to read a segment cannot play it in real time.
	slowAfter = 2 * time.Second
)

// downloads lists the files that are being sent to viewers.
type downloads struct {
	mu      sync.Mutex
	sending list.List // of *Download, oldest first
}

// A Download counts the memory of a file that is on its way to a viewer.
type Download struct {
	all   *downloads
	hold  *Hold
	bytes int
	// The rest is set once it is being sent.
	place *list.Element
	since time.Time
	cut   func()
}

// Download returns one that holds nothing yet.
func (b *Budget) Download() *Download {
	return &Download{all: &b.downloads, hold: b.Hold(downloadsOwner)}
}

// Admit takes room for the file. If there is none it cuts slow viewers off, so that the next try finds some.
func (d *Download) Admit(bytes int) error {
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
		oldest := all.sending.Front().Value.(*Download)
		if time.Since(oldest.since) < slowAfter {
			return
		}
		oldest.cut()
		all.sending.Remove(oldest.place)
		bytes -= oldest.bytes
	}
}

// Sending takes a function that ends the download, and must not block.
func (d *Download) Sending(cut func()) {
	d.all.mu.Lock()
	defer d.all.mu.Unlock()
	d.since, d.cut, d.place = time.Now(), cut, d.all.sending.PushBack(d)
}

// End frees its memory. It can then be used again.
func (d *Download) End() {
	d.all.mu.Lock()
	defer d.all.mu.Unlock()
	if d.hold.Release(); d.place != nil {
		d.all.sending.Remove(d.place)
	}
}
