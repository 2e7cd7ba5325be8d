package worker

import (
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// stallLimit is how long a gateway may hold slots with a source that has stopped arriving.
	stallLimit = 5 * time.Second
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
	seen  work.TaskID
	// heartbeat runs only while there are tasks.
	heartbeat *time.Timer
	receiving bool
	told      int  // the room in the last message
	offered   bool // that message was the first with room after one with none
	draining  bool
}

func (w *worker) attach(gateway string, incarnation proof.Key, e *localEngine, conn Link) *link {
	l := &link{w: w, gateway: gateway, incarnation: incarnation, engine: e, conn: conn, tasks: map[work.TaskID]*task{}}
	w.mu.Lock()
	defer w.mu.Unlock()
	l.heartbeat = time.AfterFunc(work.PulseEvery, l.sendHeartbeat)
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
	for _, t := range l.tasks {
		t.end()
		cancelledTasks.Inc()
	}
	l.heartbeat.Stop()
	l.w.offerRoom()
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
		case work.KindCancel:
			err = l.cancelled(frame)
		case work.KindPing:
			l.w.mu.Lock()
			l.sendLoad()
			l.w.mu.Unlock()
		default:
			err = fmt.Errorf("the gateway sent a frame of the unknown kind %d", frame.Kind)
		}
		if err != nil {
			return err
		}
	}
}

func (l *link) cancelled(frame transport.Frame) error {
	var cancel work.Cancel
	if err := frame.Decode(&cancel); err != nil {
		return err
	}
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	if t := l.tasks[cancel.ID]; t != nil {
		t.end()
		l.sendDecline(cancel.ID, work.Cancelled, "")
		l.w.offerRoom()
	}
	return nil
}

func (l *link) sendHeartbeat() {
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	switch {
	case l.receiving && time.Since(l.conn.Heard()) > stallLimit:
		l.conn.Close()
	case len(l.tasks) > 0:
		l.sendLoad()
	}
}

// The rest need the worker's lock.

func (l *link) room() int {
	if l.draining {
		return 0
	}
	return l.w.free
}

func (l *link) load() work.Load { return work.Load{Free: uint16(l.room()), Seen: l.seen} }

func (l *link) sendLoad() {
	load := l.load()
	l.send(work.KindPulse, &load, nil)
}

// send queues a message that carries the link's load, and sets the timers that follow from it.
func (l *link) send(kind transport.Kind, head canon.Value, payload []byte) {
	_ = l.conn.Send(kind, head, payload) // A broken link also fails its reader, which cleans up.
	l.offered = l.told <= 0 && l.room() > 0
	l.told = l.room()
	if len(l.tasks) > 0 {
		l.heartbeat.Reset(work.PulseEvery)
		return
	}
	l.heartbeat.Stop()
	if l.draining {
		l.conn.Finish() // The gateway reads the last result, and closes the link.
	}
}

// offerRoom corrects the gateways that think there is no free slot when there is, or that are far out.
// Several may be waiting for one slot, so those that were offered it also hear when it has gone.
func (w *worker) offerRoom() {
	for l := range w.links {
		room := l.room()
		freed, taken := l.told <= 0 && room > 0, l.offered && l.told > 0 && room == 0
		farOut := w.bundling && max(room-l.told, l.told-room) >= work.RoomNews
		if freed || taken || farOut {
			l.sendLoad()
		}
	}
}
