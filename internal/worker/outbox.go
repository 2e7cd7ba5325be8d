package worker

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

const (
	// A message carries at most pieceBytes of output, or narrowPieceBytes on a link that has a window.
	pieceBytes, narrowPieceBytes = 256 << 10, 8 << 10
	// A gateway takes only so many pieces, so a piece may also be this share of what has gone of an output.
	pieceShare = 16
)

// Output waits in the outbox until its link is ready for it. So heartbeats and declines go ahead of it,
// a cancelled task's is never sent, and the oldest attempt finishes first. All of these need the worker's lock.

// post sends an attempt's new output or progress, as soon as the link is ready.
func (l *link) post(a *attempt) {
	if !slices.Contains(l.outbox, a) {
		l.outbox = append(l.outbox, a)
		slices.SortFunc(l.outbox, func(a, b *attempt) int { return a.beganAt.Compare(b.beganAt) })
	}
	l.flush()
}

func (l *link) flush() {
	for l.conn.Ready(l.wake) {
		for len(l.outbox) > 0 && !l.outbox[0].hasNews() {
			l.outbox = slices.Delete(l.outbox, 0, 1)
		}
		if len(l.outbox) == 0 {
			if l.window.cleared(time.Now(), l.held) {
				l.sendLoad()
			}
			return
		}
		l.outbox[0].sendNext()
	}
	l.window.waiting(time.Now(), l.held)
}

func (a *attempt) hasNews() bool {
	return a.unanswered > 0 && a.progressed || slices.ContainsFunc(a.tasks, func(t *task) bool { return !t.answered && t.receipt != nil })
}

// sendNext sends one message. The lowest rendition goes first, since a segment can be listed with that alone.
func (a *attempt) sendNext() {
	l := a.link
	budget := pieceBytes
	if l.window.limit > 0 {
		budget = narrowPieceBytes
	}
	for _, t := range a.tasks {
		budget = max(budget, t.sentBytes/pieceShare)
	}
	message, payload := &work.Progress{Attempt: a.id}, make([][]byte, 0, len(a.tasks))
	all := true
	for _, t := range slices.Backward(a.tasks) {
		if t.answered {
			continue
		}
		unsent := t.output[t.sentBytes:]
		if t.receipt != nil && len(unsent) <= budget {
			if len(payload)+len(message.Parts) == 0 { // Otherwise what has been taken for this message goes first.
				t.sendResult()
				return
			}
			all = false
			break
		}
		piece := unsent[:min(len(unsent), budget)]
		if all = all && len(piece) == len(unsent); len(piece) > 0 {
			message.Pieces = append(message.Pieces, work.Piece{Task: t.Task.ID, Bytes: uint32(len(piece))})
			payload, t.sentBytes, budget = append(payload, piece), t.sentBytes+len(piece), budget-len(piece)
		}
		message.Parts = append(message.Parts, t.takePartReceipts(t.sentBytes)...)
	}
	if all {
		a.sentMs, a.progressed = a.madeMs, false
	}
	message.Ms, message.Load = a.sentMs, l.load()
	l.send(work.KindProgress, message, payload...)
}

func (t *task) sendResult() {
	l := t.attempt.link
	t.end()
	l.window.delivered(time.Now(), t.attempt.beganAt, t.cost, l.w.capacity)
	l.sendResult(t.result(), t.sentBytes, t.takePartReceipts(len(t.output)))
	l.w.offerCredit()
}
