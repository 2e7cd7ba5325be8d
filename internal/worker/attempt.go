package worker

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// An attempt is one source and the tasks that are made from it. It lasts until all of them are answered.
type attempt struct {
	link   *link
	id     work.TaskID
	header *proof.Header
	// inParts says that its gateway asks for a receipt for each part.
	inParts bool
	// rate is the one that the gateway offered, or the worker's own at the time if that was more.
	rate  ticket.Rate
	tasks []*task
	// streamed are the transcoder's renditions: the tasks that were paid for, less any disputes.
	streamed   []*task
	transcoder engine.Transcoder
	source

	// The worker's lock guards the rest.
	unanswered, delivered int
	// parts holds those that have been asked for. Only the link's reader adds to them.
	parts []*part
	// The engine has finished the chunks up to madeMs, and their output has gone up to sentMs. progressed says that the gateway is yet to be told.
	madeMs, sentMs uint32
	progressed     bool
	// ending says that it holds no more credit.
	ending bool
	// heldBytes is its share of the worker's.
	heldBytes int
	// timeout runs until the trailer has come. The source last grew at fedAt.
	timeout        *time.Timer
	beganAt, fedAt time.Time
	// statement is the trailer's, once it has been held against the header and the bytes, and digest is its digest.
	statement *proof.Source
	digest    proof.Hash
}

// assigned answers at once for the tasks that it does not take, and starts the others.
func (l *link) assigned(frame transport.Frame) error {
	assign := new(work.Assign)
	if err := frame.Decode(assign); err != nil || len(assign.Tasks) == 0 {
		return err
	}
	if l.w.currentTerms().inDoubt(assign) {
		l.putOff(assign)
		return nil
	}
	a := l.newAttempt(assign)
	if taken, err := l.reserve(a); !taken {
		return err
	}
	renditions := make([]engine.Rendition, 0, len(a.tasks))
	for _, t := range a.tasks {
		if cause, err := t.takePay(t.Task.Pay, t.Basis); err != nil {
			t.decline(cause, err)
		} else if !t.isDispute() {
			a.streamed = append(a.streamed, t)
			renditions = append(renditions, engine.Rendition{Ctx: t.ctx, Profile: t.Job.Profile, InParts: a.inParts, Done: t.finish})
		}
	}
	if len(renditions) > 0 {
		a.transcoder = l.engine.Start(a.header, renditions, a.progress)
	}
	return nil
}

func (l *link) newAttempt(assign *work.Assign) *attempt {
	a := &attempt{link: l, id: assign.Tasks[0].ID, header: &assign.Header, inParts: assign.InParts, rate: assign.Rate, tasks: make([]*task, len(assign.Tasks))}
	digest := proof.Digest(l.w.network.Key, a.header)
	for i := range assign.Tasks {
		offered := &assign.Tasks[i]
		t := &task{
			Offer:   Offer{Gateway: l.gateway, Header: a.header, Task: offered, Job: work.JobOf(a.header, digest, offered.Profile, l.engine.ID), Basis: assign.Basis()},
			attempt: a, cost: min(max(offered.Cost, leastCost), mostExpensiveCost),
		}
		t.ctx, t.cancel = context.WithCancel(t.into(context.Background()))
		a.tasks[i] = t
	}
	return a
}

// reserve takes all of an attempt's tasks, or declines them all.
func (l *link) reserve(a *attempt) (taken bool, _ error) {
	w := l.w
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, t := range a.tasks {
		id := t.Task.ID
		if l.tasks[id] != nil || l.arriving[id] != nil || slices.ContainsFunc(a.tasks[:i], func(o *task) bool { return o.Task.ID == id }) {
			return false, fmt.Errorf("the gateway sent task %d twice", id)
		}
	}
	defer w.offerCredit()
	if l.silent = false; !l.hasRoom(a.cost()) && (!a.tasks[0].isDispute() || !l.takesDispute()) {
		for _, t := range a.tasks {
			t.cancel()
			l.sendDecline(t.Task.ID, work.Full, "")
		}
		return false, nil
	}
	if len(l.tasks) == 0 {
		l.heartbeat.Reset(work.HeartbeatEvery)
	}
	for _, t := range a.tasks {
		l.tasks[t.Task.ID] = t
		l.hold(t.cost)
	}
	l.window.unit = max(l.window.unit, a.cost())
	now := time.Now()
	w.trouble.workedAt = now
	a.rate, a.unanswered, a.beganAt, a.fedAt = max(a.rate, w.terms.rate), len(a.tasks), now, now
	l.arriving[a.id], a.timeout = a, time.AfterFunc(w.cfg.patience.source, a.checkSource)
	return true, nil
}

func (a *attempt) cost() (total work.CPU) {
	for _, t := range a.tasks {
		total += t.cost
	}
	return total
}

// progress posts the new output of the tasks that are not yet finished, and then hashes it.
func (a *attempt) progress(ms uint32, outputs [][]byte) {
	for i, t := range a.streamed {
		t.signParts(outputs[i], false)
	}
	l := a.link
	l.w.mu.Lock()
	for i, t := range a.streamed {
		if output := outputs[i]; !t.answered && t.receipt == nil && len(output) > len(t.released) && len(output) <= proof.MaxOutputBytes {
			t.released, t.output = output, output
		}
	}
	a.madeMs, a.progressed, l.progressedAt = ms, true, time.Now()
	a.noteEnding()
	l.post(a)
	l.w.mu.Unlock()
	for _, t := range a.streamed {
		t.hash.Follow(t.released)
	}
}

// reject declines its tasks for a fault in the source.
func (a *attempt) reject(err error) {
	slog.Debug("declined a source", "gateway", a.link.gateway, "channel", a.header.Channel, "position", a.header.Position, "error", err)
	a.link.w.mu.Lock()
	defer a.link.w.mu.Unlock()
	a.abandon(work.BadSource, err.Error())
}

// The rest need the worker's lock.

// abandon declines the tasks that are left of an attempt whose source is not whole.
func (a *attempt) abandon(cause work.Cause, detail string) {
	for _, t := range a.tasks {
		if !t.answered {
			t.end()
			a.link.sendDecline(t.Task.ID, cause, detail)
		}
	}
	a.link.w.offerCredit()
}

// measureCancelled comes before a task is cancelled. A machine that is too slow to finish anything must learn that too.
func (a *attempt) measureCancelled() {
	if a.unanswered == 1 && a.delivered == 0 && len(a.streamed) == len(a.tasks) && a.madeMs > 0 {
		a.measure(a.madeMs, a.transcoder.Used())
	}
}

// measure corrects the capacity by an attempt that made that much of all of its outputs. Audio is only copied, and says nothing of the cores.
func (a *attempt) measure(ms uint32, used time.Duration) {
	if w := a.link.w; a.header.FrameRate > 0 {
		w.meter.observe(time.Now(), len(a.tasks), a.cost(), time.Duration(ms)*time.Millisecond, used)
		w.setCapacity()
	}
}

// stopReceiving has the link skip whatever is still to come of the source.
func (a *attempt) stopReceiving() {
	delete(a.link.arriving, a.id)
	a.timeout.Stop()
}

// taskEnded lets go of the source with the last task.
func (a *attempt) taskEnded() {
	if a.unanswered--; a.unanswered == 0 {
		a.stopReceiving()
		a.link.w.heldBytes -= a.heldBytes
		a.heldBytes = 0
	}
}
