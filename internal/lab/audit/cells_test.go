package audit

import (
	"net/http"
	"testing"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// inCells puts the channel and its three gateways in cell 1, and two more gateways in cell 2. Each cell has one node.
func (w *world) inCells() {
	w.run.Gateways = append(w.run.Gateways, "gateway-4", "gateway-5")
	for _, node := range []string{"gateway-1", "gateway-2", "gateway-3", "honest", "other", "referee"} {
		w.run.Place(node, 1, false)
	}
	w.run.Place("gateway-4", 2, false)
	w.run.Place("gateway-5", 2, false)
	w.run.Place("cell-1-1", 1, true)
	w.run.Place("cell-2-1", 2, true)
	w.run.Channels[0].Cell = 1
}

// buyElsewhere has a second gateway buy the listed job again, after a push to the first failed.
func (w *world) buyElsewhere() {
	w.failPush(0, sec)
	task, _ := w.work(other, 420*ms, w.right)
	task.Gateway = 1
}

func TestAFaultInOneCellExcusesNothingInAnother(t *testing.T) {
	// Each record has the fault on a node of cell 2, and the change moves it to cell 1.
	faultAt := func(w *world, do, far, near string, began, ended record.Time) mend {
		w.inCells()
		f := w.fault(do, far, began, ended)
		return func() { f.Node = near }
	}
	judge(t, []line{
		{"a second purchase, and a gateway's pause", []rule{boughtOnce}, func(w *world) mend {
			w.buyElsewhere()
			return faultAt(w, "pause", "gateway-4", "gateway-3", 0, sec)
		}},
		{"a second purchase, and a cell's outage", []rule{boughtOnce}, func(w *world) mend {
			w.buyElsewhere()
			return faultAt(w, "kill", "cell-2-1", "cell-1-1", 0, sec)
		}},
		{"a second purchase, and a cut between gateways", []rule{boughtOnce}, func(w *world) mend {
			w.inCells()
			w.buyElsewhere()
			cut := w.cut(0, sec, "gateway-1", "gateway-4")
			return func() { cut.Others[0] = "gateway-3" }
		}},
		{"a late gap, and a gateway's pause", []rule{gapOnTime}, func(w *world) mend {
			w.lose(t, 2*sec)
			w.read(1, 9*sec, 10*sec, *w.entry)
			return faultAt(w, "pause", "gateway-4", "gateway-3", sec, 3*sec)
		}},
		{"a lost copy, and a second death", []rule{fetchable}, func(w *world) mend {
			w.read(1, 8*sec, 9*sec, *w.entry)
			w.fetch(2, 2*sec, http.StatusNotFound)
			w.fault("kill", "gateway-1", sec, 3*sec)
			return faultAt(w, "kill", "gateway-4", "gateway-2", sec, 3*sec)
		}},
		{"a lost segment, and a second gateway's pause", []rule{deathIsCheap}, func(w *world) mend {
			w.lose(t, 8*sec)
			w.fault("kill", "gateway-2", 3*sec, 20*sec)
			return faultAt(w, "pause", "gateway-4", "gateway-3", 7*sec, 9*sec)
		}},
	})
}

func TestACellOnItsOwnNodesIsJudgedInFullWithoutTheMoneyGroup(t *testing.T) {
	withoutMoney := func(w *world, from record.Time) *record.Cut {
		w.inCells()
		w.run.Outages = []record.Cut{{Nodes: w.run.Ledgers, Began: from, Ended: 50 * sec}}
		return &w.run.Outages[0]
	}
	judge(t, []line{
		{"a second purchase, unless the outage has just begun", []rule{boughtOnce}, func(w *world) mend {
			w.buyElsewhere()
			outage := withoutMoney(w, -10*sec)
			return func() { outage.Began = -2 * sec }
		}},
		{"a second purchase, unless the outage is too long", []rule{boughtOnce}, func(w *world) mend {
			w.buyElsewhere()
			outage := withoutMoney(w, -320*sec)
			return func() { outage.Began = -330 * sec }
		}},
		{"a rung that nobody asked for", []rule{boughtOnDemand}, func(w *world) mend {
			w.onDemand()
			w.makeMiddle(t)
			withoutMoney(w, -2*sec)
			return func() { w.fault("kill", "cell-1-1", -6*sec, -3*sec) }
		}},
		{"a charge that the cell could have taken", []rule{listingCharged}, func(w *world) mend {
			w.refund()
			withoutMoney(w, -10*sec)
			w.fault("kill", "gateway-1", 5*sec, 8*sec)
			return func() { w.fault("kill", "cell-1-1", sec, 8*sec) }
		}},
		{"a task for a cheat, though its verdict could reach the cell", []rule{banHolds}, func(w *world) mend {
			w.catch()
			w.feed(t, 18*sec, 18*sec)
			w.inCells()
			w.stopLedger(-10*sec, 50*sec)
			cut := w.cut(-5*sec, 50*sec, "referee", "gateway-1")
			return func() { cut.Others = nil }
		}},
	})
}

func TestACutExcusesOnlyWhatHadToCrossIt(t *testing.T) {
	judge(t, []line{
		{"a charge is lost in a short cut from the money group", []rule{listingCharged}, func(w *world) mend {
			w.inCells()
			w.refund()
			cut := w.cut(0, 20*sec, "gateway-1", w.run.Ledgers...)
			return func() { cut.Ended = 58 * sec }
		}},
		{"a void is lost in a cut from the cell", []rule{unearnedVoid}, func(w *world) mend {
			w.inCells()
			w.unpaidWinner()
			cut := w.cut(0, 20*sec, "gateway-1", "cell-1-1")
			return func() { cut.Others[0] = "ledger-1" }
		}},
		{"a ban is late in a cut from the cell", []rule{cheatBanned}, func(w *world) mend {
			w.inCells()
			w.catch()
			add(w, &record.Ban{Worker: other, After: 20 * sec, By: 21 * sec})
			cut := w.cut(0, 20*sec, "referee", append([]string{"cell-1-1"}, w.run.Gateways...)...)
			return func() { cut.Others[0] = "ledger-1" }
		}},
	})
}
