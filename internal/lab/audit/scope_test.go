package audit

import (
	"net/http"
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// Each record has one slow playlist, at a gateway that has no part in its violation. The change moves it to one that has.
func TestASlowGatewayExcusesNoOther(t *testing.T) {
	slowAt := func(w *world, gateway uint16, at record.Time) *record.Playlist {
		slow := w.read(gateway, at, at+sec, *w.entry)
		slow.Blocking = false
		return slow
	}
	judge(t, []line{
		{"a fetch times out", []rule{fetchable}, func(w *world) mend {
			slow := slowAt(w, 2, sec)
			w.fetch(1, sec, 0).Received = 3 * sec
			w.read(1, 4*sec, 4*sec+ms, *w.entry)
			return func() { slow.Gateway = 1 }
		}},
		{"a fetch times out, and the holder may be the slow one", []rule{fetchable}, func(w *world) mend {
			slow := slowAt(w, 2, sec)
			w.fetch(1, sec, 0).Received = 3 * sec
			w.read(1, 4*sec, 4*sec+ms, *w.entry)
			return func() { slow.Gateway = 0 }
		}},
		{"a link ends with a result unpaid", []rule{earnedStands}, func(w *world) mend {
			slow := slowAt(w, 1, 600*ms)
			w.hedge()
			w.voidLast()
			w.disconnect(other, 460*ms)
			return func() { slow.Gateway = 0 }
		}},
		{"a source is closed", []rule{closedForCause}, func(w *world) mend {
			w.stream()
			w.closeEarly()
			slow := w.read(1, -1900*ms, -700*ms)
			slow.Blocking, slow.Status = false, http.StatusOK
			return func() { slow.Gateway = 0 }
		}},
	})
}

// A gateway drops what a convict sends, and what it has of it, so that is compared with nothing.
func TestAConvictsDiscardedResultIsNoCheck(t *testing.T) {
	differ := func(w *world) *record.Reply {
		w.falsify()
		_, reply := w.hedge()
		reply.Quality, reply.Output = record.Wrong, proof.Hash{8}
		return reply
	}
	judge(t, []line{
		{"a referee finds it wrong", []rule{passedChecks}, func(w *world) mend {
			differ(w)
			found := add(w, &record.Finding{Referee: referee, Cheat: w.run.Workers[other].Key, At: 2 * sec})
			add(w, &record.Ban{Worker: other, After: 2 * sec, By: 3 * sec})
			return func() { found.At = 350 * ms }
		}},
		{"it is banned between its result and the other", []rule{passedChecks}, func(w *world) mend {
			differ(w).At = 310 * ms
			ban := add(w, &record.Ban{Worker: other, After: 2 * sec, By: 3 * sec})
			return func() { ban.After = 350 * ms }
		}},
	})
}

// The playlist group keeps a dispute, so it also stops the gateway that had the segment first.
func TestADisputeHoldsAtEveryGateway(t *testing.T) {
	judge(t, []line{
		{"the first gateway lists what the second has disputed", []rule{passedChecks}, func(w *world) mend {
			w.falsify()
			w.reply.At, w.first.Received = 2*sec, 2100*ms
			task, reply := w.work(referee, 500*ms, w.right)
			w.drop(reply)
			task.Gateway, task.Claims = 1, []record.Claim{{Worker: w.run.Workers[other].Key, Output: w.reply.Output}}
			return func() { task.At = 1600 * ms }
		}},
	})
}

// At 80 ms, three timeouts come to 1.96 s.
func TestALossyLineExcusesOnlyAFewTimeouts(t *testing.T) {
	judge(t, []line{
		{"a task is read long after its segment was due", []rule{listable}, func(w *world) mend {
			w.run.Lossy = map[string]time.Duration{"other": 80 * ms}
			task := w.feed(t, 2*sec, 10600*ms)
			return func() { task.At = 10400 * ms }
		}},
		{"a result is void, and its link ended long after it", []rule{earnedStands}, func(w *world) mend {
			w.run.Lossy = map[string]time.Duration{"other": 80 * ms}
			w.hedge()
			w.voidLast()
			end := add(w, &record.Disconnect{Worker: other, At: 3 * sec})
			return func() { end.At = 2800 * ms }
		}},
		{"another worker's line is no excuse", []rule{listable}, func(w *world) mend {
			w.run.Lossy = map[string]time.Duration{"honest": 80 * ms}
			w.feed(t, 2*sec, 10*sec)
			return func() { w.run.Lossy["other"] = 80 * ms }
		}},
	})
}

// A read waits at a gateway while there is no leader, and may be a new one's first answer.
func TestEvenANewLeadersFirstAnswerMustHaveItsGaps(t *testing.T) {
	judge(t, []line{
		{"a gap is late, though a node returned while the read waited", []rule{gapOnTime}, func(w *world) mend {
			w.leaveOpen(t, 2*sec, 2*sec)
			waited := w.read(1, 15*sec, 16*sec, *w.entry)
			w.fault("kill", "ledger-2", 7*sec, 15200*ms)
			return func() { waited.Sent = 7500 * ms }
		}},
	})
}

// A link that is aborted takes with it the cancel that was queued behind the source.
func TestAResultThatWasSentAfterItsListingIsLateWithNoCancel(t *testing.T) {
	judge(t, []line{
		{"it is void, and its link ends later", []rule{earnedStands}, func(w *world) mend {
			_, reply := w.hedge()
			w.voidLast()
			w.disconnect(other, 3*sec)
			return func() { reply.At = 600 * ms }
		}},
		{"it is void, and its link lasts", []rule{earnedStands}, func(w *world) mend {
			_, reply := w.hedge()
			reply.At = 600 * ms
			w.voidLast()
			return func() { w.disconnect(other, 3*sec) }
		}},
	})
}

// A gateway that is given a whole segment may take its position, and buy nothing. The first must then check what it has.
func TestACheckMayFollowAFailedPushOnlyIfAnotherGatewayHadTheSegment(t *testing.T) {
	again := func(w *world, worker uint32) *record.Task {
		w.first.Received = 4 * sec
		w.failPush(0, 2*sec)
		task, _ := w.work(worker, 3*sec, w.right)
		return task
	}
	elsewhere := func(w *world, sent record.Time) *record.PushAttempt {
		return add(w, &record.PushAttempt{Path: push.PathSegment, Gateway: 1, Sent: sent, Received: sent + 100*ms})
	}
	judge(t, []line{
		{"the other gateway had only its start", []rule{boughtOnce}, func(w *world) mend {
			again(w, other)
			try := elsewhere(w, -sec)
			return func() { try.Sent, try.Received = 2*sec, 2100*ms }
		}},
		{"the same operator runs it again", []rule{boughtOnce}, func(w *world) mend {
			again(w, other)
			elsewhere(w, 2*sec)
			w.run.Workers[other].Operator = 0
			return func() { w.run.Workers[other].Operator = 1 }
		}},
	})
}

func TestALackOfCPUExcusesNoPurchase(t *testing.T) {
	judge(t, []line{
		{"a second gateway buys it after a push to a slow one failed", []rule{boughtOnce}, func(w *world) mend {
			w.read(0, 100*ms, 1100*ms, *w.entry).Blocking = false
			add(w, &record.PushAttempt{Path: push.PathSegment, Received: sec})
			task, _ := w.work(other, 420*ms, w.right)
			task.Gateway = 1
			return func() { w.fault("pause", "gateway-3", 0, sec) }
		}},
		{"a slow gateway begins what is already due", []rule{listable}, func(w *world) mend {
			w.read(0, 8*sec, 9*sec, *w.entry).Blocking = false
			w.feed(t, 2*sec, 9*sec)
			return func() { w.fault("pause", "other", 2*sec, 9*sec) }
		}},
	})
}
