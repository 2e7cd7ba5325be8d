package audit

import (
	"net/http"
	"testing"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// slowTop adds a second rendition, which is listed with the first and is made at a time.
func (w *world) slowTop(t *testing.T, made record.Time) *record.Reply {
	t.Helper()
	w.run.Ladder = proof.DefaultLadder()[:2]
	outputs, err := w.segment.Outputs(w.run.Ladder)
	if err != nil {
		t.Fatal(err)
	}
	task, reply := w.work(honest, 10*ms, outputs[1])
	task.Rendition, reply.At, w.first.Received = 1, made, made+100*ms
	w.read(0, 0, made+100*ms, record.Entry{Hash: outputs[1]}).Rendition = 1
	return reply
}

// onTime has the worker "other" deliver jobs of another channel, long before.
func (w *world) onTime(n int) (last *record.Task) {
	w.run.Channels = append(w.run.Channels, record.Channel{Name: "sport"})
	for i := range n {
		last, _ = w.work(other, -9*sec, proof.Hash{1})
		last.Channel, last.Position = 1, proof.Position(i)
	}
	return last
}

func TestACancelExplainsOnlyAResultThatMayHaveFollowedItsListing(t *testing.T) {
	judge(t, []line{
		{"a result is void, though the listing was still far off", []rule{earnedStands}, func(w *world) mend {
			top := w.slowTop(t, 2*sec)
			task, _ := w.hedge()
			w.cancel(task, 460*ms)
			w.voidLast()
			return func() { top.At = 900 * ms }
		}},
		{"a check is void, though the listing needed it, unless it was a hedge", []rule{earnedStands}, func(w *world) mend {
			task, reply := w.work(other, 11*ms, w.right)
			w.cancel(task, 420*ms)
			w.voidLast()
			return func() { task.At, reply.At = 300*ms, 415*ms }
		}},
		{"a result is void, though its rendition was never listed", []rule{earnedStands}, func(w *world) mend {
			w.segment.Outcome, *w.entry = record.Gap, record.Entry{Gap: true}
			task, _ := w.hedge()
			w.cancel(task, 460*ms)
			w.voidLast()
			return func() { w.sever(other, 460*ms) }
		}},
		{"a late result is void, though 20 came on time", []rule{earnedStands}, func(w *world) mend {
			last := w.onTime(onTimePerLate)
			task, _ := w.hedge()
			w.cancel(task, 460*ms)
			w.voidLast()
			return func() { last.Gateway = 1 }
		}},
		{"40 on time cover two late results, not three", []rule{earnedStands}, func(w *world) mend {
			last := w.onTime(2*onTimePerLate + 1)
			w.cancel(last, -8*sec)
			first := w.events[len(w.events)-5].(*record.Task)
			task, _ := w.hedge()
			w.cancel(task, 460*ms)
			w.voidLast()
			return func() { w.cancel(first, -8*sec) }
		}},
		{"a result is void after a cut, though its link lasted", []rule{earnedStands}, func(w *world) mend {
			w.hedge()
			w.voidLast()
			w.cut(400*ms, sec, "other")
			return func() { w.disconnect(other, 2*sec) }
		}},
		{"a result is void after its gateway's pause, though its link lasted", []rule{earnedStands}, func(w *world) mend {
			w.hedge()
			w.voidLast()
			f := w.fault("pause", "gateway-1", 440*ms, 480*ms)
			return func() { f.Do = "kill" }
		}},
		{"a result is lost in a cut of other links", []rule{earnedStands}, func(w *world) mend {
			w.hedge()
			w.voidLast()
			w.disconnect(other, 4*sec)
			cut := w.cut(400*ms, 5*sec, "other", "gateway-2", "ledger-1")
			return func() { cut.Others[0] = "gateway-1" }
		}},
		{"a result is lost while another link is full", []rule{earnedStands}, func(w *world) mend {
			w.hedge()
			w.voidLast()
			w.disconnect(other, 4*sec)
			w.run.Narrow = []record.Cut{{Nodes: []string{"honest"}, Ended: 5 * sec}}
			return func() { w.run.Narrow[0].Nodes[0] = "other" }
		}},
		{"a differing result is ignored, though the listing was still far off", []rule{passedChecks}, func(w *world) mend {
			w.falsify()
			top := w.slowTop(t, 2*sec)
			task, _ := w.hedge()
			w.cancel(task, 460*ms)
			return func() { top.At = 900 * ms; w.collude() }
		}},
		{"a differing result is ignored, because its push failed", []rule{passedChecks}, func(w *world) mend {
			w.falsify()
			w.segment.Sent = -sec
			w.work(other, -900*ms, w.right)
			w.failPush(-sec, 0)
			return func() { w.fault("kill", "gateway-1", -100*ms, 0) }
		}},
		{"a check is cancelled and the first result listed, unless it was a hedge", []rule{checkAwaited}, func(w *world) mend {
			task := w.abandon(other, 11*ms, 420*ms)
			return func() { task.At = 300 * ms }
		}},
		{"a caught worker's check is cancelled after the result", []rule{checkAwaited}, func(w *world) mend {
			task := w.abandon(other, 5*ms, 420*ms)
			w.banEarly(t, 2*ms)
			return func() { w.cancel(task, 9*ms) }
		}},
		{"a check is cancelled, unless that was before the result", []rule{checkAwaited}, func(w *world) mend {
			task := w.abandon(other, 5*ms, 420*ms)
			return func() { w.cancel(task, 9*ms) }
		}},
		{"an output that failed its check is listed after a resend", []rule{passedChecks}, func(w *world) mend {
			w.falsify()
			w.segment.Sent = -2 * sec
			_, wrong := w.work(honest, -2*sec, w.reply.Output)
			wrong.Quality = record.Wrong
			check, _ := w.work(other, -2*sec, w.right)
			w.failPush(-2*sec, 0)
			w.task.Gateway = 1
			return func() { w.cancel(check, -sec); w.sever(other, -1500*ms) }
		}},
	})
}

func TestTwoDeathsExplainOnlyTheLossOfWhatTheyHeld(t *testing.T) {
	lose := func(w *world) {
		w.run.Gateways = append(w.run.Gateways, "gateway-4")
		w.fetch(3, 11*sec, http.StatusNotFound)
		w.read(3, 12*sec, 13*sec, *w.entry)
	}
	judge(t, []line{
		{"the gateway that listed it is alive", []rule{fetchable}, func(w *world) mend {
			lose(w)
			w.fault("kill", "gateway-2", 5*sec, 20*sec)
			f := w.fault("kill", "gateway-3", 5*sec, 20*sec)
			return func() { f.Node = "gateway-1" }
		}},
		{"one was dead before the bytes were made", []rule{fetchable}, func(w *world) mend {
			lose(w)
			w.fault("kill", "gateway-1", 2*sec, 20*sec)
			f := w.fault("kill", "gateway-2", 300*ms, 20*sec)
			return func() { f.Began = sec }
		}},
		{"there was time for a new copy", []rule{fetchable}, func(w *world) mend {
			lose(w)
			w.fault("kill", "gateway-1", 2*sec, 20*sec)
			w.fault("kill", "gateway-2", 9*sec, 20*sec)
			return func() { w.cut(sec, 9*sec, "gateway-2", "gateway-3", "gateway-4") }
		}},
		{"a cut of a worker explains no failed fetch", []rule{fetchable}, func(w *world) mend {
			w.fetch(2, 2*sec, http.StatusServiceUnavailable)
			w.read(1, 3*sec, 4*sec, *w.entry)
			cut := w.cut(sec, 5*sec, "other", "gateway-3")
			return func() { cut.Nodes[0] = "gateway-1" }
		}},
	})
}

func TestACutExplainsOnlyWhatCrossedIt(t *testing.T) {
	ban := func(w *world, by record.Time) {
		w.catch()
		add(w, &record.Ban{Worker: other, After: by - ms, By: by})
	}
	judge(t, []line{
		{"a task comes long after its link was cut", []rule{banHolds}, func(w *world) mend {
			ban(w, sec)
			task := w.feed(t, 900*ms, 27*sec)
			w.cut(900*ms, 26*sec, "gateway-1")
			return func() { task.At = 10800 * ms }
		}},
		{"a task is read long after its worker woke", []rule{banHolds}, func(w *world) mend {
			ban(w, sec)
			w.feed(t, 900*ms, 27*sec)
			f := w.fault("pause", "other", 900*ms, 8*sec)
			return func() { f.Ended = 27 * sec }
		}},
		{"a cheat gets work while its referee is cut from the ledger", []rule{cheatBanned, banHolds}, func(w *world) mend {
			ban(w, 21*sec)
			w.feed(t, 18*sec, 18*sec)
			cut := w.cut(0, 20*sec, "referee", w.run.Ledgers...)
			return func() { cut.Others, cut.Began = nil, 800*ms }
		}},
		{"a ban is late during a cut of other nodes", []rule{cheatBanned}, func(w *world) mend {
			ban(w, 21*sec)
			cut := w.cut(sec, 20*sec, "gateway-3")
			return func() { cut.Nodes[0] = "referee" }
		}},
		{"a cheat gets work while the ledger is down, from a gateway that heard the verdict", []rule{banHolds}, func(w *world) mend {
			ban(w, 21*sec)
			w.feed(t, 18*sec, 18*sec)
			w.stopLedger(sec, 17*sec)
			return func() { w.fault("kill", "gateway-1", 3*sec, 4*sec) }
		}},
		{"a ban is late by a second on a ledger that is slow to answer, but draws its rounds", []rule{cheatBanned}, func(w *world) mend {
			ban(w, 13*sec)
			w.changeDraws(func(at record.Time) record.Time { return max(at, 12*sec) })
			return func() { w.changeDraws(func(at record.Time) record.Time { return at + 12*sec }) }
		}},
		{"a cheat gets work while a starved ledger draws no round", []rule{banHolds}, func(w *world) mend {
			ban(w, 21*sec)
			w.delayDraws(sec, 17*sec)
			task := w.feed(t, 10*sec, 15*sec)
			return func() { task.At = 10 * sec }
		}},
		{"a referee dies long after its finding", []rule{cheatBanned}, func(w *world) mend {
			w.catch()
			f := w.fault("kill", "referee", 4*sec, 9*sec)
			return func() { f.Began = sec }
		}},
		{"a gap is late during a cut of a worker", []rule{gapOnTime}, func(w *world) mend {
			w.leaveOpen(t, 2*sec, 2*sec)
			late := w.read(1, 9*sec, 9*sec+ms, *w.entry)
			w.cut(7*sec, 20*sec, "honest")
			return func() { late.Sent = 7 * sec }
		}},
	})
}

// stopLedger kills every ledger node, so that no round is drawn for a time.
func (w *world) stopLedger(from, to record.Time) {
	w.run.Outages = []record.Cut{{Nodes: w.run.Ledgers, Began: from, Ended: to}}
	w.delayDraws(from, to)
}

func (w *world) delayDraws(from, to record.Time) {
	w.changeDraws(func(at record.Time) record.Time {
		if at > from {
			return at + to - from
		}
		return at
	})
}

// changeDraws moves the times at which the lab saw them.
func (w *world) changeDraws(change func(record.Time) record.Time) {
	for _, e := range w.events {
		if draw, ok := e.(*record.Draw); ok {
			draw.At = change(draw.At)
		}
	}
}

// unpaidWinner has the task of the winning ticket end with no result.
func (w *world) unpaidWinner() {
	w.work(other, 500*ms, w.right)
	w.first.Received = sec
	w.drop(w.reply)
	w.cancel(w.task, 400*ms)
	add(w, &record.Acknowledgement{TaskKey: w.task.TaskKey, At: 400 * ms})
}

// lose adds a second segment that nobody took.
func (w *world) lose(t *testing.T, due record.Time) *record.Segment {
	t.Helper()
	segment, _ := w.send(t, 1, 1)
	segment.Due, segment.Sent, segment.Answered, segment.Outcome = due, due, due+sec, record.Unknown
	return segment
}

func TestABroadcasterDoesNotPayForTheNetworksTrouble(t *testing.T) {
	judge(t, []line{
		{"a segment is bought again after a failed push", []rule{boughtOnce}, func(w *world) mend {
			w.failPush(0, 700*ms)
			task, _ := w.work(other, 750*ms, w.right)
			return func() { w.drop(task) }
		}},
		{"another gateway buys it after a push that failed for no cause", []rule{boughtOnce}, func(w *world) mend {
			w.first.Received = 2 * sec
			task, _ := w.work(other, 750*ms, w.right)
			task.Gateway = 1
			w.failPush(0, 700*ms)
			return func() { w.cut(600*ms, 5*sec, "gateway-1", "ledger-2") }
		}},
		{"two gateways buy it, though the first was only slow and silent, and had no fault", []rule{boughtOnce}, func(w *world) mend {
			task, _ := w.work(other, 420*ms, w.right)
			task.Gateway = 1
			w.segment.Answered = sec
			w.silence(0, 400*ms)
			return func() { w.fault("pause", "gateway-1", 0, 400*ms) }
		}},
		{"a checked job is bought a third time, unless the check was lost", []rule{boughtOnce}, func(w *world) mend {
			w.work(other, 11*ms, w.right)
			w.work(honest, 2*sec, w.right)
			return func() { w.sever(other, 420*ms) }
		}},
		{"a cancelled task is paid, unless its gateway died", []rule{unearnedVoid}, func(w *world) mend {
			w.unpaidWinner()
			return func() { w.fault("kill", "gateway-1", sec, 2*sec) }
		}},
		{"a ticket that no worker read is paid, unless its gateway died", []rule{unearnedVoid}, func(w *world) mend {
			w.drop(w.task)
			w.work(other, 20*ms, w.right)
			return func() { w.fault("kill", "gateway-1", sec, 2*sec) }
		}},
		{"a task with no result is paid, unless a referee found its source damaged", []rule{unearnedVoid}, func(w *world) mend {
			w.unpaidWinner()
			_, reply := w.work(referee, 300*ms, proof.Hash{})
			reply.Quality, reply.Cause = record.Declined, uint8(work.Failed)
			return func() { reply.Cause = uint8(work.BadSource) }
		}},
		{"short books explain no missing void", []rule{unearnedVoid}, func(w *world) mend {
			w.unpaidWinner()
			w.ledger.Rules.BookRounds = 5
			w.cut(300*ms, 9*sec, "honest")
			return func() { w.cut(300*ms, 9*sec, "gateway-1", "ledger-1") }
		}},
		{"a cancelled task is not void at the draw", []rule{unearnedVoid}, func(w *world) mend {
			w.abandon(other, 300*ms, 420*ms).Book.Draw = 6
			b := w.ledger.Books[1]
			b.Draw, b.State = 6, tombolav1.Book_STATE_RETURNED
			return func() { w.voidLast() }
		}},
		{"work begins on a segment that is over 6 s old", []rule{listable}, func(w *world) mend {
			task := w.feed(t, 2*sec, 9*sec)
			return func() { task.At = 7 * sec }
		}},
		{"work begins on a position that was decided", []rule{listable}, func(w *world) mend {
			task := w.abandon(honest, 2*sec, 3*sec)
			task.Gateway = 1
			return func() { task.At = 400 * ms }
		}},
		{"a gateway that has long been cut from the ledger begins work", []rule{listable}, func(w *world) mend {
			w.feed(t, 5*sec, 5*sec)
			cut := w.cut(2*sec, 20*sec, "gateway-1", w.run.Ledgers...)
			return func() { cut.Others = cut.Others[1:] }
		}},
		{"a gateway with nowhere to keep a copy begins work", []rule{listable}, func(w *world) mend {
			w.feed(t, 5*sec, 5*sec)
			cut := w.cut(2*sec, 20*sec, "gateway-1", "gateway-2", "gateway-3")
			return func() { cut.Ended = 7 * sec }
		}},
		{"a death costs a later segment", []rule{deathIsCheap}, func(w *world) mend {
			w.lose(t, 8*sec)
			f := w.fault("kill", "gateway-2", 3*sec, 20*sec)
			return func() { f.Began = 8500 * ms }
		}},
	})
}
