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

// liftOrders frees a file's sender from an order, if it had paused before the file arrived.
func (h *history) liftOrders(f *playlist.UploadFile, arrived time.Time) {
	for _, o := range h.outsiders {
		if o.ordered && o.last.Sender == f.Sender && (hasID(f) || comesAfter(&o.last, f)) {
			o.ordered = o.pauseBefore(f, arrived) < playlist.OffAir+length(&o.last)
		}
	}
}

// skipsTo reports whether a file's number shows that the outsider has made others since its last, which were not judged here.
func (o *outsider) skipsTo(f *playlist.UploadFile) bool {
	return f.Number > o.last.Number+1 && f.Number < largestCount && comesAfter(&o.last, f)
}

// hasPassed reports whether a file lies among those that the outsider has made since it lost the channel. After an outage they are judged in any order.
func (o *outsider) hasPassed(f *playlist.UploadFile) bool {
	return comesAfter(&o.from, f) && comesAfter(f, &o.last)
}

// pauseBefore returns how long the outsider can have rested before it made a file.
func (o *outsider) pauseBefore(f *playlist.UploadFile, arrived time.Time) time.Duration {
	unheard, passed, made := arrived.Sub(o.heard), arrived.Sub(o.lastCame), f.Begin.Sub(o.last.End)
	if !o.skipsTo(f) {
		return unheard
	}
	counted := time.Duration(f.Number-o.last.Number-1) * length(&o.last)
	if countsSeconds := counted > max(passed, made)*3/2; countsSeconds {
		return unheard
	}
	if resetsClock(&o.last, f) {
		made = counted
	}
	return min(unheard, passed-made)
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
