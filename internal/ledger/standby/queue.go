package standby

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

const (
	// maxQueueBytes is over twice what a full cell queues in the longest outage.
	maxQueueBytes = 768 << 20
	// batchBytes is about 5,000 stubs, which hold up the money group for a few milliseconds.
	batchBytes = 256 << 10
)

// A queue holds the entries that the money group has not acknowledged. They are kept encoded, since there can be millions of stubs.
type queue struct {
	// last is the number of the newest entry that there has been. The numbers of the entries are consecutive, and end with it.
	last    uint64
	entries [][]byte
	bytes   int
}

func restoreQueue(last uint64, entries [][]byte) queue {
	q := queue{last: last, entries: entries}
	for _, entry := range entries {
		q.bytes += len(entry)
	}
	return q
}

func (q *queue) full() bool { return q.bytes >= maxQueueBytes }

// add numbers an entry.
func (q *queue) add(entry *pb.StandbyEntry) uint64 {
	q.last++
	entry.Number = q.last
	data := encode(entry)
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
	q.last = max(q.last, handedOver)
}

// oldest returns one batch of entries, and whether there are more.
func (q *queue) oldest() (batch []*pb.StandbyEntry, more bool) {
	size := 0
	for _, data := range q.entries {
		if size += len(data); size > batchBytes && len(batch) > 0 {
			return batch, true
		}
		entry := &pb.StandbyEntry{}
		if err := proto.Unmarshal(data, entry); err != nil {
			panic(err) // This package encoded it, and snapshots have checksums.
		}
		batch = append(batch, entry)
	}
	return batch, false
}
