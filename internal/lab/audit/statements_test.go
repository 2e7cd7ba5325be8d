package audit

import (
	"testing"

	"github.com/stretchr/testify/assert"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// stream has the first segment leave frame by frame, from 2 s before it is due. Its task is still the one that has it whole.
func (w *world) stream() {
	w.streamed[w.segment], w.segment.Began = true, -2*sec
}

// follow has a task begin at the header, and end with a trailer for the first segment.
func (w *world) follow(task *record.Task, began, ended record.Time) *record.Trailer {
	w.streamed[task], task.At = true, began
	return add(w, &record.Trailer{TaskKey: task.TaskKey, At: ended, DurationMs: 2000, FrameRate: 30_000, Source: w.segment.Source.Hash})
}

// closeEarly has the worker "other" follow the first segment, and sign for the 500 ms of it that the gateway closed.
func (w *world) closeEarly() (*record.Task, *record.Trailer, *record.Reply) {
	task, reply := w.work(other, 0, proof.Hash{7})
	trailer := w.follow(task, -1980*ms, -500*ms)
	trailer.DurationMs, trailer.Source, reply.At = 500, proof.Hash{8}, -480*ms
	return task, trailer, reply
}

// stop has the first segment's sender stop after 500 ms, so that it is a gap.
func (w *world) stop() {
	w.stream()
	add(w, &record.Mishap{Kind: record.Stopped, At: -1500 * ms})
	w.segment.Outcome, *w.entry, w.first.Received = record.Unknown, record.Entry{Gap: true}, 6*sec
	w.drop(w.task)
	w.leaveUnpaid(tombolav1.Book_STATE_RETURNED)
}

// charge has the worker "other" ask 100 for a whole segment of the first rendition, by making the picture just wide enough.
func (w *world) charge() {
	w.ledger.Workers = []*tombolav1.Worker{{Key: w.run.Workers[other].Key[:], Rate: 25}}
	c := &w.run.Channels[0]
	for c.Width, c.Height = 720, 720; work.Final(&proof.Source{DurationMs: 2000, FrameRate: 30_000}, c.Width, c.Height, 1).Price(25, w.run.Ladder[0]) < 100; {
		c.Width++
	}
}

func TestOnlyWhatTheBroadcasterSignedIsListed(t *testing.T) {
	unsigned := func(kind record.MishapKind) func(w *world) mend {
		return func(w *world) mend {
			m := add(w, &record.Mishap{Kind: kind})
			return func() { w.drop(m) }
		}
	}
	judge(t, []line{
		{"a listing comes before its trailer", []rule{trailerFirst}, func(w *world) mend {
			w.stream()
			w.segment.Sent = 501 * ms
			return func() { w.segment.Sent = 499 * ms }
		}},
		{"a segment that stopped is listed", []rule{trailerFirst}, unsigned(record.Stopped)},
		{"a segment whose trailer signs other bytes is listed", []rule{trailerFirst}, unsigned(record.Missigned)},
		{"the output of a closed source is listed", []rule{signedOutput}, func(w *world) mend {
			w.stream()
			_, _, reply := w.closeEarly()
			w.segment.Lag, reply.Quality, w.entry.Hash = 3*sec, record.Wrong, reply.Output
			return func() { w.entry.Hash = w.right }
		}},
		{"a differing result is a check, unless it was for a closed source", []rule{passedChecks}, func(w *world) mend {
			w.stream()
			w.falsify()
			_, trailer, _ := w.closeEarly()
			w.segment.Lag, trailer.Source = 3*sec, w.segment.Source.Hash
			return func() { trailer.Source = proof.Hash{8} }
		}},
		{"a check that began at the header is cancelled", []rule{checkAwaited}, func(w *world) mend {
			w.stream()
			w.follow(w.task, -1980*ms, 0)
			check := w.abandon(other, 0, 420*ms)
			w.follow(check, -1979*ms, 0)
			return func() { check.At = -sec }
		}},
	})
}

func TestAPositionWithNoTrailerIsAGapSixSecondsAfterItsNominalEnd(t *testing.T) {
	judge(t, []line{
		{"its sender stopped", []rule{gapOnTime}, func(w *world) mend {
			w.stop()
			w.closeEarly()
			w.first.Received = 8 * sec
			r := w.read(1, 6600*ms, 6601*ms)
			return func() { r.Sent = 5900 * ms }
		}},
		{"its sender vanished", []rule{gapOnTime}, func(w *world) mend {
			w.drop(w.leaveOpen(t, 2*sec, 2*sec))
			w.streamed[w.events[len(w.events)-1]] = true
			r := w.read(1, 10600*ms, 11*sec, *w.entry)
			return func() { r.Sent = 9900 * ms }
		}},
	})
}

func TestPayEndsAtTheFramesThatWereSent(t *testing.T) {
	closed := func(w *world) (*record.Task, *record.Trailer, *record.Repay) {
		w.stop()
		w.charge()
		task, trailer, _ := w.closeEarly()
		repay := add(w, &record.Repay{TaskKey: task.TaskKey, At: trailer.At, Book: task.Book})
		repay.Slice.Offset, repay.Slice.Size = 1, 24
		return task, trailer, repay
	}
	judge(t, []line{
		{"a whole segment has another price", []rule{rightPrice}, func(w *world) mend {
			w.charge()
			task, _ := w.hedge()
			task.Slice.Size = 99
			return func() { task.Slice.Size = 100 }
		}},
		{"a ticket is for a smaller picture than the channel's", []rule{rightPrice}, func(w *world) mend {
			w.charge()
			task, _ := w.hedge()
			task.Slice.Size = 100
			w.run.Channels[0].Width *= 2
			return w.charge
		}},
		{"a closed source keeps too much of its first ticket", []rule{unearnedVoid}, func(w *world) mend {
			task, _, repay := closed(w)
			w.drop(repay)
			b := w.ledger.Books[1]
			task.Slice.Size, task.Book.Draw, b.Draw, b.State = 100, 6, 6, tombolav1.Book_STATE_RETURNED
			b.Voids, b.VoidTotal = []*tombolav1.Slice{{Offset: 26, Size: 74}}, 74
			return func() { b.Voids, b.VoidTotal = []*tombolav1.Slice{{Offset: 25, Size: 75}}, 75 }
		}},
		{"too much of the first ticket is void", []rule{earnedStands}, func(w *world) mend {
			task, _, repay := closed(w)
			w.drop(repay)
			void := &tombolav1.Slice{Offset: 24, Size: 76}
			task.Slice.Size, w.ledger.Books[1].Voids = 100, []*tombolav1.Slice{void}
			return func() { void.Offset, void.Size = 25, 75 }
		}},
		{"the second ticket is too expensive", []rule{rightPrice}, func(w *world) mend {
			_, _, repay := closed(w)
			repay.Slice.Size = 25
			return func() { repay.Slice.Size = 24 }
		}},
		{"the second ticket is too cheap", []rule{rightPrice}, func(w *world) mend {
			_, _, repay := closed(w)
			repay.Slice.Size = 23
			return func() { repay.Slice.Size = 24 }
		}},
		{"a statement names more than was sent", []rule{rightPrice}, func(w *world) mend {
			_, trailer, repay := closed(w)
			trailer.DurationMs, repay.Slice.Size = 600, 29
			return func() { trailer.DurationMs, repay.Slice.Size = 500, 24 }
		}},
		{"the second ticket overlaps the first", []rule{issuedOnce}, func(w *world) mend {
			_, _, repay := closed(w)
			repay.Slice.Offset = 0
			return func() { repay.Slice.Offset = 1 }
		}},
		{"the second ticket of a task with no result stands at the draw", []rule{unearnedVoid}, func(w *world) mend {
			w.stop()
			w.charge()
			task, trailer, reply := w.closeEarly()
			w.drop(reply)
			repay := add(w, &record.Repay{TaskKey: task.TaskKey, At: trailer.At, Book: task.Book})
			repay.Slice.Offset, repay.Slice.Size = 1, 24
			add(w, &record.Cancel{TaskKey: task.TaskKey, At: repay.At})
			add(w, &record.Acknowledgement{TaskKey: task.TaskKey, At: repay.At})
			b := w.ledger.Books[1]
			task.Book.Draw, repay.Book.Draw, b.Draw, b.State = 6, 6, 6, tombolav1.Book_STATE_RETURNED
			b.Voids, b.VoidTotal = []*tombolav1.Slice{{Size: 1}}, 1
			return func() { b.Voids, b.VoidTotal = []*tombolav1.Slice{{Size: 25}}, 25 }
		}},
		{"the second ticket is void", []rule{earnedStands}, func(w *world) mend {
			closed(w)
			w.ledger.Books[1].Voids = []*tombolav1.Slice{{Offset: 1, Size: 24}}
			return func() { w.ledger.Books[1].Voids = nil }
		}},
		{"the first ticket is void beside a second", []rule{earnedStands}, func(w *world) mend {
			closed(w)
			w.ledger.Books[1].Voids = []*tombolav1.Slice{{Size: 1}}
			return func() { w.ledger.Books[1].Voids = nil }
		}},
		{"a source that stopped is never closed", []rule{closedForPay}, func(w *world) mend {
			w.stop()
			task := w.abandon(other, -1980*ms, 0)
			w.streamed[task] = true
			return func() { w.fault("kill", "gateway-1", -sec, sec) }
		}},
	})
}

func TestATrailerIsNotTakenForAnotherPositionsThoughTheirTasksCameInOneInstant(t *testing.T) {
	log := newWorkLog()
	for serial, position := range []proof.Position{10, 10, 9} {
		log.note(&record.Task{TaskKey: record.TaskKey{Serial: uint64(serial)}, At: sec, Position: position})
	}
	assert.Equal(t, []record.TaskKey{{Serial: 0}, {Serial: 1}}, log.assignment(record.TaskKey{}))
}

func TestOnlyItsSenderCanCostASegmentTwice(t *testing.T) {
	elsewhere := func(w *world) {
		w.stream()
		w.follow(w.task, -1980*ms, 0)
		w.reply.At, w.segment.Answered = 50*ms, 100*ms
		task, reply := w.work(other, 0, w.right)
		w.follow(task, -sec, 0)
		task.Gateway, reply.At = 1, 60*ms
	}
	judge(t, []line{
		{"a source is closed though its sender kept up", []rule{closedForCause}, func(w *world) mend {
			w.stream()
			w.closeEarly()
			w.segment.Lag = 2600 * ms
			return func() { w.segment.Lag = 3 * sec }
		}},
		{"a source is closed, and its sender had vanished at another position", []rule{closedForCause}, func(w *world) mend {
			w.stream()
			w.closeEarly()
			m := add(w, &record.Mishap{Kind: record.Vanished, Index: 9, Position: 1, At: -sec})
			return func() { m.Position = 0 }
		}},
		{"a source that was closed is bought whole when it is over 6 s old", []rule{listable}, func(w *world) mend {
			w.stop()
			w.closeEarly()
			task := w.abandon(honest, 7*sec, 8*sec)
			return func() { task.At = 5 * sec }
		}},
		{"a source is followed and closed again after a failed push, and is not just checked late", []rule{boughtOnce}, func(w *world) mend {
			w.stop()
			w.closeEarly()
			w.failPush(-2*sec, 0)
			task, trailer, reply := w.closeEarly()
			task.At, trailer.At, reply.At = sec, 2*sec, 2100*ms
			return func() { trailer.At = sec + ms }
		}},
		{"a third copy begins just after two agree, and is never cancelled", []rule{boughtOnce}, func(w *world) mend {
			w.work(other, 11*ms, w.right)
			third, reply := w.work(honest, 420*ms, w.right)
			reply.At = sec
			return func() { w.cancel(third, sec+ms) }
		}},
		{"two gateways stream it at once, unless the first was paused", []rule{boughtOnce}, func(w *world) mend {
			elsewhere(w)
			return func() { w.fault("pause", "gateway-1", -1950*ms, -1900*ms) }
		}},
		{"a long push is no cause to leave a gateway, and nor is a short silence", []rule{boughtOnce}, func(w *world) mend {
			elsewhere(w)
			w.failPush(-2*sec, 100*ms)
			w.silence(-1900*ms, -sec)
			return func() { w.cut(-1900*ms, -sec, "gateway-1", record.Audience) }
		}},
		{"nor is a short silence cause to close a source", []rule{closedForCause}, func(w *world) mend {
			w.stream()
			w.closeEarly()
			w.silence(-1900*ms, -sec)
			return func() { w.fault("pause", "gateway-1", -1900*ms, -sec) }
		}},
		{"workers that were left waiting do not explain a lost segment", []rule{deathIsCheap}, func(w *world) mend {
			w.leaveOpen(t, 8*sec, 6*sec).Answered = 9 * sec
			task := w.events[len(w.events)-1]
			w.fault("kill", "gateway-2", 3*sec, 20*sec)
			w.streamed[task] = true
			return func() { w.streamed[task] = false }
		}},
	})
}
