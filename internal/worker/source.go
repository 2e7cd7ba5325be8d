package worker

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A source that keeps coming has this many timeouts in all.
const sourceTimeouts = 8

// A source is an attempt's input so far. It belongs to the link's reader.
type source struct {
	prefix segment.Prefix
	hash   proof.Hasher
	// outline is only for an attempt that is made in parts.
	outline *engine.Outline
}

func (l *link) chunk(frame transport.Frame) error {
	var chunk work.Chunk
	if err := frame.Decode(&chunk); err != nil {
		return err
	}
	a, err := l.receive(chunk.Attempt, frame)
	if a == nil {
		return err
	}
	if chunk.Frames < a.prefix.Frames || chunk.Ms < a.prefix.Ms {
		a.reject(errors.New("a chunk takes back frames that were kept"))
		return nil
	}
	a.prefix.Frames, a.prefix.Ms = chunk.Frames, chunk.Ms
	if err := a.markParts(int(chunk.Parts)); err != nil {
		a.reject(err)
		return nil
	}
	if a.transcoder != nil {
		a.transcoder.Write(a.prefix)
	}
	a.hash.Follow(a.prefix.Data)
	return nil
}

func (l *link) trailer(frame transport.Frame) error {
	trailer := new(work.Trailer)
	if err := frame.Decode(trailer); err != nil {
		return err
	}
	a, err := l.receive(trailer.Attempt, frame)
	if a == nil {
		return err
	}
	whole, err := a.expect(&trailer.Source)
	if err == nil {
		err = a.endParts(int(trailer.Parts), whole)
	}
	if err != nil {
		a.reject(err)
		return nil
	}
	a.settlePay(trailer, whole)
	a.close(&trailer.Source, whole)
	return nil
}

// receive adds a frame's payload to its attempt's source. It returns nil if the attempt has no use for it.
func (l *link) receive(id work.TaskID, frame transport.Frame) (*attempt, error) {
	a := l.makeRoom(id, frame.PayloadBytes)
	if a == nil {
		return nil, nil
	}
	data, had := a.prefix.Data, len(a.prefix.Data)
	size := had + frame.PayloadBytes
	if size > cap(data) {
		// The engine may still be reading the old bytes, so they are copied and not moved.
		room := size
		if frame.Kind == work.KindChunk {
			room = min(2*size, proof.MaxSourceBytes)
		}
		data = slices.Grow(data, room-had)
	}
	err := l.conn.ReadPayload(data[had:size])
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	if l.receiving, a.fedAt = false, time.Now(); err != nil || a.unanswered == 0 {
		return nil, err
	}
	a.prefix.Data = data[:size]
	return a, nil
}

// makeRoom returns the attempt, if it is waiting for its source and may hold that many more bytes.
func (l *link) makeRoom(id work.TaskID, bytes int) *attempt {
	w := l.w
	w.mu.Lock()
	defer w.mu.Unlock()
	l.setSilent(false)
	a := l.arriving[id]
	switch {
	case a == nil:
	case a.heldBytes+bytes > proof.MaxSourceBytes:
		a.abandon(work.BadSource, fmt.Sprintf("the source is over the limit of %d bytes", proof.MaxSourceBytes))
	case w.heldBytes+bytes > w.meter.cores*bytesPerCore:
		a.abandon(work.Full, "the worker has no memory left for sources")
	default:
		a.heldBytes, w.heldBytes, l.receiving = a.heldBytes+bytes, w.heldBytes+bytes, true
		return a
	}
	return nil
}

// expect holds a statement against the header, the chunks and the bytes.
func (a *attempt) expect(statement *proof.Source) (*validate.Expectation, error) {
	switch {
	case !statement.Follows(a.header):
		return nil, errors.New("its statement does not follow its header")
	case statement.Frames < a.prefix.Frames:
		return nil, fmt.Errorf("its statement keeps %d frames, and its chunks had kept %d", statement.Frames, a.prefix.Frames)
	case a.hash.Sum(a.prefix.Data) != statement.Hash:
		return nil, errors.New("its bytes are not the ones that its statement names")
	}
	return engine.Expect(a.link.w.network.Engine, statement, a.prefix.Data)
}

// close lets the tasks that are left finish and sign.
func (a *attempt) close(statement *proof.Source, whole *validate.Expectation) {
	w := a.link.w
	digest := proof.Digest(w.network.Key, statement)
	w.mu.Lock()
	a.stopReceiving()
	a.statement, a.digest = statement, digest
	a.noteEnding()
	for _, t := range a.tasks {
		if t.settling = t.isDispute() && !t.answered; t.settling {
			w.settling += t.cost
			w.background.Go(func() { t.settle(whole) })
		}
	}
	w.mu.Unlock()
	if a.transcoder != nil {
		// After a pause, a cancel or the link's end may be waiting behind the trailer. The result could then never be listed.
		a.link.conn.AfterReading(func() { a.transcoder.Close(whole) })
	}
}

// checkSource frees the credit of an attempt whose source has stopped coming. While any payload is
// arriving on the link, the source may be waiting behind it.
func (a *attempt) checkSource() {
	l, timeout := a.link, a.link.w.cfg.patience.source
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	if l.arriving[a.id] != a {
		return
	}
	left := timeout - time.Since(a.fedAt)
	if l.receiving {
		left = timeout - time.Since(l.conn.Heard())
	}
	if left = min(left, sourceTimeouts*timeout-time.Since(a.beganAt)); left > 0 {
		a.timeout.Reset(left)
		return
	}
	// The fault is neither the source's nor the worker's, and Full blames neither.
	a.abandon(work.Full, "the source stopped coming")
}
