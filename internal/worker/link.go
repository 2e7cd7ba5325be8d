package worker

import (
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A link is a connection to a gateway that has admitted the worker.
type link struct {
	w           *worker
	gateway     string
	incarnation proof.Key
	// engine is the one that its Hello named.
	engine *localEngine
	conn   Link

	// The worker's lock guards the rest.
	tasks map[work.TaskID]*task
	// arriving has the attempts that wait for their trailers, and receiving says that a payload of one is being read.
	arriving  map[work.TaskID]*attempt
	receiving bool
	// held is the cost of its tasks, and ending that of those which are. told is what the gateway last heard.
	held, ending work.CPU
	told         work.Load
	// heartbeat runs only while there are tasks.
	heartbeat *time.Timer
	draining  bool
	// silent says that the sources which it owes have stopped coming.
	silent       bool
	progressedAt time.Time
	// outbox has the attempts with something to send, oldest first, and wake goes on with them.
	outbox []*attempt
	wake   func()
	window window
	// endedAt is zero while it takes tasks.
	endedAt time.Time
	// market is from the last ping.
	market work.Market
}

func (w *worker) attach(gateway string, incarnation proof.Key, e *localEngine, conn Link) *link {
	l := &link{w: w, gateway: gateway, incarnation: incarnation, engine: e, conn: conn, tasks: map[work.TaskID]*task{}, arriving: map[work.TaskID]*attempt{}}
	w.mu.Lock()
	defer w.mu.Unlock()
	for old := range w.links {
		if old.incarnation == incarnation { // The gateway has ended it, though that has not been heard here.
			old.endTasks()
		}
	}
	l.heartbeat = time.AfterFunc(work.HeartbeatEvery, l.sendHeartbeat)
	l.wake = func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		l.flush()
	}
	w.links[l] = struct{}{}
	linkCount.Inc()
	l.sendLoad()
	for verdict := range w.unfiled {
		l.sendVerdict(verdict)
	}
	return l
}

// detach cancels the tasks of a link that has ended.
func (l *link) detach() {
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	delete(l.w.links, l)
	linkCount.Dec()
	l.endTasks()
	l.heartbeat.Stop()
	l.w.offerCredit()
}

// drain takes no more tasks, and closes the link once those in hand are answered.
func (l *link) drain() {
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	l.draining = true
	l.sendLoad()
}

func (l *link) read() error {
	for {
		frame, err := l.conn.Next()
		if err != nil {
			return err
		}
		switch frame.Kind {
		case work.KindAssign:
			err = l.assigned(frame)
		case work.KindChunk:
			err = l.chunk(frame)
		case work.KindTrailer:
			err = l.trailer(frame)
		case work.KindCancel:
			err = l.cancelled(frame)
		case work.KindRead, work.KindRecall:
			err = l.readOrRecalled(frame)
		case work.KindRepay:
			err = l.repaid(frame)
		case work.KindBanNotice:
			err = l.passNotice(frame)
		case work.KindPing:
			l.pinged(frame)
		default:
			err = fmt.Errorf("the gateway sent a frame of the unknown kind %d", frame.Kind)
		}
		if err != nil {
			return err
		}
	}
}

func (l *link) pinged(frame transport.Frame) {
	var market work.Market
	_ = frame.Decode(&market) // It only explains idleness, and is no reason to drop a link.
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	l.market = market
	l.sendLoad()
}

func (l *link) cancelled(frame transport.Frame) error {
	var cancel work.Cancel
	if err := frame.Decode(&cancel); err != nil {
		return err
	}
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	if t := l.tasks[cancel.ID]; t != nil {
		t.attempt.measureCancelled()
		t.end()
		l.w.cancelled++
		l.sendDecline(cancel.ID, work.Cancelled, "")
		l.flush()
		l.w.offerCredit()
	}
	return nil
}

func (l *link) sendHeartbeat() {
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	l.setSilent(len(l.arriving) > 0 && time.Since(l.conn.Heard()) >= l.w.cfg.patience.silence && time.Since(l.progressedAt) >= work.HeartbeatEvery)
	if l.flush(); len(l.tasks) > 0 {
		l.sendLoad()
	}
}

// The rest need the worker's lock.

// endTasks keeps the results that were waiting to be sent.
func (l *link) endTasks() {
	l.endedAt = time.Now()
	for _, t := range l.tasks {
		if t.end(); t.receipt != nil {
			l.w.keep(t.result())
		} else {
			cancelledTasks.Inc()
			l.w.cancelled++
		}
	}
}

func (l *link) sendLoad() {
	load := l.load()
	l.send(work.KindHeartbeat, &load)
}

// send queues a message that carries the link's load, and sets the timers that follow from it.
func (l *link) send(kind transport.Kind, head canon.Value, payload ...[]byte) {
	_ = l.conn.Send(kind, head, payload...) // A broken link also fails its reader, which cleans up.
	l.told = l.load()
	if len(l.tasks) > 0 {
		l.heartbeat.Reset(work.HeartbeatEvery)
		return
	}
	l.heartbeat.Stop()
	if l.draining {
		l.conn.Finish() // The gateway reads the last result, and closes the link.
	}
}
