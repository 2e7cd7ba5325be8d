package segmentstore

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	buffers "github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// This file sends a segment's bytes to its second holder while they are still being made, so that its listing waits only for the last few.
// earlyserver.go receives them. See journal/decisions/gateways/early-copy.md.

const (
	// leastEarlyBytes is the least that is worth a message of its own.
	leastEarlyBytes = 32 << 10
	// An output that comes all at once, as an upload's or a rerun's does, is passed on in messages of bulkEarlyBytes.
	// The first must be long enough to show the link's speed.
	bulkEarlyBytes = 192 << 10
)

// An EarlyCopy has the beginnings of one segment's blobs. Nobody has vouched for them, so the peer only sets them aside.
// HoldRest uses those that its blobs begin with, byte for byte, and sends all else. Any goroutine may call it, and no call waits.
type EarlyCopy struct {
	store     *Store
	channel   string
	position  proof.Position
	nominalMs uint32

	mu      sync.Mutex
	streams []*earlyStream
	// to is nil until the first bytes are sent.
	to *earlyTaker
	// replaced says that an earlier taker's link may still have to write the pieces.
	replaced, closed bool
}

// An earlyStream is the beginning of one blob.
type earlyStream struct {
	name   string
	pieces [][]byte
	// The stream has come as far as reached, and the taker has been sent it as far as sent.
	reached, sent streamMark
}

type streamMark struct {
	pieces, bytes int
	// ms is how much of the segment's duration that covers.
	ms uint32
}

// An earlyTaker is the peer that has been sent early bytes, which it knows by id.
type earlyTaker struct {
	*link
	id      uint64
	refused atomic.Bool
}

func (t *earlyTaker) drop() { t.send(request{kind: kindDropEarly, head: &earlyBytes{id: t.id}}, nil) }

// TooSmallToCopyEarly reports whether a segment like this one would gain nothing from an EarlyCopy.
func TooSmallToCopyEarly(blobs []Blob) bool {
	return (&segment{blobs: blobs}).cost() < 2*leastEarlyBytes
}

// BeginCopy returns an empty copy of a segment that should last so long. Call its Close.
func (s *Store) BeginCopy(channel string, position proof.Position, nominalMs uint32) *EarlyCopy {
	return &EarlyCopy{store: s, channel: channel, position: position, nominalMs: nominalMs}
}

// Add takes bytes of a blob from an offset on, which end at ms. It keeps a copy of those that are new, whoever made them:
// so a check's bytes are not sent twice, and a worker that replaces another goes on where that stopped.
func (e *EarlyCopy) Add(name string, offset int, data []byte, ms uint32) {
	e.mu.Lock()
	defer e.mu.Unlock()
	stream := e.stream(name)
	if stream == nil || offset > stream.reached.bytes || offset+len(data) <= stream.reached.bytes {
		return
	}
	fresh := data[stream.reached.bytes-offset:]
	stream.pieces = append(stream.pieces, append(buffers.NewBuffer(len(fresh)), fresh...))
	stream.reached = streamMark{len(stream.pieces), offset + len(data), max(ms, stream.reached.ms)}
}

// stream returns nil if no more is taken.
func (e *EarlyCopy) stream(name string) *earlyStream {
	i := slices.IndexFunc(e.streams, func(s *earlyStream) bool { return s.name == name })
	switch {
	case i >= 0:
		return e.streams[i]
	case e.closed || len(e.streams) == maxStreams:
		return nil
	}
	e.streams = append(e.streams, &earlyStream{name: name})
	return e.streams[len(e.streams)-1]
}

// SendDue sends what has been added, once that lasts as long as what is still to come: half of the segment, then a quarter, and so on.
// So a link that can carry the stream has finished each message when the next is due, and there are few.
// ended says that the source has, so that the listing waits for whatever is still to come.
func (e *EarlyCopy) SendDue(ended bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	unsent := e.unsentBytes()
	due := unsent >= leastEarlyBytes && slices.ContainsFunc(e.streams, e.isDue) || ended && unsent >= bulkEarlyBytes
	if !due || !e.chooseTaker() {
		return
	}
	head, first := &earlyBytes{id: e.to.id, sizes: make([]uint32, len(e.streams))}, true
	var payload [][]byte
	for i, s := range e.streams {
		head.sizes[i], payload = uint32(s.reached.bytes-s.sent.bytes), append(payload, s.pieces[s.sent.pieces:]...)
		first, s.sent = first && s.sent.bytes == 0, s.reached
	}
	e.store.sendEarly(e.to, request{kind: kindEarly, head: head, payload: payload}, first)
}

func (e *EarlyCopy) isDue(s *earlyStream) bool {
	const frameMs = 40 // A chunk ends with a frame, and so not exactly halfway.
	unsentMs, leftMs := int64(s.reached.ms)-int64(s.sent.ms), int64(e.nominalMs)-int64(s.reached.ms)
	return s.reached.bytes > s.sent.bytes && unsentMs+frameMs >= leftMs
}

func (e *EarlyCopy) unsentBytes() (total int) {
	for _, s := range e.streams {
		total += s.reached.bytes - s.sent.bytes
	}
	return total
}

// chooseTaker reports whether there is one to send to just now. It replaces one that has failed, as HoldRest would have to.
func (e *EarlyCopy) chooseTaker() bool {
	old := e.to
	isOpen := old != nil && !old.closed.Load()
	if isOpen && (old.refused.Load() || old.answering()) {
		return !old.refused.Load() && old.prompt()
	}
	soFar := &segment{channel: e.channel, position: e.position, blobs: e.beginnings()}
	_, hasParts := e.store.cache.copiesOfParts(soFar)
	takers := e.store.takers(soFar, hasParts)
	if len(takers) == 0 || takers[0].conn.Version() < version.V9 || !takers[0].prompt() || isOpen && !old.suspect() {
		return false
	}
	e.replaced = e.to != nil
	e.dropSent()
	e.to = &earlyTaker{link: takers[0], id: e.store.serial.Add(1)}
	return true
}

// beginnings stand for the segment's blobs, in the choice of a taker with room.
func (e *EarlyCopy) beginnings() (blobs []Blob) {
	for _, s := range e.streams {
		for _, piece := range s.pieces {
			blobs = append(blobs, Blob{Data: piece})
		}
	}
	return blobs
}

// sendEarly times only a copy's first message, since the rest are too short to show a link's speed.
func (s *Store) sendEarly(to *earlyTaker, r request, first bool) {
	earlyBytesSent.Add(float64(r.bytes()))
	end := func(bool) {}
	if first {
		end = s.cfg.Sending(r.bytes())
	}
	r.answered = func(ok bool) {
		if end(ok); !ok {
			to.refused.Store(true)
		}
	}
	if !to.send(r, nil) {
		r.answered(false)
	}
}

// dropSent tells the taker to forget what it has been sent.
func (e *EarlyCopy) dropSent() {
	if e.to == nil {
		return
	}
	e.to.drop()
	e.to = nil
	for _, s := range e.streams {
		earlyBytesWasted.Add(float64(s.sent.bytes))
		s.sent = streamMark{}
	}
}

// Close drops what HoldRest has not used, here and at the peer. It may be called again, and on nil.
func (e *EarlyCopy) Close() {
	if e == nil {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.dropSent()
	e.streams, e.closed = nil, true
}

// A headStart is what a taker has of a whole segment's blobs. It serves one request.
type headStart struct {
	to     *earlyTaker
	starts []earlyStart
	// streams are only kept to be recycled.
	streams []*earlyStream
}

// finish ends the sending of early bytes, and returns those that seg's blobs begin with. It returns nil if there are none.
func (e *EarlyCopy) finish(seg *segment) *headStart {
	if e == nil {
		return nil
	}
	defer e.Close()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.to == nil || e.to.refused.Load() {
		return nil
	}
	h, claimed := &headStart{to: e.to}, make([]bool, len(seg.blobs))
	if !e.replaced {
		h.streams = e.streams
	}
streams:
	for i, s := range e.streams {
		for k, b := range seg.blobs {
			if !claimed[k] && s.begins(b.Data) {
				h.starts, claimed[k] = append(h.starts, earlyStart{blob: uint16(k), stream: uint8(i), bytes: uint32(s.sent.bytes)}), true
				continue streams
			}
		}
		earlyBytesWasted.Add(float64(s.sent.bytes))
	}
	e.to, e.streams, e.closed = nil, nil, true
	return h
}

// begins reports whether something has been sent, and data begins with all of that.
func (s *earlyStream) begins(data []byte) (ok bool) {
	for _, piece := range s.pieces[:s.sent.pieces] {
		if data, ok = bytes.CutPrefix(data, piece); !ok {
			break
		}
	}
	return ok
}

// recycle takes the answer to the request that used it. After a yes, the link has written all that came before.
func (h *headStart) recycle(taken bool) {
	if !taken {
		return
	}
	for _, s := range h.streams {
		for _, piece := range s.pieces {
			buffers.FreeBuffer(piece)
		}
	}
}

// These may be called on nil.

func (h *headStart) unused() bool { return h != nil && h.to != nil }

func (h *headStart) isAt(l *link) bool { return h.unused() && h.to.link == l }

func (h *headStart) usedAt(l *link) {
	if h.isAt(l) {
		h.to = nil
	}
}

// dropUnused tells the taker to forget it.
func (h *headStart) dropUnused() {
	if !h.unused() {
		return
	}
	h.to.drop()
	for _, start := range h.starts {
		earlyBytesWasted.Add(float64(start.bytes))
	}
}
