package upload

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// This file puts uploads in order. ffmpeg opens a connection for each and waits for no answer, so they may overtake each other.
// Its times are on the clock of ingest.Server.Awake, so that a pause of this process is not taken for a sender's.

const (
	// overtaking is how long an upload waits, at least, for one before it that has not shown up at all.
	overtaking = 300 * time.Millisecond
	// While a gateway works through a backlog, a new upload waits for the one before until it is backlogWait old.
	backlogWait = 2 * time.Second
	// One that has shown up is passed when no byte of it has come for stalledAfter.
	stalledAfter = 1200 * time.Millisecond
	// One that is still arriving is passed after tooSlow, if it is the only one. The upload behind it would soon be a gap.
	tooSlow = 4500 * time.Millisecond
)

// A queue has a channel's files that are neither cut nor refused yet.
type queue struct {
	mu      sync.Mutex
	files   []*file
	changed chan struct{}
}

func (q *queue) change(do func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	do()
	if q.changed != nil {
		close(q.changed)
		q.changed = nil
	}
}

func (q *queue) join(f *file, now time.Time) {
	q.change(func() { f.joined, q.files = now, append(q.files, f) })
}

// markRead says that all of a file has come. Others may then read its description.
func (q *queue) markRead(f *file, now time.Time) { q.change(func() { f.readAt = now }) }

func (q *queue) leave(f *file) {
	q.change(func() { q.files = slices.DeleteFunc(q.files, func(other *file) bool { return other == f }) })
}

// changes returns a channel that is closed at the next change.
func (q *queue) changes() <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.changed == nil {
		q.changed = make(chan struct{})
	}
	return q.changed
}

// others returns the files beside one that is whole: those that are whole too, and those that are arriving and worth waiting for.
func (q *queue) others(f *file, now time.Time) (whole, arriving []*file) {
	// A file that a pause has left little time cannot wait so long.
	stalled := min(stalledAfter, max(placeAt-f.channel.server.Unread(f.arrival.since), overtaking/2))
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, other := range q.files {
		since := other.awaitedSince.Load()
		switch {
		case other == f, other.closing:
		case !other.readAt.IsZero():
			whole = append(whole, other)
		case since != nil && now.Sub(*since) >= stalled:
		case other.joined.Sub(f.readAt) <= overtaking: // A second sender that streams its files always has a newer one arriving.
			arriving = append(arriving, other)
		}
	}
	return whole, arriving
}

// mustYield reports whether another file in the queue goes before one with this verdict. It needs the channel's lock.
func (c *channel) mustYield(f *file, v verdict) bool {
	now := c.server.Awake()
	whole, arriving := c.queue.others(f, now)
	arriving = slices.DeleteFunc(arriving, func(other *file) bool { return !c.arrivesBefore(other, f, v) })
	if len(arriving) > 1 || len(arriving) == 1 && now.Sub(f.readAt) < tooSlow {
		return true
	}
	if v == next {
		return slices.ContainsFunc(whole, c.head.isResumedBy) // The rest of the cursor's own file has just come.
	}
	return slices.ContainsFunc(whole, func(other *file) bool {
		theirs, _ := c.judge(other)
		return c.history.goesBefore(other, theirs, f, v)
	})
}

// arrivesBefore reports whether a file of which only the name is known may belong before one that is whole.
func (c *channel) arrivesBefore(other, f *file, v verdict) bool {
	named, cursor := &other.named, c.history.cursor()
	switch {
	case v == next:
		return c.head != nil && c.head.file == other
	case v == later && other.head == nil && c.history.isMadeAfter(other, f):
		return false
	case sameSeries(named, &f.named) && named.Number < f.named.Number:
		return true
	case v != later && v != stranger, cursor == nil:
		return false
	}
	return c.head != nil && c.head.file == other || sameSeries(named, &cursor.File) && named.Number == cursor.File.Number+1
}

// isMadeAfter reports whether a file began only when a whole one, which came at its capture pace, was mostly sent.
// If timestamps are reset and numbers wrap, nothing else orders the two.
func (h *history) isMadeAfter(arriving, whole *file) bool {
	cursor, half := h.cursor(), length(&whole.described)/2
	if cursor == nil || !resetsClock(&cursor.File, &whole.described) || !signsOf(&whole.named, &arriving.named).has(sameAddress) {
		return false
	}
	return arriving.unsized && whole.unsized && whole.readAt.Sub(whole.joined) >= half && arriving.joined.Sub(whole.joined) >= half
}

// goesBefore orders two whole files, of which the second is not next.
func (h *history) goesBefore(other *file, theirs verdict, f *file, ours verdict) bool {
	a, b := &other.described, &f.described
	lower := sameSeries(a, b) && a.Number < b.Number
	switch {
	case theirs == next:
		return true
	case theirs == repeat, theirs == skipped, theirs == ousted:
		return false
	case theirs == later && ours == later:
		return h.isNearer(other, f)
	case theirs == later && ours == stranger:
		return true
	case theirs == stranger && (ours == later || ours == start):
		return false
	}
	return lower // It may be a restarted encoder's first, and then this file is that encoder's too.
}

// isNearer reports whether the first of two later files has fewer between it and the cursor.
func (h *history) isNearer(other, f *file) bool {
	a, b := &other.described, &f.described
	if !resetsClock(a, b) {
		return b.Begin.Sub(a.Begin) > 0
	}
	laps := func(f *file) int {
		steps, _ := h.placeInLaps(&f.described, f.arrival.at)
		return max(steps-1, 0) / max(int(h.lap()), 1)
	}
	from := h.cursor().File.Number + 1 // A number that has wrapped overflows, and so goes last.
	return sameSeries(a, b) && cmp.Or(cmp.Compare(laps(other), laps(f)), cmp.Compare(a.Number-from, b.Number-from)) < 0
}
