package standby

import (
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

const (
	// maxQueueBytes is four times what a full cell queues in the longest outage.
	maxQueueBytes = 256 << 20
	// batchBytes is about 6,000 stubs, which hold up the money group for a few milliseconds.
	batchBytes = 48 << 10
)

// A queue holds the entries that the money group has not acknowledged.
type queue struct {
	// last is the number of the newest entry that there has been. The numbers of the entries are consecutive, and end with it.
	last uint64
	// entries are packed with ids. bytes is their size.
	entries [][]byte
	bytes   int
	ids     idTable
}

func restoreQueue(last uint64, entries, ids [][]byte) queue {
	q := queue{last: last, entries: entries}
	for _, entry := range entries {
		q.bytes += len(entry)
	}
	for _, id := range ids {
		q.ids.indexOf(id)
	}
	return q
}

func (q *queue) full() bool { return q.bytes+q.ids.bytes >= maxQueueBytes }

// add numbers an entry.
func (q *queue) add(entry *pb.StandbyEntry) uint64 {
	q.last++
	entry.Number = q.last
	data := q.ids.pack(entry)
	q.entries, q.bytes = append(q.entries, data), q.bytes+len(data)
	return q.last
}

// startsBy reports whether the oldest entry has this number or an earlier one.
func (q *queue) startsBy(number uint64) bool {
	return len(q.entries) > 0 && q.last-uint64(len(q.entries)) < number
}

// drop forgets the entries up to a number. That is past the last one if the cell has been restored or emptied.
func (q *queue) drop(handedOver uint64) {
	for q.startsBy(handedOver) {
		q.bytes -= len(q.entries[0])
		q.entries[0], q.entries = nil, q.entries[1:]
	}
	if len(q.entries) == 0 {
		q.ids = idTable{}
	}
	q.last = max(q.last, handedOver)
}

// oldest returns one batch of entries, and whether there are more.
func (q *queue) oldest() (batch []*pb.StandbyEntry, more bool) {
	size := 0
	for _, data := range q.entries {
		if size += len(data); size > batchBytes && len(batch) > 0 {
			return batch, true
		}
		batch = append(batch, q.ids.unpack(data))
	}
	return batch, false
}
