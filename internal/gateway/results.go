package gateway

import (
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

// receive handles one message. An error ends the link.
func (g *gateway) receive(ctx context.Context, link *workerLink) error {
	defer crash.OnPanic() // The link's clean-up needs the lock, which a panic may leave held.
	frame, err := link.Next()
	if err != nil {
		return err
	}
	if frame.Kind != work.KindResult && frame.PayloadBytes > 0 {
		return errors.New("only a result may have a payload")
	}
	switch frame.Kind {
	case work.KindPulse:
		var load work.Load
		if err = frame.Decode(&load); err == nil {
			g.hear(link, load, func(time.Time) {})
		}
	case work.KindDecline:
		var m work.Decline
		if err = frame.Decode(&m); err == nil {
			g.hear(link, m.Load, func(now time.Time) { g.scheduler.Declined(now, link.worker, m.ID, m.Cause) })
		}
	case work.KindStarved:
		var m work.Starved
		if err = frame.Decode(&m); err == nil {
			g.hear(link, m.Load, func(now time.Time) { g.scheduler.Starved(now, link.worker, m) })
		}
	case work.KindVerdict:
		var m work.Verdict
		if err = frame.Decode(&m); err == nil {
			err = g.takeVerdict(ctx, link, &m)
		}
	case work.KindResult:
		return g.receiveResult(link, frame)
	default:
		err = fmt.Errorf("unexpected message of kind %d", frame.Kind)
	}
	return cmp.Or(err, link.allow(frame))
}

// hear gives the scheduler a worker's message.
func (g *gateway) hear(link *workerLink, load work.Load, message func(now time.Time)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	g.scheduler.Heard(now, link.worker, load)
	message(now)
	g.scheduler.Pump(link.worker)
}

func (g *gateway) receiveResult(link *workerLink, frame transport.Frame) error {
	var m work.Result
	err := frame.Decode(&m)
	if err != nil {
		return err
	}
	g.mu.Lock()
	task, wanted := link.worker.Assignment(m.ID)
	g.mu.Unlock()
	if !wanted {
		g.hear(link, m.Load, func(time.Time) {})
		return link.allow(frame)
	}
	if !g.binds(&m.Receipt, task, link.key) {
		return errors.New("the receipt is not for this job and ticket")
	}
	// From here the receipt is evidence, even if the bytes are too many to read or are not the ones that it names.
	out := &scheduler.Output{Receipt: m.Receipt, Missing: true, AfterListing: task.Listed}
	if limit := task.Segment.Expect.MaxBytes(task.Job.Profile); frame.PayloadBytes > limit {
		err = fmt.Errorf("an output of %d bytes is over its limit of %d", frame.PayloadBytes, limit)
	} else if out.Data, err = link.Payload(); err != nil {
		return err
	} else if proof.Sum(out.Data) == m.Receipt.Output {
		var flaw error
		out.Shape, flaw = task.Segment.Expect.Check(task.Job.Profile, out.Data)
		out.Missing, out.Malformed = false, flaw != nil
	}
	g.hear(link, m.Load, func(now time.Time) { g.scheduler.Delivered(now, link.worker, m.ID, out) })
	return err
}

// binds reports whether the worker signed the receipt for this very task.
func (g *gateway) binds(receipt *proof.Receipt, task scheduler.Assignment, worker proof.Key) bool {
	var paid proof.Hash
	if task.Pay != nil {
		paid = proof.Digest(g.network.Key, &task.Pay.Ticket)
	}
	return receipt.Job == task.Job && receipt.Ticket == paid && receipt.Worker == worker && worker.Signs(g.network.Key, receipt)
}
