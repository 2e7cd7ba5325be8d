package segmentstore

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	buffers "github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/transport"
)

// This file keeps the early bytes that other gateways send. They are on no shelf, so no fetch finds them, but they count as held.

// earlyBytesLast bounds the wait for a sender that has frozen. One that lives has decided its segment by then.
const earlyBytesLast = deadlines.Answer

// unfinished has the early copies that have come on one connection.
type unfinished struct {
	cache *cache

	mu     sync.Mutex
	copies map[uint64]*unfinishedCopy
}

type unfinishedCopy struct {
	// streams has the pieces of each, in recycled buffers.
	streams [maxStreams][][]byte
	bytes   int64
	heardAt time.Time
}

// remove returns a copy, which is empty if it is not known. The caller must keep or free it.
func (u *unfinished) remove(id uint64) *unfinishedCopy {
	u.mu.Lock()
	defer u.mu.Unlock()
	c := u.copies[id]
	if delete(u.copies, id); c == nil {
		c = new(unfinishedCopy)
	}
	return c
}

func (u *unfinished) keep(id uint64, c *unfinishedCopy) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.copies == nil {
		u.copies = map[uint64]*unfinishedCopy{}
	}
	u.copies[id], c.heardAt = c, time.Now()
}

// free may be called again, and with nil.
func (u *unfinished) free(c *unfinishedCopy) {
	if c == nil {
		return
	}
	u.cache.charge(-c.bytes)
	for _, pieces := range c.streams {
		for _, piece := range pieces {
			buffers.FreeBuffer(piece)
		}
	}
	*c = unfinishedCopy{}
}

// freeOlder frees the copies that have not grown for that long.
func (u *unfinished) freeOlder(age time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for id, c := range u.copies {
		if time.Since(c.heardAt) >= age {
			u.free(c)
			delete(u.copies, id)
		}
	}
}

// expireEarlyBytes frees those of senders that are still connected, but have stopped.
func (s *Store) expireEarlyBytes() {
	for _, early := range s.served.Range {
		early.(*unfinished).freeOlder(earlyBytesLast)
	}
}

// takeEarly adds a message to its copy. One that finds no room costs the whole copy.
func (s *Store) takeEarly(conn *transport.Conn, frame transport.Frame, early *unfinished) (taken bool, err error) {
	var m earlyBytes
	if err := frame.Decode(&m); err != nil {
		return false, err
	}
	total := 0
	for _, size := range m.sizes {
		total += int(size)
	}
	if total != frame.PayloadBytes {
		return false, fmt.Errorf("%d early bytes came with a payload of %d", total, frame.PayloadBytes)
	}
	c := early.remove(m.id)
	first := c.bytes == 0
	c.bytes += int64(total)
	if s.cache.charge(int64(total)); s.offered().spare() <= 0 {
		early.free(c)
		return false, nil
	}
	if first { // The rest are too short to show a link's speed.
		end := s.cfg.Receiving(total)
		defer func() { end(taken) }()
	}
	in := beginArrival(conn)
	defer in.end()
	for i, size := range m.sizes {
		piece := buffers.NewBuffer(int(size))[:size]
		if err := in.read(piece); err != nil {
			early.free(c)
			return false, err
		}
		c.streams[i] = append(c.streams[i], piece)
	}
	early.keep(m.id, c)
	return true, nil
}

// complete puts the streams in front of a segment's blobs. It reports false if one is not as long as its sender says, as when some of it was refused.
func (c *unfinishedCopy) complete(seg *segment, starts []earlyStart) bool {
	for _, start := range starts {
		if int(start.blob) >= len(seg.blobs) {
			return false
		}
		b := &seg.blobs[start.blob]
		dataBytes := int(start.bytes) + len(b.Data)
		whole := bytes.Join(append(c.streams[start.stream], b.Data, b.Suffix), nil)
		if len(whole) != dataBytes+len(b.Suffix) {
			return false
		}
		b.Data, b.Suffix = whole[:dataBytes], whole[dataBytes:]
	}
	return true
}
