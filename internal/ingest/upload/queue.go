package upload

import (
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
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

// liveBehind is ingest.UploadArrival's LiveBehind, for the file that is being cut.
func (q *queue) liveBehind(f *file, now time.Time) (worst ingest.LiveFile, found bool) {
	later, _ := q.others(f, now)
	later = slices.DeleteFunc(later, func(other *file) bool { return !sameSeries(&f.described, &other.described) || !isAfter(other, f) })
	slices.SortStableFunc(later, func(a, b *file) int { return trueFirst(isAfter(b, a), isAfter(a, b)) })
	before, behind := f, time.Duration(0)
	for _, next := range later {
		if !isAfter(next, before) { // It is another try of that one.
			continue
		}
		behind += length(&next.described)
		waited := time.Since(next.arrival.at)
		if ingest.CameInRealTime(before.arrival.at, next.arrival.at, length(&next.described)) && waited+behind > worst.Waited+worst.Behind {
			worst, found = ingest.LiveFile{Waited: waited, Behind: behind}, true
		}
		before = next
	}
	return worst, found
}

// isAfter orders two whole files of one sender.
func isAfter(f, other *file) bool {
	if resetsClock(&other.described, &f.described) {
		return f.described.Number > other.described.Number
	}
	return f.described.Begin.Sub(other.described.Begin) > 0
}

// mustYield reports whether another file in the queue goes before one with this verdict. It needs the channel's lock.
func (c *channel) mustYield(f *file, v verdict) bool {
	now := c.server.Awake()
	whole, arriving := c.queue.others(f, now)
	arriving = slices.DeleteFunc(arriving, func(other *file) bool { return !c.arrivesBefore(other, f, v) })
	if len(arriving) > 1 || len(arriving) == 1 && now.Sub(f.readAt) < tooSlow {
		return true
	}
	if (v == next || v == unordered) && slices.ContainsFunc(whole, c.head.isResumedBy) {
		return true // The rest of the cursor's own file has just come.
	}
	return v != next && slices.ContainsFunc(whole, func(other *file) bool {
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
	case v == unordered, other.unsized && f.unsized && cursor != nil && resetsClock(&cursor.File, &f.described):
		return sameSeries(named, &f.named) && other.joined.Before(f.joined.Add(overtaking)) && other.joined.Before(f.readAt) // Streamed files begin in their order.
	case sameSeries(named, &f.named) && named.Number < f.named.Number:
		return true
	case v != later && v != stranger, cursor == nil:
		return false
	}
	return c.head != nil && c.head.file == other || sameSeries(named, &cursor.File) && named.Number == cursor.File.Number+1
}

// goesBefore orders two whole files, of which the second is not next. No two go before each other.
func (h *history) goesBefore(other *file, theirs verdict, f *file, ours verdict) bool {
	a, b := &other.described, &f.described
	lower, earlierBy := sameSeries(a, b) && a.Number < b.Number, f.arrival.at.Sub(other.arrival.at)
	switch {
	case theirs == next:
		return true
	case theirs == repeat, theirs == skipped:
		return false
	case theirs == ousted: // This file may go on from that one.
		return (ours == start || ours == stranger) && earlierBy > overtaking
	case theirs == unordered && ours == later: // Before the first wrap, files are missing before it. After that, it may be a retry.
		return h.run().hasWrapped()
	case theirs == later && ours == unordered:
		return !h.run().hasWrapped()
	case theirs == unordered:
		return (ours == unordered || ours == stranger) && earlierBy > 0
	case theirs == later && ours == later && !resetsClock(a, b):
		return b.Begin.Sub(a.Begin) > 0
	case theirs == later && ours == stranger:
		return true
	case theirs == stranger && (ours.joins() || ours == start), ours == ousted && -earlierBy > overtaking:
		return false
	}
	return lower // It may be a restarted encoder's first, and then this file is that encoder's too.
}
