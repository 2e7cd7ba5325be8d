package audit

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// A line makes a record that breaks some rules, and then one small change that makes it keep them all.
type line struct {
	name   string
	breaks []rule
	setUp  func(w *world) mend
}

type mend = func()

func TestTheLineBetweenBrokenAndKept(t *testing.T) {
	const escrowed, returned = tombolav1.Book_STATE_ESCROWED, tombolav1.Book_STATE_RETURNED
	judge(t, []line{
		{"a playlist cannot be read", []rule{wellFormed}, func(w *world) mend {
			r := w.read(1, sec, 2*sec, *w.entry)
			r.Malformed = "no header"
			return func() { r.Malformed = "" }
		}},
		{"segments change places", []rule{inOrder}, func(w *world) mend {
			w.drop(w.segment)
			_, w.entry.Hash = w.send(t, 0, 5)
			w.reply.Output = w.entry.Hash
			_, output := w.send(t, 1, 4)
			task, _ := w.work(other, 20*ms, output)
			task.Position = 1
			r := w.read(0, sec, 2*sec, *w.entry, record.Entry{Position: 1, Named: 1, Hash: output})
			return func() { w.drop(r) }
		}},
		{"gateways differ on a discontinuity", []rule{oneHistory}, func(w *world) mend {
			r := w.read(1, sec, 2*sec, record.Entry{Hash: w.right, Discontinuity: true})
			return func() { r.Changes[0].Discontinuity = false }
		}},
		{"a read shows less, unless it overlaps", []rule{neverLess}, func(w *world) mend {
			r := w.read(1, 501*ms, sec)
			return func() { r.Sent = 499 * ms }
		}},
		{"a read shows less, unless clocks differ", []rule{neverLess}, func(w *world) mend {
			w.read(1, 600*ms, sec)
			return func() { w.run.ClockError = 250 * ms }
		}},
		{"a gateway denies a playlist", []rule{neverLess}, func(w *world) mend {
			r := w.read(1, sec, 2*sec)
			r.Status = http.StatusNotFound
			return func() { r.Status = http.StatusServiceUnavailable }
		}},
		{"a gap is late", []rule{gapOnTime}, func(w *world) mend {
			task, _ := w.work(other, 2*sec, proof.Hash{1})
			task.Position = 1
			late := w.read(1, 9*sec, 10*sec, *w.entry)
			return func() { late.Sent = 7 * sec }
		}},
		{"an output is made too late", []rule{listedOnTime, listable}, func(w *world) mend {
			w.segment.Due = -7 * sec
			return func() { w.segment.Due = -5 * sec }
		}},
		{"a gap is filled", []rule{gapStays}, func(w *world) mend {
			w.segment.Outcome = record.Gap
			return func() { w.segment.Outcome = record.Unknown }
		}},
		{"an output is malformed, not just wrong", []rule{signedOutput}, func(w *world) mend {
			w.falsify()
			w.reply.Quality = record.Malformed
			return func() { w.reply.Quality = record.Wrong }
		}},
		{"a hedge that differs is ignored, unless it crossed its cancel once two workers had agreed", []rule{passedChecks}, func(w *world) mend {
			w.falsify()
			task, reply := w.hedge()
			add(w, &record.Cancel{TaskKey: task.TaskKey, At: reply.At + ms})
			return w.collude
		}},
		{"a disputed output is listed, unless by another gateway", []rule{passedChecks}, func(w *world) mend {
			w.falsify()
			task, reply := w.work(referee, 420*ms, w.right)
			w.drop(reply)
			task.Claims = []record.Claim{{Worker: w.run.Workers[honest].Key, Output: w.reply.Output}}
			return func() { task.Gateway = 1 }
		}},
		{"a disputed output is listed, unless the dispute followed a cancelled run's result", []rule{passedChecks}, func(w *world) mend {
			w.falsify()
			late, result := w.hedge()
			add(w, &record.Cancel{TaskKey: late.TaskKey, At: result.At + ms})
			task, reply := w.work(referee, result.At+2*ms, w.right)
			w.drop(reply)
			task.Claims = []record.Claim{{Worker: w.run.Workers[honest].Key, Output: w.reply.Output}}
			made := w.reply.At
			w.reply.At = task.At + ms
			return func() { w.reply.At = made; w.collude() }
		}},
		{"a dispute follows another result, which was not cancelled", []rule{passedChecks}, func(w *world) mend {
			w.falsify()
			late, result := w.hedge()
			result.Quality = record.Malformed
			task, reply := w.work(referee, result.At+2*ms, w.right)
			w.drop(reply)
			task.Claims = []record.Claim{{Worker: w.run.Workers[honest].Key, Output: w.reply.Output}}
			return func() { add(w, &record.Cancel{TaskKey: late.TaskKey, At: result.At + ms}) }
		}},
		{"other bytes are served", []rule{rightBytes}, func(w *world) mend {
			f := w.fetch(1, sec, http.StatusOK)
			f.Got = proof.Hash{1}
			return func() { f.Got = f.Listed }
		}},
		{"a proof is not one", []rule{proofHolds}, func(w *world) mend {
			p := add(w, &record.Proof{Request: record.Request{Status: http.StatusOK}, Body: []byte("x")})
			return func() { w.drop(p) }
		}},
		{"tickets overlap by one", []rule{issuedOnce}, func(w *world) mend {
			first, _ := w.work(other, 20*ms, w.right)
			second, _ := w.work(other, 30*ms, w.right)
			first.Slice.Size, second.Book, second.Slice.Offset = 2, first.Book, 1
			return func() { second.Slice.Offset = 2 }
		}},
		{"a repeat gets another receipt", []rule{paidOnce}, func(w *world) mend {
			again := *w.win
			again.Received, again.PaidRound = 12*sec, 6
			add(w, &again)
			return func() { again.PaidRound = 5 }
		}},
		{"the wrong worker is paid", []rule{paidToWinner}, func(w *world) mend {
			w.drop(w.win)
			w.book.Payment.Worker = w.run.Workers[other].Key[:]
			return func() { w.book.Payment.Worker = w.run.Workers[honest].Key[:] }
		}},
		{"a void ticket is paid", []rule{paidToWinner}, func(w *world) mend {
			w.falsify()
			w.book.Voids = []*tombolav1.Slice{{Size: prize}}
			return func() { w.book.Voids = nil }
		}},
		{"a convict is paid, unless the draw came first", []rule{paidToWinner}, func(w *world) mend {
			w.ledger.Convictions = []*tombolav1.Conviction{{Worker: w.book.Payment.Worker, Round: 4}}
			return func() { w.ledger.Convictions[0].Round = 5 }
		}},
		{"a win is lost, unless the inspection overlaps it", []rule{winSurvives}, func(w *world) mend {
			w.book.State, w.book.Payment, w.ledger.Round = escrowed, nil, 6
			return func() { w.win.Received = 60*sec + ms }
		}},
		{"a book is forgotten before its time", []rule{winSurvives, ticketBacked}, func(w *world) mend {
			w.ledger.Books, w.book.Payment = nil, nil
			return func() { w.ledger.Rules.ReceiptRounds = 20 }
		}},
		{"a round is drawn again", []rule{seedStays}, func(w *world) mend {
			w.ledger.Draws = []*tombolav1.Draw{{Round: 3, Seed: []byte{1}}}
			return func() { w.ledger.Draws[0].Seed[0] = 0 }
		}},
		{"a top-up is lost, unless it was not acknowledged", []rule{fundsKnown}, func(w *world) mend {
			f := add(w, &record.Funding{Deposit: 5, Sent: sec, Received: 2 * sec})
			return func() { f.Error = "timeout" }
		}},
		{"a deposit wraps below zero", []rule{moneyConserved}, func(w *world) mend {
			w.ledger.Accounts = []*tombolav1.Account{{Name: "acme", Funded: deposit, Deposit: 1<<64 - 1, Reserve: deposit - prize + 1, Paid: prize}}
			w.ledger.Operators = []*tombolav1.Operator{{Balance: prize}}
			return func() { w.ledger.Accounts = nil }
		}},
		{"another account pays", []rule{ticketBacked}, func(w *world) mend {
			w.leaveUnpaid(returned)
			w.falsify()
			w.book.Account = "rival"
			return func() { w.book.Account = "acme" }
		}},
		{"a winner is refused, unless it was banned", []rule{paidInFull}, func(w *world) mend {
			w.falsify()
			w.book.State, w.book.Payment, w.win.Code = escrowed, nil, uint32(connect.CodePermissionDenied)
			return func() { add(w, &record.Ban{Worker: honest, After: 3 * sec, By: 4 * sec}) }
		}},
		{"a cheat stays free", []rule{cheatBanned}, func(w *world) mend {
			w.catch()
			return func() { add(w, &record.Ban{Worker: other, After: sec, By: 2 * sec}) }
		}},
		{"a convict gets work, unless it slept on an old frame", []rule{banHolds}, func(w *world) mend {
			w.falsify()
			add(w, &record.Ban{Worker: honest, After: sec, By: 2 * sec})
			_, reply := w.work(honest, 13*sec, w.right)
			w.drop(reply)
			return func() { w.fault("pause", "honest", sec, 13*sec) }
		}},
		{"a convict gets work, though a cut held the frame back", []rule{banHolds}, func(w *world) mend {
			w.falsify()
			add(w, &record.Ban{Worker: honest, After: sec, By: 2 * sec})
			task := w.feed(t, 9*sec, 13*sec)
			task.Worker = honest
			w.run.Cuts = []record.Cut{{Nodes: []string{"honest"}, Began: sec, Ended: 13 * sec}}
			return func() { task.At = 12 * sec }
		}},
		{"a worker is convicted before it cheats", []rule{honestFree}, func(w *world) mend {
			w.falsify()
			ban := add(w, &record.Ban{Worker: honest, By: 100 * ms})
			return func() { ban.By = sec }
		}},
		{"a second copy is void, unless it crossed its cancel", []rule{earnedStands}, func(w *world) mend {
			task, reply := w.hedge()
			w.ledger.Books[1].Voids = []*tombolav1.Slice{{Size: 1}}
			return func() { add(w, &record.Cancel{TaskKey: task.TaskKey, At: reply.At + ms}) }
		}},
		{"a second copy is void, unless a cut crossed its own link", []rule{earnedStands}, func(w *world) mend {
			w.work(other, 20*ms, w.right)
			w.ledger.Books[1].Voids = []*tombolav1.Slice{{Size: 1}}
			w.disconnect(other, sec)
			w.run.Cuts = []record.Cut{{Nodes: []string{"other", "gateway-1"}, Ended: sec}, {Nodes: []string{"honest", "gateway-2"}, Ended: sec}}
			return func() { w.run.Cuts[0].Nodes = []string{"gateway-1"} }
		}},
		{"a second copy is void, unless its link was cut just then", []rule{earnedStands}, func(w *world) mend {
			w.work(other, 20*ms, w.right)
			w.ledger.Books[1].Voids = []*tombolav1.Slice{{Size: 1}}
			w.disconnect(other, 7*sec)
			w.run.Cuts = []record.Cut{{Nodes: []string{"other"}, Began: -9 * sec, Ended: -6 * sec}, {Nodes: []string{"other"}, Began: 3 * sec, Ended: 9 * sec}}
			return func() { w.run.Cuts[1].Began = 400 * ms }
		}},
		{"a listed output is void, whatever was cut", []rule{earnedStands, earnedPaid}, func(w *world) mend {
			w.run.Cuts = []record.Cut{{Nodes: []string{"gateway-1"}, Ended: sec}}
			w.disconnect(honest, sec)
			w.leaveUnpaid(returned)
			w.book.VoidTotal = prize
			return func() { w.work(other, 20*ms, w.right) }
		}},
		{"a listed output is void, whatever was cancelled", []rule{earnedStands, earnedPaid}, func(w *world) mend {
			add(w, &record.Cancel{TaskKey: w.task.TaskKey, At: 100 * ms})
			w.leaveUnpaid(returned)
			w.book.VoidTotal = prize
			return func() { w.work(other, 20*ms, w.right) }
		}},
		{"a win is lost with its worker's disk and its gateway, unless the draw is recent", []rule{earnedPaid}, func(w *world) mend {
			w.leaveUnpaid(escrowed)
			w.fault("wipe", "honest", 5*sec, 6*sec)
			w.fault("kill", "gateway-1", 7*sec, 8*sec)
			return func() { w.ledger.Round = 16 }
		}},
		{"a segment is denied, unless it has left the playlist", []rule{fetchable}, func(w *world) mend {
			w.fetch(1, sec, http.StatusNotFound)
			w.fetch(2, 2*sec, http.StatusOK)
			r := w.read(1, 3*sec, 4*sec, *w.entry)
			return func() { r.First, r.Count, r.Changes = 1, 0, nil }
		}},
		{"a segment is out of reach, unless a retry gets it", []rule{fetchable}, func(w *world) mend {
			w.fetch(1, sec, http.StatusServiceUnavailable)
			w.read(1, 3*sec, 4*sec, *w.entry)
			return func() { w.fetch(2, 2*sec, http.StatusOK) }
		}},
		{"a segment is lost with one gateway, not two", []rule{fetchable}, func(w *world) mend {
			w.fault("kill", "gateway-1", sec, 20*sec)
			w.fetch(2, 2*sec, http.StatusNotFound)
			w.read(2, 3*sec, 4*sec, *w.entry)
			return func() { w.fault("kill", "gateway-2", sec, 20*sec) }
		}},
	})
}

// collude has a second worker give the listed bytes.
func (w *world) collude() {
	_, reply := w.work(other, 200*ms, w.reply.Output)
	reply.Quality, reply.At = record.Wrong, 400*ms
}

func judge(t *testing.T, lines []line) {
	t.Helper()
	for _, c := range lines {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t)
			mend := c.setUp(w)
			result := w.audit(t)
			var broken []rule
			for r, tally := range result.Rules {
				if tally.Broken > 0 {
					broken = append(broken, rule(r))
				}
			}
			assert.Equal(t, c.breaks, broken, "%v", result.Violations)
			mend()
			assert.Empty(t, w.audit(t).Violations)
		})
	}
}

func TestEvidenceIsBoundedAndEveryCaseIsCounted(t *testing.T) {
	w := newWorld(t)
	for range 3 * maxEvidence {
		w.read(1, sec, 2*sec)
	}
	result := w.audit(t)
	assert.Len(t, result.Violations, maxEvidence)
	assert.Equal(t, Tally{"P1", rules[neverLess].text, 3 * maxEvidence, 3 * maxEvidence, 0}, result.Rules[neverLess])
	assert.Len(t, result.Promises(), 13)
}

func TestARecordOfAnotherRunIsRefused(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, record.Run{}.Save(dir))
	writer, err := record.Create(dir, "test")
	require.NoError(t, err)
	writer.Write(&record.Segment{Channel: 7})
	require.NoError(t, writer.Close())
	_, err = Run(dir)
	assert.ErrorContains(t, err, "names what run.json does not have")
}
