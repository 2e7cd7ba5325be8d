package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// A partial is what has come of a task's output.
type partial struct {
	parts [][]byte
	bytes int
}

// receive handles one message. An error ends the link.
func (g *gateway) receive(ctx context.Context, link *workerLink) error {
	defer crash.OnPanic() // The link's clean-up needs the lock, which a panic may leave held.
	frame, err := link.Next()
	switch {
	case err != nil:
		return err
	case frame.Kind == work.KindProgress:
		return g.receiveProgress(link, frame)
	case frame.Kind == work.KindResult:
		return g.receiveResult(link, frame)
	case frame.PayloadBytes > 0:
		return errors.New("only progress and results may have a payload")
	}
	switch frame.Kind {
	case work.KindHeartbeat:
		var load work.Load
		if err = frame.Decode(&load); err == nil {
			g.hear(link, load, func(time.Time) {})
		}
	case work.KindDecline:
		var m work.Decline
		if err = frame.Decode(&m); err == nil {
			delete(link.outputs, m.ID)
			g.hear(link, m.Load, func(now time.Time) {
				noteDecline(link.worker, &m)
				g.scheduler.Declined(now, link.worker, m.ID, m.Cause)
			})
		}
	case work.KindVerdict:
		var m work.Verdict
		if err = frame.Decode(&m); err == nil {
			err = g.takeVerdict(ctx, link, &m)
		}
	default:
		err = fmt.Errorf("unexpected message of kind %d", frame.Kind)
	}
	return cmp.Or(err, link.allow(0))
}

// hear gives the scheduler a worker's message.
func (g *gateway) hear(link *workerLink, load work.Load, message func(now time.Time)) {
	g.schedule(func(now time.Time) {
		g.scheduler.Heard(now, link.worker, load)
		message(now)
	})
}

func (g *gateway) receiveProgress(link *workerLink, frame transport.Frame) error {
	var m work.Progress
	if err := frame.Decode(&m); err != nil {
		return err
	}
	total := 0
	for _, part := range m.Parts {
		total += int(part.Bytes)
	}
	if total != frame.PayloadBytes {
		return errors.New("the payload is not the sum of its parts")
	}
	var limits [proof.MaxRenditions]int
	held, banned := true, false
	g.hear(link, m.Load, func(now time.Time) {
		g.scheduler.Progress(now, link.worker, m.Attempt, m.Ms)
		banned = link.worker.Banned
		for i, part := range m.Parts {
			if task, ok := link.worker.Assignment(part.Task); ok {
				limits[i] = task.Segment.Owner.(*transcoding).maxBytes(task.Profile)
			} else {
				held = false
			}
		}
	})
	if banned {
		return link.allow(frame.PayloadBytes)
	}
	if !held {
		// Even a cancelled task is held until the worker has answered it.
		return errors.New("it sent output for a task that it does not hold")
	}
	for i, part := range m.Parts {
		if err := link.readPart(part.Task, int(part.Bytes), limits[i]); err != nil {
			return err
		}
	}
	return link.allow(0)
}

// errOversized ends a link, though a receipt that came with the bytes is still evidence.
var errOversized = errors.New("an output is over its limit")

// readPart adds the next bytes of the frame to a task's output.
func (l *workerLink) readPart(id work.TaskID, size, limit int) error {
	out := l.outputs[id]
	if out.bytes += size; out.bytes > limit || len(out.parts) > maxParts {
		return fmt.Errorf("%w of %d bytes in %d parts", errOversized, limit, maxParts)
	}
	part := make([]byte, size)
	out.parts = append(out.parts, part)
	l.outputs[id] = out
	return l.ReadPayload(part)
}

func (g *gateway) receiveResult(link *workerLink, frame transport.Frame) error {
	var m work.Result
	if err := frame.Decode(&m); err != nil {
		return err
	}
	defer delete(link.outputs, m.ID)
	var src *source
	g.mu.Lock()
	task, wanted := link.worker.Assignment(m.ID)
	if wanted {
		src = task.Segment.Owner.(*transcoding).source
	}
	g.mu.Unlock()
	if !wanted {
		g.hear(link, m.Load, func(now time.Time) { g.scheduler.Delivered(now, link.worker, m.ID, nil) })
		return link.allow(frame.PayloadBytes)
	}
	if src == nil || !g.binds(&m.Receipt, task, src, link.key) {
		return errors.New("the receipt is not for this job and ticket")
	}
	// From here the receipt is evidence, even if the bytes are too many to read or are not the ones that it names.
	out := &scheduler.Output{Receipt: m.Receipt, Missing: true, AfterListing: task.Listed}
	err := link.readPart(m.ID, frame.PayloadBytes, src.expect.MaxBytes(task.Profile))
	if err == nil {
		if data := link.outputs[m.ID].join(); proof.Sum(data) == m.Receipt.Output {
			var flaw error
			out.Shape, flaw = src.expect.Check(task.Profile, data)
			out.Data, out.Missing, out.Malformed = data, false, flaw != nil
		}
	} else if !errors.Is(err, errOversized) {
		return err
	}
	g.hear(link, m.Load, func(now time.Time) { g.scheduler.Delivered(now, link.worker, m.ID, out) })
	return err
}

func (p partial) join() []byte {
	if len(p.parts) == 1 {
		return p.parts[0]
	}
	return bytes.Join(p.parts, nil)
}

// binds reports whether the worker signed the receipt for this very task.
func (g *gateway) binds(receipt *proof.Receipt, task scheduler.Assignment, src *source, worker proof.Key) bool {
	var paid proof.Hash
	if task.Pay != nil {
		paid = proof.Digest(g.network.Key, &task.Pay.Ticket)
	}
	job := work.JobOf(task.Segment.Header, src.digest, task.Profile, task.Engine)
	return receipt.Job == job && receipt.Ticket == paid && receipt.Worker == worker && worker.Signs(g.network.Key, receipt)
}
