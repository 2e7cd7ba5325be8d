package upload

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// An uploader reads no answers, so `channel end` holds for as long as it goes on. An outage or a restart must not pass for its pause.

const (
	// A file's number counts files if it is under largestCount. A larger one may be a date, which runs on while its sender rests.
	largestCount = 100_000_000
	endedKeptFor = 24 * time.Hour
)

// obeyOrder keeps every sender that is known from going on. They have no connection that `channel end` could close.
// The files that were cut here may reach further than the record, which has only the start of one that was arriving.
func (h *history) obeyOrder(heard time.Time, cut []*entry) {
	h.obeyed = h.broadcast
	if run := h.run(); len(run) > 0 {
		last := run[len(run)-1]
		o := h.oust(&last.File, heard)
		fullest := h
		if own := (&history{entries: cut, broadcast: h.broadcast}); len(own.run()) > 0 && own.nextSerial() >= h.nextSerial() {
			fullest, last = own, cut[len(cut)-1]
		}
		if o.last, o.lastCame = last.File, last.arrived; fullest.hasWrapped() {
			o.wrapsAfter = fullest.highestNumber()
		}
	}
	for _, o := range h.outsiders {
		o.ordered = true
	}
}

func (h *history) endedByOrder() bool { return !h.onAir && h.obeyed == h.broadcast }

// reviewOrders frees a file's sender from an order if it had paused before the file arrived, and follows it to that file if it may have gone on.
// Files that it sent before listening may have been missed.
func (h *history) reviewOrders(f *playlist.UploadFile, arrived, listening time.Time) {
	cursor := h.cursor()
	mayBeOnAir := cursor != nil && sameSource(&cursor.File, f)
	for _, o := range h.outsiders {
		switch {
		case !o.ordered || o.last.Sender != f.Sender:
		case o.last.Hash == 0 && sameFile(&o.last, f):
			o.last, o.lastCame = *f, arrived
		case slices.Contains(o.traced, *f):
			o.ordered = !o.wasHeardToPause(arrived, listening)
		case !mayBeOnAir && sameSource(&o.last, f) && (o.wrapsTo(f, arrived) || o.wentOnUnheard(f, arrived, listening)):
			o.trace(f, arrived)
		case hasID(f) || comesAfter(&o.last, f):
			o.ordered = !o.isPause(o.pauseBefore(f, arrived))
			if o.ordered && !mayBeOnAir && comesAfter(&o.last, f) && o.mayHaveMade(f, arrived) {
				o.trace(f, arrived) // The next may be refused first.
			}
		}
	}
}

func (o *outsider) trace(f *playlist.UploadFile, arrived time.Time) {
	o.traced = append(slices.Clip(o.traced[max(len(o.traced)+1-playlist.RememberedUploads, 0):]), *f) // Ended shares the array.
	if !arrived.Before(o.lastCame) {
		o.last, o.lastCame, o.heard = *f, arrived, latest(o.heard, arrived)
	}
}

func sameSource(a, b *playlist.UploadFile) bool { return sameSeries(a, b) && a.Host == b.Host }

func (o *outsider) isPause(silence time.Duration) bool {
	return silence >= playview.OffAir+length(&o.last)
}

func (o *outsider) wasHeardToPause(arrived, listening time.Time) bool {
	return o.isPause(arrived.Sub(latest(o.heard, listening)))
}

// wrapsTo reports whether a file begins the outsider's next lap, on time. Under reset timestamps nothing else tells it from a restart.
func (o *outsider) wrapsTo(f *playlist.UploadFile, arrived time.Time) bool {
	endedLap := o.wrapsAfter > 0 && o.last.Number == o.wrapsAfter
	return endedLap && f.Number <= 1 && resetsClock(&o.last, f) && arrived.Sub(o.lastCame) < length(f)+dueSlack
}

// wentOnUnheard reports whether the outsider can have sent without a pause up to a file, in a time when uploads were missed.
func (o *outsider) wentOnUnheard(f *playlist.UploadFile, arrived, listening time.Time) bool {
	noneMissed := listening.Before(o.lastCame) && listening.Before(arrived)
	if noneMissed || o.wasHeardToPause(arrived, listening) {
		return false
	}
	passed := arrived.Sub(o.lastCame)
	switch {
	case !resetsClock(&o.last, f):
		return f.Begin.Sub(o.from.End) >= -tolerance(&o.from) && !o.isPause(passed-f.Begin.Sub(o.last.End))
	case o.wrapsAfter > 0:
		return true
	case f.Number > o.last.Number && f.Stem == o.last.Stem:
		return !o.isPause(passed - time.Duration(min(f.Number-o.last.Number-1, 1<<20))*length(&o.last))
	}
	return f.Number > 1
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
