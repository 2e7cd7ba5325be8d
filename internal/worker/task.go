package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/wallet"
	"github.com/tombola-live/tombola/proof"
)

// An Offer is all that a worker knows of a task.
type Offer struct {
	Gateway string
	Source  *proof.Source
	Task    *work.Task
	Job     proof.Job
}

type offerKey struct{}

// OfferOf returns the task behind a rendition, given its Ctx.
func OfferOf(ctx context.Context) *Offer {
	offer, _ := ctx.Value(offerKey{}).(*Offer)
	return offer
}

// A task holds a slot until it is answered or abandoned.
type task struct {
	Offer
	link   *link
	ctx    context.Context
	cancel context.CancelFunc
	stored wallet.Mark
	// settling marks a dispute that has started. It runs to its end, and keeps its slot, even if abandoned.
	settling bool
}

// assigned answers at once for the tasks that it does not take, and starts the others.
func (l *link) assigned(frame transport.Frame) error {
	assign := new(work.Assign)
	if err := frame.Decode(assign); err != nil {
		return err
	}
	tasks, err := l.reserve(assign)
	if err != nil {
		return err
	}
	tasks = slices.DeleteFunc(tasks, func(t *task) bool {
		cause, err := l.w.takePay(t)
		if err != nil {
			t.decline(cause, err)
		}
		return err != nil
	})
	var data []byte
	if len(tasks) > 0 {
		if data, err = l.conn.Payload(); err != nil {
			return err
		}
	}
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	l.receiving = false
	for _, t := range tasks {
		if t.settling = len(t.Task.Claims) > 0; t.settling {
			l.w.background.Add(1)
		}
	}
	if len(tasks) > 0 {
		go l.start(&assign.Source, data, tasks)
	}
	return nil
}

// reserve gives slots to as many tasks as there is room for, and declines the rest.
func (l *link) reserve(assign *work.Assign) ([]*task, error) {
	w, src := l.w, &assign.Source
	job := proof.Job{Channel: src.Channel, Position: src.Position, Source: proof.Digest(w.network.Key, src), Engine: l.engine.ID}
	tasks := make([]*task, 0, len(assign.Tasks))
	w.mu.Lock()
	defer w.mu.Unlock()
	l.receiving, w.bundling = true, w.bundling || len(assign.Tasks) > 1
	for i := range assign.Tasks {
		offered := &assign.Tasks[i]
		if l.tasks[offered.ID] != nil {
			return nil, fmt.Errorf("the gateway sent task %d twice", offered.ID)
		}
		l.seen = max(l.seen, offered.ID)
		if l.room() == 0 {
			l.sendDecline(offered.ID, work.Full, "")
			continue
		}
		job.Profile = offered.Profile
		t := &task{Offer: Offer{l.gateway, src, offered, job}, link: l}
		t.ctx, t.cancel = context.WithCancel(context.WithValue(context.Background(), offerKey{}, &t.Offer))
		if len(l.tasks) == 0 {
			l.heartbeat.Reset(work.PulseEvery)
		}
		l.tasks[offered.ID], tasks = t, append(tasks, t)
		w.free--
		busySlots.Inc()
	}
	l.told -= len(tasks) // This gateway counts them itself.
	w.offerRoom()
	return tasks, nil
}

// start reads the source, and hands the tasks to the engine together.
func (l *link) start(src *proof.Source, data []byte, tasks []*task) {
	source, err := engine.Expect(l.w.network.Engine, src, data)
	if proof.Sum(data) != src.Hash {
		err = errors.New("its bytes are not the ones that its statement names")
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", engine.ErrBadSource, err)
	}
	renditions := make([]engine.Rendition, 0, len(tasks))
	for _, t := range tasks {
		switch {
		case len(t.Task.Claims) > 0:
			go t.settle(source, err)
		case err != nil:
			t.finish(nil, err)
		default:
			renditions = append(renditions, engine.Rendition{Ctx: t.ctx, Profile: t.Job.Profile, Done: t.finish, Starved: t.starved})
		}
	}
	if len(renditions) > 0 {
		engine.StartWhole(l.engine, source, renditions)
	}
}

// starved lets the gateway start another attempt before this one is overdue.
func (t *task) starved(s engine.Starvation) {
	l := t.link
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	if t.ctx.Err() == nil {
		l.send(work.KindStarved, &work.Starved{
			Load: l.load(), ID: t.Task.ID, WorkedMs: uint32(s.Worked.Milliseconds()), Percent: uint8(100 * s.Share),
		}, nil)
	}
}

// finish answers a task with what the engine made of it.
func (t *task) finish(output []byte, err error) {
	if t.ctx.Err() != nil {
		return
	}
	if err == nil && t.Task.Pay != nil {
		err = t.link.w.wallet.Await(t.stored)
	}
	switch {
	case err == nil:
		t.deliver(output)
	case errors.Is(err, engine.ErrBadSource):
		t.decline(work.BadSource, err)
	default:
		slog.Warn("a task failed", "channel", t.Job.Channel, "position", t.Job.Position, "error", err)
		t.decline(work.Failed, err)
	}
}

func (t *task) receipt(output []byte) proof.Receipt {
	w := t.link.w
	receipt := proof.Receipt{Job: t.Job, Output: proof.Sum(output), Worker: w.id.Key()}
	if pay := t.Task.Pay; pay != nil {
		receipt.Ticket = proof.Digest(w.network.Key, &pay.Ticket)
	}
	w.id.Sign(w.network.Key, &receipt)
	return receipt
}

func (t *task) deliver(output []byte) {
	l, result := t.link, work.Result{ID: t.Task.ID, Receipt: t.receipt(output)}
	t.answer(func() {
		result.Load = l.load()
		l.send(work.KindResult, &result, output)
		deliveredTasks.Inc()
		if pay := t.Task.Pay; pay != nil {
			l.w.wallet.Delivered(pay.Ticket.Size)
			expectedAmount.Add(float64(pay.Ticket.Size))
		}
	})
}

func (t *task) decline(cause work.Cause, err error) {
	slog.Debug("declined a task", "gateway", t.Gateway, "channel", t.Job.Channel, "position", t.Job.Position, "error", err)
	t.answer(func() { t.link.sendDecline(t.Task.ID, cause, err.Error()) })
}

// answer frees the slot and calls send under the worker's lock, unless the task was abandoned first.
func (t *task) answer(send func()) {
	w := t.link.w
	w.mu.Lock()
	defer w.mu.Unlock()
	if t.ctx.Err() == nil {
		t.settling = false
		t.end()
		send()
		w.offerRoom()
	}
}

// The rest need the worker's lock.

func (t *task) end() {
	t.cancel()
	delete(t.link.tasks, t.Task.ID)
	if !t.settling {
		t.link.w.freeSlot()
	}
}

func (w *worker) freeSlot() {
	w.free++
	busySlots.Dec()
}

func (l *link) sendDecline(id work.TaskID, cause work.Cause, detail string) {
	const maxDetailBytes = 512
	l.send(work.KindDecline, &work.Decline{Load: l.load(), ID: id, Cause: cause, Detail: detail[:min(len(detail), maxDetailBytes)]}, nil)
	declinedTasks[cause].Inc()
}
