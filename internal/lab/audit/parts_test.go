package audit

import (
	"net/http"
	"testing"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

var partHashes = [2]proof.Hash{{20}, {21}}

// sign adds a task's receipts for its first parts, a tenth of a second apart.
func (w *world) sign(task *record.Task, at record.Time, outputs ...proof.Hash) (first *record.PartReceipt) {
	for i, output := range outputs {
		if e := add(w, &record.PartReceipt{TaskKey: task.TaskKey, At: at + record.Time(i)*100*ms, Output: output}); i == 0 {
			first = e
		}
	}
	return first
}

// listParts adds a read with that many parts of the first segment. From 0.5 s on, it has the whole segment too.
func (w *world) listParts(sent record.Time, count uint8) *record.PartList {
	e := add(w, &record.PartList{Request: record.Request{Sent: sent, Received: sent + ms, Status: http.StatusOK}})
	for index := range count {
		e.Parts = append(e.Parts, record.Part{PartName: record.PartName{Index: index}, DurationMs: 333})
	}
	if sent >= 500*ms {
		e.Next = 1
	}
	return e
}

func (w *world) fetchPart(sent record.Time, index uint8, status uint16) *record.PartFetch {
	request := record.Request{Sent: sent, Received: sent + ms, Status: status}
	return add(w, &record.PartFetch{Request: request, PartName: record.PartName{Index: index}, Listed: true, Served: partHashes[index], Media: partHashes[index]})
}

// inParts has the first segment's two parts signed at 0.1 and 0.2 s, and fetched 50 ms later.
func (w *world) inParts() (receipt *record.PartReceipt, second *record.PartFetch) {
	w.fetchPart(150*ms, 0, http.StatusOK)
	return w.sign(w.task, 100*ms, partHashes[:]...), w.fetchPart(250*ms, 1, http.StatusOK)
}

func TestTheLineBetweenBrokenAndKeptForTheHistoryOfParts(t *testing.T) {
	judge(t, []line{
		{"gateways serve different bytes", []rule{partsAgree}, func(w *world) mend {
			w.inParts()
			again := w.fetchPart(sec, 0, http.StatusOK)
			again.Served = proof.Hash{9}
			return func() { again.Served = partHashes[0] }
		}},
		{"a part is served before a playlist has it", []rule{partsNeverFewer}, func(w *world) mend {
			w.inParts()
			list := w.listParts(260*ms, 1)
			return func() { list.Sent = 250 * ms }
		}},
		{"a gap is filled", []rule{partGapStays}, func(w *world) mend {
			w.inParts()
			list := w.listParts(sec, 2)
			list.Parts[1].Gap = true
			return func() { list.Parts[1].Gap = false }
		}},
		{"a listed segment gains a part", []rule{partGapStays}, func(w *world) mend {
			w.inParts()
			w.listParts(sec, 2)
			list := w.listParts(2*sec, 3)
			return func() { w.drop(list) }
		}},
		{"two outputs are spliced", []rule{partsArePrefix}, func(w *world) mend {
			_, second := w.inParts()
			hedge := w.abandon(other, 200*ms, 450*ms)
			first := w.sign(hedge, 210*ms, proof.Hash{8}, proof.Hash{9})
			second.Media, second.Received = proof.Hash{9}, 400*ms
			return func() { first.Output = partHashes[0] }
		}},
		{"the parts are not the listed output's, unless gaps follow", []rule{partsArePrefix}, func(w *world) mend {
			w.sign(w.abandon(other, 200*ms, 450*ms), 210*ms, partHashes[0])
			w.sign(w.task, 400*ms, proof.Hash{8}, proof.Hash{9})
			w.fetchPart(300*ms, 0, http.StatusOK)
			list := w.listParts(sec, 2)
			return func() { list.Parts[1].Gap = true }
		}},
		{"a listed part is denied", []rule{partFetchable}, func(w *world) mend {
			w.inParts()
			w.fetchPart(sec, 0, http.StatusNotFound)
			list := w.listParts(2*sec, 2)
			return func() { list.Parts = nil }
		}},
	})
}

func TestTheLineBetweenBrokenAndKeptForTheChecksOfParts(t *testing.T) {
	judge(t, []line{
		{"a part is shown before its receipt", []rule{partSigned}, func(w *world) mend {
			receipt, _ := w.inParts()
			receipt.At = 160 * ms
			return func() { receipt.At = 150 * ms }
		}},
		{"a part is shown before its checker's receipt", []rule{partCheckAwaited}, func(w *world) mend {
			w.inParts()
			check, _ := w.work(other, 11*ms, w.right)
			receipt := w.sign(check, 140*ms, partHashes[:]...)
			receipt.At = 160 * ms
			return func() { receipt.At = 140 * ms }
		}},
		{"a right part is withdrawn", []rule{fetchable}, func(w *world) mend {
			receipt, _ := w.inParts()
			w.fetchPart(sec, 0, http.StatusGone)
			return func() { receipt.Spoiled = true }
		}},
		{"a right part is withdrawn for another worker's wrong one", []rule{fetchable}, func(w *world) mend {
			w.inParts()
			w.sign(w.abandon(other, 2500*ms, 2900*ms), 2600*ms, proof.Hash{8}).Spoiled = true
			fetch := w.fetchPart(3*sec, 0, http.StatusGone)
			return func() { fetch.Status = http.StatusOK }
		}},
		{"the same, though nobody had fetched it", []rule{fetchable}, func(w *world) mend {
			w.sign(w.task, 100*ms, partHashes[:]...)
			w.listParts(sec, 2)
			w.sign(w.abandon(other, 2500*ms, 2900*ms), 2600*ms, proof.Hash{8}).Spoiled = true
			fetch := w.fetchPart(3*sec, 0, http.StatusGone)
			return func() { fetch.Status = http.StatusOK }
		}},
		{"a right part is withdrawn for a later one", []rule{fetchable}, func(w *world) mend {
			w.sign(w.task, 100*ms, partHashes[0])
			w.sign(w.task, 200*ms, partHashes[1]).Spoiled = true
			fetch := w.fetchPart(sec, 0, http.StatusGone)
			return func() { fetch.Index = 1 }
		}},
		{"a right output is withdrawn for another worker's wrong part", []rule{fetchable}, func(w *world) mend {
			w.inParts()
			late, _ := w.work(other, 2500*ms, w.right)
			w.sign(late, 2600*ms, partHashes[:]...).Spoiled = true
			fetch := w.fetch(0, 6*sec, http.StatusGone)
			return func() { fetch.Status = http.StatusOK }
		}},
		{"an output is served after it failed a rerun", []rule{wrongWithdrawn}, func(w *world) mend {
			receipt, _ := w.inParts()
			receipt.Spoiled = true
			w.failRerun()
			fetch := w.fetch(0, 6*sec, http.StatusOK)
			return func() { fetch.Status = http.StatusGone }
		}},
		{"an output fails a rerun, though it had no parts", []rule{passedChecks}, func(w *world) mend {
			w.failRerun()
			return func() { w.inParts() }
		}},
	})
}

// failRerun has the referee find the listed output wrong at 2.9 s.
func (w *world) failRerun() {
	w.falsify()
	task, _ := w.work(referee, 2500*ms, w.right)
	task.Claims = []record.Claim{{Worker: w.run.Workers[honest].Key, Output: w.reply.Output}}
}
