package fleet

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof/canon"
)

// A link taps the connection to one gateway. The worker sends under its own lock, which guards last.
type link struct {
	*transport.Conn
	agent   *agent
	gateway string
	// serials start anywhere for each incarnation of a gateway, which numbers a worker's tasks on from link to link.
	serials uint64
	// recalled is the task of an earlier link that the worker is answering again, or 0.
	recalled atomic.Uint64
	// held has the ID of each task whose result the strategy Drain is holding back.
	held sync.Map
	// delayed is nil without a round trip.
	delayed chan message
	// trickle is nil except for the strategy Endless.
	trickle *trickle
	last    message
	// recorder is nil except for real video.
	recorder *recorder
	// used says that a task has come.
	used   atomic.Bool
	stalls stallWatch
}

type message struct {
	kind    transport.Kind
	head    canon.Value
	payload [][]byte
	at      time.Time
	// finish says that it stands for the end of the worker's sending.
	finish bool
}

func (a *agent) tapLink(gateway string, conn *transport.Conn) worker.Link {
	l := &link{Conn: conn, agent: a, gateway: gateway, stalls: stallWatch{readUpTo: time.Now(), writtenUpTo: time.Now()}}
	go l.watchStalls()
	a.dropIntents(gateway)
	if a.scenario.RealVideo() {
		l.recorder = &recorder{recordings: map[work.TaskID]*recording{}}
	}
	if a.Strategy == scenario.Endless {
		l.redial()
	}
	if a.RoundTrip > 0 {
		l.delayed = make(chan message, 1024)
		go l.deliver()
	}
	return l
}

func (l *link) key(id work.TaskID) record.TaskKey {
	return record.TaskKey{Worker: l.agent.index, Serial: l.serials + uint64(id)}
}

func (l *link) Next() (transport.Frame, error) {
	if r := l.recorder; r != nil && r.pending {
		_ = l.ReadPayload(make([]byte, r.unreadBytes)) // The worker skipped it. A failure is also the next frame's.
	}
	frame, err := l.Conn.Next()
	l.noteEnd(err)
	switch frame.Kind {
	case work.KindWelcome:
		if welcome := new(work.Welcome); frame.Decode(welcome) == nil {
			l.serials = binary.BigEndian.Uint64(welcome.Incarnation.Key[:])
		}
	case work.KindRecall:
		if recall := new(work.Cancel); frame.Decode(recall) == nil {
			l.recalled.Store(uint64(recall.ID))
		}
	case work.KindRepay:
		if repay := new(work.Repay); frame.Decode(repay) == nil {
			l.noteRepay(repay, l.agent.clock().Now())
		}
	case work.KindAssign:
		if assign := new(work.Assign); frame.Decode(assign) == nil {
			l.noteAssign(assign)
			l.startWatch(assign)
		}
	case work.KindChunk:
		var chunk work.Chunk
		if l.recorder != nil && frame.Decode(&chunk) == nil {
			l.recorder.expect(chunk.Attempt, frame.PayloadBytes, nil)
		}
		if l.agent.watches() && frame.Decode(&chunk) == nil {
			l.noteMark(&chunk)
		}
	case work.KindTrailer:
		if trailer := new(work.Trailer); frame.Decode(trailer) == nil {
			l.noteTrailer(trailer, frame.PayloadBytes)
		}
	case work.KindCancel:
		if cancel := new(work.Cancel); frame.Decode(cancel) == nil {
			l.agent.record.Write(&record.Cancel{TaskKey: l.key(cancel.ID), At: l.agent.clock().Now()})
		}
	}
	return frame, err
}

// ReadPayload is called once for a frame, with room for all of it.
func (l *link) ReadPayload(payload []byte) error {
	err := l.Conn.ReadPayload(payload)
	l.noteEnd(err)
	if r := l.recorder; r != nil && r.pending {
		if r.pending = false; err != nil {
			return err
		}
		if whole := r.add(payload); whole != nil {
			l.agent.keepSource(whole.end, whole.data)
		}
	}
	return err
}

func (l *link) gatewayIndex() uint16 { return uint16(slices.Index(l.agent.Gateways, l.gateway)) }

// noteEnd records the error that ends the link. One that never had a task may end before there is a clock.
func (l *link) noteEnd(err error) {
	if err != nil && l.used.Load() {
		l.endStalls()
		l.agent.record.Write(&record.Disconnect{Worker: l.agent.index, Gateway: l.gatewayIndex(), At: l.agent.clock().Now()})
	}
}

func (l *link) noteAssign(assign *work.Assign) {
	l.used.Store(true)
	channel, _ := scenario.ChannelIndex(assign.Header.Channel)
	now := l.agent.clock().Now() // The report knows one assignment's tasks by their time.
	for _, t := range assign.Tasks {
		e := &record.Task{
			TaskKey: l.key(t.ID), At: now, Gateway: l.gatewayIndex(),
			Channel: uint32(channel), Position: assign.Header.Position, Rendition: uint8(renditionIndex(t.Profile)), Jobs: assign.Jobs,
		}
		if t.Pay != nil {
			e.Book, e.Slice = t.Pay.Book, t.Pay.Ticket.Slice
		}
		for _, claim := range t.Claims {
			e.Claims = append(e.Claims, record.Claim{Worker: claim.Worker, Output: claim.Output})
		}
		l.agent.unanswered.Store(e.TaskKey, nil)
		l.agent.record.Write(e)
	}
}

func (l *link) noteTrailer(trailer *work.Trailer, payloadBytes int) {
	now, src := l.agent.clock().Now(), &trailer.Source
	l.agent.record.Write(&record.Trailer{
		TaskKey: l.key(trailer.Attempt), At: now, Source: src.Hash, DurationMs: src.DurationMs, FrameRate: src.FrameRate, Frames: src.Frames, PreRoll: src.LeadIn,
	})
	for _, repay := range trailer.Repays {
		l.noteRepay(&repay, now)
	}
	if l.recorder != nil {
		l.recorder.expect(trailer.Attempt, payloadBytes, &record.Source{At: now, Statement: trailer.Source})
	}
}

func (l *link) noteRepay(repay *work.Repay, now record.Time) {
	l.agent.record.Write(&record.Repay{TaskKey: l.key(repay.Task), At: now, Book: repay.Pay.Book, Slice: repay.Pay.Ticket.Slice})
}

// Send records each task's answer once. Only an honest worker hands a result in on a later link, where it may leave for the first time.
func (l *link) Send(kind transport.Kind, head canon.Value, payload ...[]byte) error {
	m := message{kind: kind, head: head, payload: payload}
	l.overstate(head)
	if l.holdBack(m) {
		return nil
	}
	switch head := head.(type) {
	case *work.Progress:
		l.noteParts(head.Parts)
	case *work.Decline:
		if l.agent.unanswered.Delete(l.key(head.ID)); !l.recalled.CompareAndSwap(uint64(head.ID), 0) {
			l.noteDecline(head)
		}
	case *work.Result:
		l.noteParts(head.Parts)
		_, first := l.agent.unanswered.LoadAndDelete(l.key(head.ID))
		if recalled := l.recalled.CompareAndSwap(uint64(head.ID), 0); recalled && l.agent.Strategy != scenario.Honest {
			m = message{kind: work.KindDecline, head: &work.Decline{Load: head.Load, ID: head.ID, Cause: work.Cancelled}}
		} else if first || !recalled {
			m = l.result(m, *head)
		}
	}
	if l.delayed == nil {
		return l.Conn.Send(m.kind, m.head, m.payload...)
	}
	return l.delay(m)
}

// Finish waits behind the messages that are still on their way.
func (l *link) Finish() {
	if l.delayed == nil {
		l.Conn.Finish()
	} else {
		_ = l.delay(message{finish: true}) // A failure closes the link.
	}
}

func (l *link) delay(m message) error {
	m.at = time.Now().Add(l.agent.RoundTrip)
	select {
	case l.delayed <- m:
		return nil
	default:
		l.Close()
		return transport.ErrBacklog
	}
}

// overstate changes the load in a message, for the strategies that lie about it.
func (l *link) overstate(head canon.Value) {
	claim := work.Load{Capacity: 1000 * work.Core}
	if l.agent.Strategy == scenario.Overstate {
		claim.Credit = claim.Capacity
	} else if l.agent.Strategy != scenario.Squat {
		return
	}
	switch head := head.(type) {
	case *work.Load:
		*head = claim
	case *work.Progress:
		head.Load = claim
	case *work.Result:
		head.Load = claim
	case *work.Decline:
		head.Load = claim
	}
}

func (l *link) noteDecline(decline *work.Decline) {
	key, now := l.key(decline.ID), l.agent.clock().Now()
	switch meant := l.agent.takeIntent(taskName{l.gateway, decline.ID}); {
	case meant.quality == record.Withheld:
		l.agent.record.Write(&record.Reply{TaskKey: key, At: now, Quality: record.Withheld, Guessed: meant.guessed})
	case decline.Cause == work.Cancelled:
		l.agent.record.Write(&record.Acknowledgement{TaskKey: key, At: now})
	default:
		l.agent.record.Write(&record.Reply{TaskKey: key, At: now, Cause: uint8(decline.Cause)})
	}
}

// result records a result, and returns what is really sent in its place.
func (l *link) result(m message, result work.Result) message {
	meant := l.agent.takeIntent(taskName{l.gateway, result.ID})
	e := &record.Reply{TaskKey: l.key(result.ID), At: l.agent.clock().Now(), Quality: meant.quality, Guessed: meant.guessed}
	switch own := m; {
	case meant.quality == record.Withheld && l.trickle != nil:
		l.trickle.on.Store(true)
		m.payload = [][]byte{huge()[1:]}
	case meant.quality == record.Withheld:
		m = message{kind: work.KindHeartbeat, head: &result.Load}
	case meant.quality == record.Unbound && l.last.head != nil:
		result.Receipt = l.last.head.(*work.Result).Receipt
		m.head, m.payload, l.last, e.Output = &result, l.last.payload, own, result.Receipt.Output
	case meant.quality == record.Unbound:
		l.last, e.Quality, e.Output = own, record.Right, result.Receipt.Output // There is nothing to replay yet.
	default:
		e.Output = result.Receipt.Output
	}
	l.agent.record.Write(e)
	return m
}

func (l *link) deliver() {
	for {
		select {
		case <-l.Done():
			return
		case m := <-l.delayed:
			if time.Sleep(time.Until(m.at)); m.finish {
				l.Conn.Finish()
				continue
			}
			_ = l.Conn.Send(m.kind, m.head, m.payload...) // A broken link also fails its reader.
			l.noteStall(m.at, time.Now())
		}
	}
}
