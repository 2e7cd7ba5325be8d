package ingest

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file lets the segments that a stall has held up leave together, so that each keeps its own 6 s.
// Only the gateway knows whether the workers have room for that. If they have none, the segments wait their turns, and either the video or the deadline must go.
// A recorded channel keeps its deadline, since the sources of its gaps are kept. Any other keeps its video. See journal/decisions/ingest/room-for-a-backlog.md.

const (
	// MaxBacklog is the most segments that a channel is given room for at a time. It covers a stall of IdleTimeout.
	MaxBacklog = 12
	// Room is asked for only if it would spare a segment a wait of leastWait. The answer must come within askWithin, which allows for a new connection.
	leastWait, askWithin = 50 * time.Millisecond, time.Second
	// A segment that ends up to onTimeSlack before its schedule says is not ahead of real time.
	onTimeSlack = deadlines.SegmentLength / 4
)

// A backlog is a sender's way back to real time.
type backlog struct {
	encoder *encoder
	// onTime is its schedule as if it had never stalled. No broadcast outlasts a longer stall than playview.Silence.
	onTime schedule

	// room counts the segments that may still leave at once, until expires.
	room    int
	expires time.Time
	// askingTook is how long the input lay unread for that answer, and heldUntil when it last did for want of room.
	askingTook time.Duration
	heldUntil  time.Time
	// came is when a recorded channel's input began to lie unread for want of room. It is zero once that has all been read.
	came time.Time
}

func newBacklog(e *encoder) backlog {
	return backlog{encoder: e, onTime: schedule{maxLate: playview.Silence}}
}

// takeRoom reports whether a whole segment may leave now, and not at its turn. That comes early if lastDone is closed.
func (l *backlog) takeRoom(length time.Duration, turn time.Time, lastDone <-chan struct{}) bool {
	due := l.onTime.dueFor(length)
	behind, memory := time.Since(due), l.encoder.server.Memory
	isBacklog := behind > -onTimeSlack && turn.Sub(due) > leastWait
	if terms := l.encoder.keepTerms(); isBacklog && l.came.IsZero() && terms != "" && terms != UnknownTerms {
		l.came = time.Now()
	}
	// Input that is left in its socket takes no memory, and a lack of that would stop the broadcast.
	if !isBacklog || time.Until(turn) < leastWait || memory.Used() > memory.Limit()/2 {
		return false
	}
	if l.room == 0 || time.Now().After(l.expires) {
		// The segment that is still arriving also ends before its turn.
		l.ask(min(int(behind/deadlines.SegmentLength)+2, MaxBacklog), turn, lastDone)
	}
	if l.room == 0 {
		return false
	}
	l.room--
	return true
}

// undoWait returns the date of a recorded channel's segment that has waited its turn, and leaves any other's. reading is how long its own bytes took.
func (l *backlog) undoWait(dated, fileCame time.Time, length, reading time.Duration) time.Time {
	if reading > min(onTimeSlack, length/2) {
		l.came = time.Time{} // Its sender was waited for, so nothing lay unread.
	}
	if l.came.IsZero() {
		return dated
	}
	return earliest(dated, latest(latest(l.came, fileCame), l.onTime.dueFor(length)))
}

// ask waits for the answer no longer than the segment would for its turn.
func (l *backlog) ask(segments int, turn time.Time, lastDone <-chan struct{}) {
	e, began := l.encoder, time.Now()
	ctx, cancel := context.WithDeadline(context.WithoutCancel(e.ctx), earliest(turn, began.Add(askWithin)))
	defer cancel()
	go func() {
		select {
		case <-lastDone:
			cancel()
		case <-ctx.Done():
		}
	}()
	l.room = min(max(e.server.Pipeline.ReserveBacklog(ctx, e.request, segments), 0), segments)
	l.askingTook, l.expires = time.Since(began), time.Now().Add(deadlines.SegmentLength+onTimeSlack)
}
