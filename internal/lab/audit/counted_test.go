package audit

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// Each record has one case that only its allowance forgives.
func forgiven(t *testing.T) map[allowance]func(w *world) {
	t.Helper()
	const escrowed, returned = tombolav1.Book_STATE_ESCROWED, tombolav1.Book_STATE_RETURNED
	undecided := func(w *world, at record.Time) { w.leaveOpen(t, 2*sec, 2*sec); w.read(1, at, at+ms, *w.entry) }
	failFetch := func(w *world, status uint16) *record.Fetch {
		w.read(1, 8*sec, 9*sec, *w.entry)
		return w.fetch(2, 2*sec, status)
	}
	banned := func(w *world, by record.Time) {
		w.catch()
		add(w, &record.Ban{Worker: other, After: by - ms, By: by})
	}
	return map[allowance]func(w *world){
		gapInTransit: func(w *world) { undecided(w, 8400*ms) },
		gapUnopened:  func(w *world) { w.lose(t, 2*sec).Sent = 9 * sec; w.read(1, 9*sec, 10*sec, *w.entry) },
		gapSuspended: func(w *world) {
			w.lose(t, 2*sec)
			w.read(1, 9*sec, 9*sec+ms, *w.entry)
			add(w, &record.Suspension{Sent: 2 * sec, Received: 3 * sec})
		},
		listingInTransit: func(w *world) {
			w.first.Received = 7 * sec
			w.read(1, 6400*ms, 6401*ms)
		},
		unsampled:       func(w *world) { w.falsify() },
		checkLate:       func(w *world) { w.falsify(); w.collude(); w.hedge(); w.sever(other, 460*ms) },
		checkElsewhere:  func(w *world) { w.falsify(); task, _ := w.hedge(); task.Gateway = 1 },
		checkMayBeRerun: func(w *world) { w.abandon(other, 5*ms, 6*ms); w.disconnect(other, 7*ms) },
		checkByConvict: func(w *world) {
			w.abandon(other, 5*ms, 12*ms)
			w.banEarly(t, 2*ms)
		},
		partCheckMayBeRerun: func(w *world) {
			w.fetchPart(150*ms, 0, http.StatusOK)
			w.sign(w.task, 100*ms, partHashes[:]...)
			w.abandon(other, 5*ms, 6*ms)
		},
		withdrawalHeldUp: func(w *world) {
			receipt, _ := w.inParts()
			receipt.Spoiled = true
			w.failRerun()
			w.fetch(0, 6*sec, http.StatusOK)
			w.cut(2*sec, 7*sec, "gateway-1", "ledger-1")
		},
		voidsAwaited: func(w *world) {
			w.ledger.Rules.ClaimRounds = 100
			w.unpaidWinner()
			w.giveBack()
			w.seenDrawn(19).AwaitsVoids = true
			w.cut(0, 14*sec, "gateway-1", "ledger-1")
		},
		chargeSurplus: func(w *world) {
			w.cancel(w.task, 415*ms)
			for range 2 {
				late, _ := w.hedge()
				w.cancel(late, 425*ms)
			}
			w.hedge()
			w.refund()
		},
		chargeUnknown:    func(w *world) { w.gap(); w.segment.Due = -sec },
		banNoLedger:      func(w *world) { banned(w, 21*sec); w.stopLedger(sec, 17*sec) },
		banRefereeAway:   func(w *world) { w.catch(); w.fault("kill", "referee", sec, 3*sec) },
		taskRefereeAway:  func(w *world) { w.catch(); w.fault("kill", "referee", sec, 3*sec); w.feed(t, 18*sec, 18*sec) },
		taskWorkerPaused: func(w *world) { banned(w, sec); w.feed(t, 9*sec, 19*sec); w.fault("pause", "other", 9*sec, 19*sec) },
		resultLost:       func(w *world) { w.hedge(); w.voidLast(); w.sever(other, 460*ms) },
		resultLate: func(w *world) {
			task, _ := w.hedge()
			w.cancel(task, 460*ms)
			w.ledger.Books[1].VoidTotal = prize // No inspection caught the void itself.
		},
		winLost:          func(w *world) { w.hedge(); w.leaveUnpaid(returned); w.sever(honest, 420*ms) },
		winLate:          func(w *world) { w.hedge(); w.leaveUnpaid(returned); w.cancel(w.task, 420*ms) },
		winPending:       func(w *world) { w.leaveUnpaid(escrowed); w.ledger.Round = 16 },
		fetchUnlisted:    func(w *world) { w.fetch(1, sec, http.StatusNotFound) },
		fetchGatewayDown: func(w *world) { failFetch(w, 0); w.fault("kill", "gateway-3", sec, 3*sec) },
		fetchRetried:     func(w *world) { failFetch(w, 0); w.fetch(1, 3*sec, http.StatusOK) },
		fetchCut:         func(w *world) { failFetch(w, 0); w.cut(sec, 3*sec, "gateway-3", record.Audience) },
		fetchHoldersAway: func(w *world) {
			failFetch(w, 0)
			w.fault("pause", "gateway-1", sec, 3*sec)
			w.fault("pause", "gateway-2", sec, 3*sec)
		},
		fetchHoldersDied: func(w *world) {
			failFetch(w, http.StatusNotFound)
			w.fault("kill", "gateway-1", sec, 3*sec)
			w.fault("kill", "gateway-2", sec, 3*sec)
		},
		fetchSlow: func(w *world) {
			failFetch(w, 0).Received = 4 * sec
			w.read(2, 2*sec, 3*sec, *w.entry).Blocking = false
		},
		boughtAsCheck:   func(w *world) { w.work(other, 420*ms, w.right) },
		boughtAfterLoss: func(w *world) { w.work(other, 420*ms, w.right); w.cancel(w.task, 415*ms) },
		boughtElsewhere: func(w *world) {
			task, _ := w.work(other, 420*ms, w.right)
			task.Gateway = 1
			w.fault("pause", "gateway-1", 0, 415*ms)
		},
		boughtForTwoSources: func(w *world) {
			w.work(other, 420*ms, w.right)
			w.lose(t, 2*sec).Source.Position = 0
		},
		closedSuspended:  func(w *world) { w.stream(); w.closeEarly(); add(w, &record.Suspension{Sent: -sec, Received: sec}) },
		voidNotFiled:     func(w *world) { w.unpaidWinner(); w.cut(0, 20*sec, "gateway-1", "ledger-1") },
		closedAfterFault: func(w *world) { w.stream(); w.closeEarly(); w.fault("pause", "gateway-1", -1900*ms, -700*ms) },
		workInTransit:    func(w *world) { w.feed(t, 2*sec, 9*sec); w.fault("pause", "other", 2*sec, 9*sec) },
		workBeforeNotice: func(w *world) { w.feed(t, 3*sec, 3*sec); w.cut(2*sec, 20*sec, "gateway-1", w.run.Ledgers...) },
		lostInFlight:     func(w *world) { w.lose(t, 3*sec); w.fault("kill", "gateway-2", 3500*ms, 20*sec) },
		lostRefused:      func(w *world) { w.lose(t, 8*sec).Outcome = record.NoFunds; w.fault("kill", "gateway-2", 3*sec, 20*sec) },
		chargeLost:       func(w *world) { w.refund(); w.fault("kill", "gateway-1", 550*ms, 3*sec) },
		demandUnknown:    func(w *world) { w.onDemand(); w.makeMiddle(t); w.stopLedger(-6*sec, -3*sec) },
		lostWithCell: func(w *world) {
			w.run.Recorders = []string{"recorder-1"}
			add(w, &record.Recorded{Recording: 1, Lost: true, Hashes: make([]proof.Hash, len(w.run.Ladder))})
			w.fault("lose-cell", "cell-0", sec, 2*sec)
		},
		lostOtherFault: func(w *world) {
			w.lose(t, 8*sec)
			w.fault("kill", "gateway-2", 3*sec, 20*sec)
			w.stopLedger(7*sec, 15*sec)
		},
	}
}

func TestEveryForgivenCaseIsCountedUnderItsAllowance(t *testing.T) {
	records := forgiven(t)
	for a := none + 1; a < allowanceCount; a++ {
		t.Run(allowances[a].name, func(t *testing.T) {
			require.Contains(t, records, a, "this allowance has no test")
			w := newWorld(t)
			records[a](w)
			result := w.audit(t)
			assert.Empty(t, result.Violations)
			assert.EqualValues(t, 1, result.Allowances[allowances[a].name].Cases)
			tally := result.Rules[allowances[a].rule]
			assert.EqualValues(t, 1, tally.Excused)
			assert.Equal(t, a != checkByConvict, tally.Checked > 0)
		})
	}
}

func TestACleanRecordNeedsNoAllowance(t *testing.T) {
	for _, tally := range newWorld(t).audit(t).Rules {
		assert.Zero(t, tally.Broken+tally.Excused, tally.Rule)
	}
}

// banEarly has the worker "other" caught at a time, for another segment.
func (w *world) banEarly(t *testing.T, caught record.Time) {
	t.Helper()
	w.send(t, 1, 1)
	task, wrong := w.work(other, 0, proof.Hash{9})
	task.Position, wrong.Quality, wrong.At = 1, record.Wrong, ms
	add(w, &record.Finding{Referee: referee, Cheat: w.run.Workers[other].Key, At: caught})
	add(w, &record.Ban{Worker: other, After: caught, By: caught + 100*ms})
}

// A worker can get a job just after it was caught, and lose it at once. Its replacement then begins as early as a check would.
func TestAJobThatABanTakesAwayBeforeItsReplacementWasNoCheck(t *testing.T) {
	for caught, interrupted := range map[record.Time]int{2 * ms: 0, 11 * ms: 1} {
		w := newWorld(t)
		w.abandon(other, 5*ms, 12*ms)
		w.banEarly(t, caught)
		result := w.audit(t)
		assert.Empty(t, result.Violations)
		assert.EqualValues(t, interrupted, result.Allowances[allowances[checkMayBeRerun].name].Cases, "caught at %s", at(caught))
		assert.EqualValues(t, interrupted, result.Rules[checkAwaited].Checked, "it must not thin out the share of the others")
	}
}
