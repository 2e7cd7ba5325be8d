package fleet

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// A modelWorker never declines, and knows its capacity from the start. A cheat signs a wrong output.
type modelWorker struct {
	scenario.Worker
	model    *model
	member   scheduler.Member
	cpu      *cpu
	capacity work.CPU
	links    []*modelLink
	paused   bool
	unread   []modelMessage
	// bytesPerStep is what it can be sent, or 0 for no limit. Its links that have a backlog share that equally.
	bytesPerStep int
}

func (m *model) addWorker(planned scenario.Worker) *modelWorker {
	w := &modelWorker{Worker: planned, model: m, cpu: newCPU(planned.Cores), capacity: work.CPU(float64(planned.Slots) * planned.Speed * m.coreCapacity())}
	w.bytesPerStep = int(m.Links[planned.Name].Down / 8 * modelStep.Seconds())
	w.member = scheduler.Member{Operator: fmt.Sprint(planned.Operator), Cores: planned.Slots, Rate: ticket.DefaultRate}
	binary.BigEndian.PutUint32(w.member.Key[:], uint32(len(m.workers)))
	gateways := m.random.Perm(len(m.gateways))
	if !w.Referee {
		first := len(m.workers) % len(gateways) // Or by chance some of many gateways would have too few.
		gateways = append([]int{first}, slices.DeleteFunc(gateways, func(i int) bool { return i == first })...)[:min(len(gateways), 2)]
	}
	for _, i := range gateways {
		w.links = append(w.links, w.connect(m.gateways[i]))
	}
	m.workers = append(m.workers, w)
	return w
}

// coreCapacity is what a real worker would measure for a core of speed 1.
func (m *model) coreCapacity() float64 {
	h := &proof.Header{FrameRate: uint32(filler.Frames(int(m.Channels[0].Bytes.Draw(m.random)), 2000)) * 1000 / 2, NominalMs: 2000}
	stated, usedMs := work.DecodeCost(h, filler.Width, filler.Height), 0.0
	for i, profile := range ladder {
		stated, usedMs = stated+work.EncodeCost(h, filler.Width, filler.Height, profile), usedMs+m.Service.Ms[i]
	}
	return 0.95 * float64(stated) * float64(h.NominalMs) / usedMs
}

func (m *model) workerOf(key proof.Key) *modelWorker {
	return m.workers[binary.BigEndian.Uint32(key[:])]
}

// suffer takes any fault but a pause for a death.
func (w *modelWorker) suffer(fault scenario.Fault) {
	begin, end := w.die, w.restart
	if fault.Do == scenario.Pause {
		begin, end = func() { w.paused = true }, w.resume
	}
	w.model.at(fault.At, begin)
	w.model.at(fault.At+fault.For, end)
}

func (w *modelWorker) resume() {
	for _, message := range w.unread {
		message.link.post(message.receive)
	}
	w.paused, w.unread = false, nil
}

func (w *modelWorker) die() {
	for _, l := range w.links {
		l.close()
	}
}

func (w *modelWorker) restart() {
	for i, l := range w.links {
		if l.closed {
			w.links[i] = w.connect(l.gateway)
		}
	}
}

// A modelLink implements scheduler.Link. Only post may be called outside the model's own goroutine.
type modelLink struct {
	worker  *modelWorker
	gateway *scheduler.Scheduler
	known   *scheduler.Worker
	tasks   map[work.TaskID]*modelTask
	held    work.CPU
	heard   time.Time
	// heartbeat runs only while there are tasks.
	heartbeat *time.Timer
	closed    bool
	backlog   []modelDownload
}

// A modelDownload is a message that has so many bytes yet to come.
type modelDownload struct {
	scheduler.Send
	bytes int
	begun bool
}

type modelTask struct {
	work.Task
	attempt *modelAttempt
	cancel  context.CancelFunc
}

func (w *modelWorker) connect(g *scheduler.Scheduler) *modelLink {
	l := &modelLink{worker: w, gateway: g, tasks: map[work.TaskID]*modelTask{}}
	l.known = g.Connect(w.member, w.Referee, l)
	l.heartbeat = time.AfterFunc(0, func() { l.say(func() {}) })
	return l
}

func (l *modelLink) close() {
	if l.closed {
		return
	}
	l.closed = true
	for id := range l.tasks {
		l.end(id)
	}
	l.gateway.Disconnect(l.known)
}

func (l *modelLink) Abort() {
	l.post(func() {
		l.close()
		l.worker.restart()
	})
}

func (l *modelLink) Queue(send scheduler.Send) {
	if l.worker.bytesPerStep == 0 {
		l.post(func() { l.receive(send) })
		return
	}
	l.backlog = append(l.backlog, modelDownload{Send: send, bytes: len(send.Payload)})
}

// download passes on what one step brings. As on a real link, a source that is no longer wanted is dropped.
func (w *modelWorker) download() {
	if w.bytesPerStep == 0 {
		return
	}
	busy := slices.DeleteFunc(slices.Clone(w.links), func(l *modelLink) bool { return len(l.backlog) == 0 })
	for _, l := range busy {
		for share := w.bytesPerStep / len(busy); len(l.backlog) > 0; l.backlog = l.backlog[1:] {
			next := &l.backlog[0]
			if next.Kind != work.KindAssign && !next.begun && next.Stale() {
				continue
			}
			if next.begun = true; next.bytes > share {
				next.bytes -= share
				break
			}
			share -= next.bytes
			l.post(func() { l.receive(next.Send) })
		}
	}
}

func (l *modelLink) Heard() time.Time      { return l.heard }
func (*modelLink) CaughtUp(time.Time) bool { return true }
func (*modelLink) Arrived() uint64         { return 0 }
func (*modelLink) Kbps() uint32            { return 0 }

func (l *modelLink) post(receive func()) {
	m := l.worker.model
	m.mu.Lock()
	defer m.mu.Unlock()
	m.mail = append(m.mail, modelMessage{l, receive})
}

// say sends the gateway a message, behind the worker's load.
func (l *modelLink) say(message func()) {
	l.post(func() {
		load := work.Load{Capacity: l.worker.capacity, Credit: l.worker.capacity}
		for _, other := range l.worker.links {
			if other != l {
				load.Credit -= min(other.held, load.Credit)
			}
		}
		l.heard = time.Now()
		l.gateway.Heard(l.heard, l.known, load)
		if message(); len(l.tasks) > 0 {
			l.heartbeat.Reset(work.HeartbeatEvery)
		}
	})
}

func (l *modelLink) receive(send scheduler.Send) {
	switch head := send.Head.(type) {
	case *work.Assign:
		l.assign(head, send.Owner.(*modelSegment).channel)
	case *work.Chunk:
		for _, r := range l.runs(head.Attempt) {
			r.Write(segment.Prefix{Ms: head.Ms})
		}
	case *work.Trailer:
		for _, r := range l.runs(head.Attempt) {
			r.Close(&validate.Expectation{Source: head.Source})
		}
	case *work.Cancel:
		l.end(head.ID)
		l.say(func() { l.gateway.Declined(l.known, head.ID, work.Cancelled, "") })
	case *work.Market:
		l.say(func() {})
	}
}

func (l *modelLink) assign(assign *work.Assign, c *scenario.Channel) {
	if len(l.tasks) == 0 {
		l.heartbeat.Reset(work.HeartbeatEvery)
	}
	m, a := l.worker.model, &modelAttempt{id: assign.Tasks[0].ID}
	if l.worker.Referee {
		m.refereeSources[int(time.Since(m.zero).Seconds()+1)-1]++
	}
	draw := func(ctx context.Context, profiles ...proof.Profile) (jobs []job) {
		for _, p := range profiles {
			jobs = append(jobs, job{ctx, drawBurst(m.random, m.Service, m.Service.Time(m.random, renditionIndex(p), c.Cost, c.Period), l.worker.Speed)})
		}
		return jobs
	}
	start := func(jobs []job, tasks ...work.Task) {
		a.runs = append(a.runs, simulate(l.worker.cpu, assign.Header.NominalMs, jobs, &modelRun{l, a, tasks}))
	}
	var jobs []job
	var streamed []work.Task
	for _, task := range assign.Tasks {
		ctx, cancel := context.WithCancel(context.Background())
		l.tasks[task.ID], l.held = &modelTask{task, a, cancel}, l.held+task.Cost
		if len(task.Claims) == 0 {
			jobs, streamed = append(jobs, draw(ctx, task.Profile)...), append(streamed, task)
		} else {
			start(draw(ctx, append([]proof.Profile{task.Profile, task.Profile}, task.Beside...)...), task) // Both of its runs.
		}
	}
	if len(streamed) > 0 {
		start(jobs, streamed...)
	}
}

func (l *modelLink) runs(attempt work.TaskID) []*simulation {
	for next := range work.TaskID(len(ladder)) {
		if t := l.tasks[attempt+next]; t != nil && t.attempt.id == attempt {
			return t.attempt.runs
		}
	}
	return nil
}

// end reports whether the task was still running.
func (l *modelLink) end(id work.TaskID) bool {
	t := l.tasks[id]
	if t != nil {
		t.cancel()
		l.held -= t.Cost
		delete(l.tasks, id)
	}
	return t != nil
}

// A modelAttempt has a run for each dispute, and one for its other tasks.
type modelAttempt struct {
	id   work.TaskID
	runs []*simulation
}

// A modelRun is the transcoder to which a simulation passes the chunks that it has finished.
type modelRun struct {
	link    *modelLink
	attempt *modelAttempt
	tasks   []work.Task
}

func (*modelRun) Used() time.Duration { return 0 }

func (r *modelRun) Write(p segment.Prefix) {
	r.link.say(func() { r.link.gateway.Progress(time.Now(), r.link.known, r.attempt.id, p.Ms) })
}

func (r *modelRun) Close(*validate.Expectation) {
	r.link.say(func() {
		for _, task := range r.tasks {
			if r.link.end(task.ID) {
				r.link.deliver(task)
			}
		}
	})
}

// deliver sends a result. The right output's hash is zero.
func (l *modelLink) deliver(task work.Task) {
	w, m := l.worker, l.worker.model
	for _, claim := range task.Claims {
		if claim.Output != (proof.Hash{}) {
			m.workerOf(claim.Worker).ban()
		}
	}
	out := &scheduler.Output{Receipt: proof.Receipt{Worker: w.member.Key}}
	if share, open := w.ShareAt(time.Since(m.zero), 1, task.Profile); w.Strategy != scenario.Honest && open && m.random.Float64() < share {
		out.Receipt.Output = proof.Sum(w.member.Key[:])
	}
	l.gateway.Delivered(l.known, task.ID, out)
}

func (w *modelWorker) ban() {
	w.member.Banned = true
	for _, l := range w.links {
		l.gateway.Update(w.member)
	}
}
