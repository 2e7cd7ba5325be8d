package audit

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// Each record has a fault or a delay that does not explain its violation, and the change makes it one that does.
func TestAnAllowanceCoversOnlyWhatItsCauseExplains(t *testing.T) {
	judge(t, []line{
		{"slow playlists explain a timeout, not a refusal", []rule{fetchable}, func(w *world) mend {
			w.read(1, sec, 2*sec, *w.entry).Blocking = false
			f := w.fetch(1, sec, http.StatusServiceUnavailable)
			w.read(1, 4*sec, 4*sec+ms, *w.entry)
			return func() { f.Status, f.Received = 0, 3*sec }
		}},
		{"slow playlists explain a timeout, not a dropped connection", []rule{fetchable}, func(w *world) mend {
			w.read(1, sec, 2*sec, *w.entry).Blocking = false
			f := w.fetch(1, sec, 0)
			w.read(1, 4*sec, 4*sec+ms, *w.entry)
			return func() { f.Received = 3 * sec }
		}},
		{"a gateway that hangs is not a slow machine", []rule{fetchable}, func(w *world) mend {
			slow := w.read(1, sec, 3*sec, *w.entry)
			slow.Blocking, slow.Status = false, 0
			w.fetch(1, sec, 0).Received = 3 * sec
			w.read(2, 4*sec, 4*sec+ms, *w.entry)
			return func() { slow.Status = http.StatusOK }
		}},
		{"slow playlists do not explain bytes that never come", []rule{fetchable}, func(w *world) mend {
			var f *record.Fetch
			for at := sec; at < 10*sec; at += 3 * sec {
				f = w.fetch(1, at, 0)
				f.Received = at + 2*sec
				w.read(1, at+2100*ms, at+2900*ms, *w.entry).Blocking = false
			}
			return func() { w.drop(f) }
		}},
		{"a ledger fault does not explain a failed fetch", []rule{fetchable}, func(w *world) mend {
			w.fault("kill", "ledger-1", sec, 4*sec)
			f := w.fetch(1, sec, http.StatusServiceUnavailable)
			w.read(1, sec+10*ms, sec+20*ms, *w.entry)
			return func() { w.drop(f) }
		}},
		{"an earlier position hides no listing, even in an election", []rule{gapOnTime, listedOnTime}, func(w *world) mend {
			second, output := w.send(t, 1, 1)
			task, _ := w.work(other, 20*ms, output)
			task.Position, second.Due, w.first.Received = 1, -2*sec, 7*sec
			hidden := w.read(1, 5*sec, 5*sec+ms)
			w.read(1, 6*sec, 7*sec, *w.entry, record.Entry{Position: 1, Named: 1, Hash: output})
			w.fault("kill", "ledger-1", 4*sec, 5*sec)
			return func() { w.drop(hidden) }
		}},
		{"a paused gateway loses nothing", []rule{fetchable}, func(w *world) mend {
			w.fault("kill", "gateway-1", sec, 2*sec)
			second := w.fault("pause", "gateway-2", sec, 2*sec)
			w.fetch(2, 3*sec, http.StatusNotFound)
			w.read(2, 4*sec, 5*sec, *w.entry)
			return func() { second.Do = "kill" }
		}},
		{"paused holders explain a failure until they are back", []rule{fetchable}, func(w *world) mend {
			w.fault("pause", "gateway-1", sec, 2*sec)
			second := w.fault("cut-off", "gateway-2", sec, 2*sec)
			w.fetch(2, 8*sec, http.StatusServiceUnavailable)
			w.read(2, 9*sec, 10*sec, *w.entry)
			return func() { second.Ended = 7 * sec }
		}},
		{"a cut between hosts explains a failure while it lasts", []rule{fetchable}, func(w *world) mend {
			w.run.Cuts = []record.Cut{{Nodes: []string{"gateway-3"}, Began: sec, Ended: 2 * sec}}
			w.fetch(2, 8*sec, 0)
			w.read(1, 9*sec, 10*sec, *w.entry)
			return func() { w.run.Cuts[0].Ended = 7 * sec }
		}},
		{"a fault long after both results explains nothing", []rule{passedChecks}, func(w *world) mend {
			w.falsify()
			w.hedge()
			w.first.Received = 5 * sec
			f := w.fault("kill", "gateway-1", 4*sec, 5*sec)
			return func() { f.Began = 415 * ms; w.collude() }
		}},
		{"a result that was lost with its link does not explain a listing on one worker's word", []rule{passedChecks}, func(w *world) mend {
			w.falsify()
			w.hedge()
			w.sever(other, 460*ms)
			return w.collude
		}},
		{"a cancel long after a result does not undo it", []rule{passedChecks}, func(w *world) mend {
			w.falsify()
			task, _ := w.hedge()
			cancel := add(w, &record.Cancel{TaskKey: task.TaskKey, At: 3 * sec})
			return func() { cancel.At = 500 * ms; w.collude() }
		}},
		{"a gap is due 6 s after ingest, not after its position opened", []rule{gapOnTime}, func(w *world) mend {
			segment := w.leaveOpen(t, 2*sec, 5*sec)
			w.read(1, 9*sec, 9*sec+ms, *w.entry)
			return func() { segment.Due = 3 * sec }
		}},
		{"no restart of the ledger explains a late gap, though its gateway is away", []rule{gapOnTime}, func(w *world) mend {
			w.leaveOpen(t, 2*sec, 2*sec)
			late := w.read(1, 9*sec, 9*sec+ms, *w.entry)
			w.fault("kill", "ledger-1", 3*sec, 8800*ms)
			w.fault("pause", "gateway-1", 3*sec, 20*sec)
			return func() { w.drop(late) }
		}},
		{"only a fault, such as a declared power loss, explains why the group never heard of a position", []rule{gapOnTime}, func(w *world) mend {
			w.lose(t, 2*sec)
			w.read(1, 9*sec, 9*sec+ms, *w.entry)
			return func() { w.run.Outages = []record.Cut{{Nodes: w.run.Gateways[:1], Began: sec, Ended: 8 * sec}} }
		}},
		{"an output has no time to travel if it is made after 6 s", []rule{listedOnTime}, func(w *world) mend {
			w.segment.Due = w.reply.At - 6*sec - ms
			return func() { w.segment.Due += 2 * ms }
		}},
		{"an election does not explain a cheat that stays free", []rule{cheatBanned}, func(w *world) mend {
			w.catch()
			w.fault("kill", "ledger-1", sec, 3*sec)
			return func() { w.fault("kill", "referee", sec, 3*sec) }
		}},
		{"a paused referee convicts when it wakes", []rule{cheatBanned}, func(w *world) mend {
			w.catch()
			w.fault("pause", "referee", sec, 20*sec)
			return func() { add(w, &record.Ban{Worker: other, After: 21 * sec, By: 22 * sec}) }
		}},
		{"the 10 s run from the referee's finding", []rule{banHolds}, func(w *world) mend {
			w.catch()
			add(w, &record.Ban{Worker: other, After: 8 * sec, By: 9 * sec})
			task := w.feed(t, 10*sec, 15*sec)
			return func() { task.At = 10 * sec }
		}},
		{"a later ban does not explain a refused winner", []rule{paidInFull}, func(w *world) mend {
			w.falsify()
			w.book.State, w.book.Payment, w.win.Code = tombolav1.Book_STATE_ESCROWED, nil, uint32(connect.CodePermissionDenied)
			ban := add(w, &record.Ban{Worker: honest, After: 20 * sec, By: 21 * sec})
			return func() { ban.After = 9 * sec }
		}},
		{"a worker that is away does not explain an unpaid win, even if its gateway died", []rule{earnedPaid}, func(w *world) mend {
			w.leaveUnpaid(tombolav1.Book_STATE_ESCROWED)
			w.fault("kill", "honest", 5*sec, 59*sec)
			w.fault("kill", "gateway-1", 7*sec, 8*sec)
			return func() { w.ledger.Round = 16 }
		}},
	})
}

// The sample has channel 0, of the account "acme". The account "rival" has none of it.
func TestASampledRecordAccountsForEveryWin(t *testing.T) {
	sample := func(w *world) (*record.Redemption, *tombolav1.Account) {
		w.run.Sample = 7
		win := *w.win
		win.Book = ticket.BookID{99}
		add(w, &win)
		w.ledger.Books = append(w.ledger.Books, &tombolav1.Book{Id: win.Book[:], Account: "rival", Prize: prize, Draw: 5, State: tombolav1.Book_STATE_PAID, Payment: receipt(&win)})
		rival := &tombolav1.Account{Name: "rival", Funded: deposit, Escrow: deposit - prize, Paid: prize}
		w.ledger.Accounts = []*tombolav1.Account{{Name: "acme", Funded: deposit, Deposit: deposit - prize, Paid: prize}, rival}
		w.ledger.Funded, w.ledger.Operators = 2*deposit, []*tombolav1.Operator{{Balance: 2 * prize}}
		return &win, rival
	}
	judge(t, []line{
		{"a win outside the sample is lost", []rule{winSurvives}, func(w *world) mend {
			win, _ := sample(w)
			lost := *win
			lost.Book = ticket.BookID{98}
			add(w, &lost)
			return func() { w.drop(&lost) }
		}},
		{"a book outside the sample pays twice", []rule{paidOnce}, func(w *world) mend {
			_, rival := sample(w)
			rival.Escrow, rival.Paid, w.ledger.Operators[0].Balance = deposit-2*prize, 2*prize, 3*prize
			return func() { rival.Escrow, rival.Paid, w.ledger.Operators[0].Balance = deposit-prize, prize, 2*prize }
		}},
		{"an open book of the sample is not in escrow", []rule{moneyConserved}, func(w *world) mend {
			sample(w)
			w.work(other, 20*ms, w.right)
			return func() { w.ledger.Accounts[0].Deposit, w.ledger.Accounts[0].Escrow = deposit-2*prize, prize }
		}},
	})
}

// leaveOpen adds a second segment, whose job the worker "other" gets and never finishes.
func (w *world) leaveOpen(t *testing.T, ingested, opened record.Time) *record.Segment {
	t.Helper()
	segment, _ := w.send(t, 1, 1)
	segment.Due, segment.Sent, segment.Outcome = ingested, ingested, record.Unknown
	task, reply := w.work(other, opened, proof.Hash{})
	task.Position = 1
	w.drop(reply)
	return segment
}
