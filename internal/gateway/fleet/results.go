package fleet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A link may carry this much that the gateway did not ask for: all but wanted results. Each 16 KiB of unwanted output counts as a message.
	messagesPerSecond, messageBurst, messageBytes = 5000, 10_000, 16 << 10
	// maxPieces is more than the frames of the longest segment.
	maxPieces = 1000
	// Small pieces share a recycled buffer of leastPieceBytes.
	leastPieceBytes = 4 << 10
	// A shorter result has only a last chunk, which the segment's listing is about to copy.
	longResultBytes = 64 << 10
)

var errChatter = fmt.Errorf("the worker sent over %d messages a second", messagesPerSecond)

// allow counts a message, and any bytes of it that were not wanted.
func (l *link) allow(unwanted int) error {
	if !l.chatter.AllowN(time.Now(), 1+unwanted/messageBytes) {
		return errChatter
	}
	return nil
}

// receive handles one message. An error ends the link.
func (l *link) receive(ctx context.Context) error {
	frame, err := l.Next()
	switch {
	case err != nil:
		return err
	case frame.Kind == work.KindProgress:
		return l.receiveProgress(frame)
	case frame.Kind == work.KindResult:
		return l.receiveResult(frame)
	case frame.PayloadBytes > 0:
		return errors.New("only progress and results may have a payload")
	}
	switch frame.Kind {
	case work.KindHeartbeat:
		var load work.Load
		if err = frame.Decode(&load); err == nil {
			l.hear(load, func() {})
		}
	case work.KindDecline:
		var m work.Decline
		if err = frame.Decode(&m); err == nil && l.task(m.ID, true) != nil {
			l.answer(m.Load, func() { l.fleet.scheduler.Declined(l.worker, m.ID, m.Cause, m.Detail) })
		}
	case work.KindVerdict:
		var m work.Verdict
		if err = frame.Decode(&m); err == nil {
			err = l.takeVerdict(ctx, &m)
		}
	case work.KindBanNotice:
		err = l.receiveNotice(ctx, frame)
	default:
		err = fmt.Errorf("unexpected message of kind %d", frame.Kind)
	}
	return cmp.Or(err, l.allow(0))
}

// hear posts a message, behind the Load that it carries.
func (l *link) hear(load work.Load, message func()) {
	l.posted.Add(1)
	l.fleet.enqueue(event{link: l, came: l.Heard(), load: load, run: message})
}

// answer posts the end of a task, for which a segment may be waiting.
func (l *link) answer(load work.Load, e func()) {
	l.hear(load, e)
	signal(l.fleet.wake)
	l.countLosses(l.Heard())
}

func (l *link) receiveProgress(frame transport.Frame) error {
	var m work.Progress
	if err := frame.Decode(&m); err != nil {
		return err
	}
	total, unwanted, came := 0, 0, l.Heard()
	for _, piece := range m.Pieces {
		total += int(piece.Bytes)
	}
	if total != frame.PayloadBytes {
		return errors.New("the payload is not the sum of its pieces")
	}
	l.hear(m.Load, func() { l.fleet.scheduler.Progress(came, l.worker, m.Attempt, m.Ms) })
	var seg *Segment // An attempt's pieces are all of one segment.
	for _, piece := range m.Pieces {
		t := l.task(piece.Task, false)
		if t == nil {
			// Even a cancelled task is held until the worker has answered it.
			return errors.New("it sent output for a task that it does not hold")
		}
		overran := t.overran
		if err := l.readPiece(t, int(piece.Bytes)); err != nil {
			return err
		}
		if t.overran {
			unwanted += int(piece.Bytes)
		}
		t.copyEarly(int(piece.Bytes), m.Ms)
		seg = t.seg
		if t.overran != overran {
			l.answer(m.Load, func() { l.fleet.scheduler.Overran(l.worker, piece.Task) })
		}
	}
	l.timePayload(total, came)
	seg.sendEarly()
	for i := range m.Parts {
		if err := l.receivePart(l.task(m.Parts[i].Task, false), &m.Parts[i]); err != nil {
			return err
		}
	}
	if len(m.Parts) > 0 {
		signal(l.fleet.wake)
	}
	return l.allow(unwanted)
}

// readPiece adds the next bytes of the frame to a task's output. An output that passes its bound is dropped, and
// costs only its task, since the source may be at fault. No source explains one that passes the protocol's limit.
func (l *link) readPiece(t *task, size int) error {
	if t.bytes += size; t.bytes > proof.MaxOutputBytes {
		return fmt.Errorf("an output is over the limit of %d bytes", proof.MaxOutputBytes)
	}
	if t.overran = t.overran || t.bytes > t.seg.maxBytes(t.profile) || len(t.pieces) > maxPieces; t.overran {
		t.pieces = nil
		return l.SkipPayload(size)
	}
	return l.ReadPayload(t.extend(size))
}

// extend lengthens the output, and returns the bytes to fill in.
func (t *task) extend(size int) []byte {
	if n := len(t.pieces); n == 0 || cap(t.pieces[n-1])-len(t.pieces[n-1]) < size {
		t.pieces = append(t.pieces, segment.NewBuffer(max(size, leastPieceBytes)))
	}
	last := &t.pieces[len(t.pieces)-1]
	*last = (*last)[:len(*last)+size]
	return t.last(size)
}

// last returns the bytes of the last call of extend.
func (t *task) last(size int) []byte {
	piece := t.pieces[len(t.pieces)-1]
	return piece[len(piece)-size:]
}

func (l *link) receiveResult(frame transport.Frame) error {
	var m work.Result
	if err := frame.Decode(&m); err != nil {
		return err
	}
	t := l.task(m.ID, true)
	if t == nil {
		return l.allow(frame.PayloadBytes)
	}
	if !l.binds(&m.Receipt, t) {
		return errors.New("the receipt is not for this job and ticket")
	}
	// From here the receipt is evidence, even if the bytes are too many to read or are not the ones that it names.
	out := &scheduler.Output{Receipt: m.Receipt, Missing: true, Offset: l.Consumed()}
	came := l.Heard()
	err := l.readPiece(t, frame.PayloadBytes)
	l.timePayload(frame.PayloadBytes, came)
	if err != nil && t.bytes <= proof.MaxOutputBytes {
		return err
	}
	if err == nil && frame.PayloadBytes >= longResultBytes {
		t.copyEarly(frame.PayloadBytes, 0)
		t.seg.sendEarly()
	}
	partsErr := l.receiveLastParts(t, &m)
	if data := t.join(); err == nil && !t.overran && proof.Sum(data) == m.Receipt.Output {
		var flaw error
		out.Shape, flaw = t.seg.source().Expect.Check(t.profile, data)
		out.Data, out.Missing, out.Malformed = data, false, flaw != nil
	}
	l.lastRead.Store(uint64(m.ID))
	l.answer(m.Load, func() { l.fleet.scheduler.Delivered(l.worker, m.ID, out) })
	return cmp.Or(err, partsErr)
}

// join gives up the pieces. Unlike slices.Concat, bytes.Join does not clear its memory first.
func (t *task) join() []byte {
	whole := bytes.Join(t.pieces, nil)
	for _, piece := range t.pieces {
		segment.FreeBuffer(piece)
	}
	t.pieces = nil
	return whole
}

// binds reports whether the worker signed the receipt for this very task.
func (l *link) binds(receipt *proof.Receipt, t *task) bool {
	return t.ended && receipt.Job == work.JobOf(t.seg.header, t.seg.source().Digest, t.profile, l.engine) &&
		receipt.Ticket == t.paid && receipt.Worker == l.key && l.key.Signs(l.fleet.config.Network, receipt)
}

// run starts the writer, and reads until the link fails.
func (l *link) run(ctx context.Context) (err error) {
	defer crash.OnPanic() // net/http would recover.
	go l.write()
	for err == nil {
		err = l.receive(ctx)
	}
	return err
}
