package upload

import (
	"maps"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// An uploader reads no answers, so `channel end` holds for as long as it goes on. An outage or a restart must not pass for its pause.

const (
	// A file's number counts files if it is under largestCount. A larger one may be a date, which runs on while its sender rests.
	largestCount = 100_000_000
	endedKeptFor = 24 * time.Hour
)

// obeyOrder keeps every sender that is known from going on. They have no connection that `channel end` could close.
func (h *history) obeyOrder(heard time.Time) {
	h.obeyed = h.broadcast
	if run := h.run(); len(run) > 0 {
		last := run[len(run)-1]
		h.oust(&last.File, heard).lastCame = last.arrived
	}
	for _, o := range h.outsiders {
		o.ordered = true
	}
}

func (h *history) endedByOrder() bool { return !h.onAir && h.obeyed == h.broadcast }

// isHeard reports whether an outsider's files have been coming without a pause.
func (o *outsider) isHeard(now time.Time) bool {
	return now.Sub(o.heard) < playlist.OffAir+length(&o.last)
}

// wentOn reports whether a file shows that the outsider has been making files ever since its last, which were not judged here.
func (o *outsider) wentOn(f *playlist.UploadFile, now time.Time) bool {
	if f.Number <= o.last.Number+1 || f.Number >= largestCount || !comesAfter(&o.last, f) {
		return false
	}
	made := f.Begin.Sub(o.last.End)
	if resetsClock(&o.last, f) {
		made = time.Duration(f.Number-o.last.Number-1) * length(&o.last)
	}
	return now.Sub(o.lastCame)-made < playlist.OffAir+length(&o.last)
}

// Ended remembers the uploaders that have gone on after an order. It can outlive a Server, since a restored playlist group has forgotten them.
type Ended struct {
	mu        sync.Mutex
	byChannel map[string]endedSenders
}

type endedSenders struct {
	senders []outsider
	noted   time.Time
}

func (e *Ended) note(channel string, outsiders []*outsider) {
	ended := endedSenders{noted: time.Now()}
	for _, o := range outsiders {
		if o.ordered {
			ended.senders = append(ended.senders, *o)
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.byChannel == nil {
		e.byChannel = map[string]endedSenders{}
	}
	if _, known := e.byChannel[channel]; !known {
		maps.DeleteFunc(e.byChannel, func(_ string, old endedSenders) bool { return time.Since(old.noted) > endedKeptFor })
	}
	e.byChannel[channel] = ended
}

func (e *Ended) outsiders(channel string) (outsiders []*outsider) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, o := range e.byChannel[channel].senders {
		outsiders = append(outsiders, &o)
	}
	return outsiders
}
