package audit

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// A rule is one thing that a promise implies and that the record can show.
type rule int

const (
	wellFormed rule = iota
	inOrder
	oneHistory
	neverLess
	partsAgree
	partsNeverFewer
	partsArePrefix
	gapOnTime
	listedOnTime
	gapStays
	partGapStays
	signedOutput
	nearestStandsIn
	trailerFirst
	passedChecks
	checkAwaited
	rightBytes
	proofHolds
	sentFrames
	remadeOutput
	partSigned
	partCheckAwaited
	wrongWithdrawn
	issuedOnce
	paidOnce
	paidToWinner
	winSurvives
	seedStays
	fundsKnown
	moneyConserved
	ticketBacked
	paidInFull
	cheatBanned
	banHolds
	honestFree
	earnedStands
	earnedPaid
	arrearsPaid
	closedForPay
	fetchable
	partFetchable
	boughtOnce
	boughtOnDemand
	unearnedVoid
	rightPrice
	closedForCause
	listable
	deathIsCheap
	chargedForCause
	listingCharged
	refundedOnce
	arrearsEarned
	allRecorded
	recordedAsListed
	recordedInOrder
	recordingVerifies
	allKept
	keptAsSent
	tokenNeeded
	tokenJudged
	suspensionHolds
	staysConnected
	restartIsSeamless
	ruleCount
)

var rules = [ruleCount]struct{ promise, text string }{
	wellFormed:        {"P1", "a playlist is well-formed"},
	inOrder:           {"P1", "segments are listed once, in the order of the broadcast"},
	oneHistory:        {"P1", "all reads and answers agree on an entry"},
	neverLess:         {"P1", "no read shows less than an earlier one"},
	partsAgree:        {"P1", "all reads agree on a part, and on its bytes"},
	partsNeverFewer:   {"P1", "no read shows fewer parts than were shown or served before"},
	partsArePrefix:    {"P1", "shown parts are of one output, which is the listed one unless gaps follow"},
	gapOnTime:         {"P2", "an open position is decided within 6 s"},
	listedOnTime:      {"P2", "nothing is listed later than 6 s after ingest"},
	gapStays:          {"P2", "a gap is never filled"},
	partGapStays:      {"P2", "no part fills a gap, or is added to a listed segment"},
	signedOutput:      {"P3", "a listed output is well-formed, and signed for its source"},
	nearestStandsIn:   {"P3", "on demand, a rung with no output lists the nearest lower one that has"},
	trailerFirst:      {"P3", "a listing follows the broadcaster's trailer for those bytes"},
	passedChecks:      {"P3", "a wrong output that met a check is not listed"},
	checkAwaited:      {"P3", "an output is not listed before its check"},
	rightBytes:        {"P3", "the bytes served are the ones listed"},
	proofHolds:        {"P3", "a proof leads from the broadcaster's source to the listed bytes"},
	sentFrames:        {"P3", "a listed source of real video holds the frames that were sent"},
	remadeOutput:      {"P3", "a sample of real outputs is made again, and plays as its source does"},
	partSigned:        {"P3", "a part is signed by its worker, for the broadcaster's input"},
	partCheckAwaited:  {"P3", "a part is not shown before its check, or after failing it"},
	wrongWithdrawn:    {"P3", "an output that fails a later rerun is withdrawn, with its parts"},
	issuedOnce:        {"P4", "no two tickets overlap"},
	paidOnce:          {"P4", "a book pays once"},
	paidToWinner:      {"P4", "only the winning ticket is paid"},
	winSurvives:       {"P5", "an acknowledged win stays paid"},
	seedStays:         {"P5", "a draw never changes"},
	fundsKnown:        {"P6", "an account has the funds that were paid in"},
	moneyConserved:    {"P6", "prizes are in escrow, and money is conserved"},
	ticketBacked:      {"P6", "every job has a ticket that its account's escrow backs"},
	paidInFull:        {"P6", "a valid win is paid in full"},
	cheatBanned:       {"P7", "a worker that a referee found wrong is banned"},
	banHolds:          {"P7", "a ban holds everywhere after 10 s, and for good"},
	honestFree:        {"P8", "no honest worker is convicted"},
	earnedStands:      {"P8", "an earned ticket is not void"},
	earnedPaid:        {"P8", "an earned ticket that wins is paid"},
	arrearsPaid:       {"P8", "arrears are paid from their account's next money"},
	closedForPay:      {"P8", "a source with no good trailer is closed, so that its workers can be paid"},
	fetchable:         {"P9", "a listed segment and its proof can be fetched"},
	partFetchable:     {"P9", "a listed part can be fetched"},
	boughtOnce:        {"P10", "a rendition is bought once, checks and hedges apart"},
	boughtOnDemand:    {"P10", "on demand, a rung that nobody watches is not bought"},
	unearnedVoid:      {"P10", "a ticket that was replaced, or has no result, is not paid"},
	rightPrice:        {"P10", "the ticket in force has the price of the frames that were sent"},
	closedForCause:    {"P10", "a source is closed only if its sender failed"},
	listable:          {"P10", "a gateway starts no work that it cannot list"},
	deathIsCheap:      {"P10", "a gateway's death costs only the segments in flight"},
	chargedForCause:   {"P10", "an account bears a prize only for a listed job, or for its own sender's waste"},
	listingCharged:    {"P10", "the fund bears no prize for a listed job"},
	refundedOnce:      {"P10", "every other prize is repaid or owed, once"},
	arrearsEarned:     {"P10", "arrears are for late results that have no other pay, each once"},
	allRecorded:       {"P11", "every listed segment reaches a recording"},
	recordedAsListed:  {"P11", "a recording has the bytes, gaps and times that were listed"},
	recordedInOrder:   {"P11", "recordings have each position once, in order"},
	recordingVerifies: {"P11", "a recording's manifest and proofs verify"},
	allKept:           {"P11", "the source of a segment that was not listed is kept"},
	keptAsSent:        {"P11", "a kept source is one that was sent and not listed, and is stored once"},
	tokenNeeded:       {"P12", "what was listed in private is not served without a token"},
	tokenJudged:       {"P12", "no expired, forged, revoked or foreign token opens it"},
	suspensionHolds:   {"P12", "nothing is listed once a suspension has returned"},
	staysConnected:    {"P13", "an encoder stays connected to a living ingest process"},
	restartIsSeamless: {"P13", "nodes that restart in turn cost its stream no frame"},
}

// maxEvidence is how many violations of one rule are described.
const maxEvidence = 10

// A Result is the audit's verdict.
type Result struct {
	// Violations describes the first few of each rule. It is empty, not nil, if all promises held.
	Violations []Violation `json:"violations"`
	// Unsound says why the run is no pass, even with no violation.
	Unsound []string `json:"unsound"`
	Rules   []Tally  `json:"rules"`
	// Allowances has every one, by name, used or not.
	Allowances map[string]Allowance `json:"allowances"`
}

// A Violation is one case of a broken promise.
type Violation struct {
	Promise  string `json:"promise"`
	Rule     string `json:"rule"`
	Evidence string `json:"evidence"`
}

// A Tally counts the cases of one rule.
type Tally struct {
	Promise string `json:"promise"`
	Rule    string `json:"rule"`
	Checked int64  `json:"checked"`
	Broken  int64  `json:"broken"`
	// Excused cases would have been broken, but for an allowance. They are among those checked.
	Excused int64 `json:"excused"`
}

// Promises adds the rules up by promise.
func (r *Result) Promises() (sums []Tally) {
	for _, t := range r.Rules {
		if len(sums) == 0 || sums[len(sums)-1].Promise != t.Promise {
			sums = append(sums, Tally{Promise: t.Promise})
		}
		sum := &sums[len(sums)-1]
		sum.Checked, sum.Broken, sum.Excused = sum.Checked+t.Checked, sum.Broken+t.Broken, sum.Excused+t.Excused
	}
	return sums
}

// Summarize prints what was checked, by promise or by rule, the allowances that were used, and the violations.
func (r *Result) Summarize(w io.Writer, byRule bool) {
	var text []byte
	used := slices.DeleteFunc(slices.Sorted(maps.Keys(r.Allowances)), func(name string) bool { return r.Allowances[name].Cases == 0 })
	if byRule {
		text = fmt.Appendf(text, "    %10s %7s %7s\n", "checked", "broken", "excused")
		for _, t := range r.Rules {
			text = fmt.Appendf(text, "%-3s %10d %7d %7d  %s\n", t.Promise, t.Checked, t.Broken, t.Excused, t.Rule)
			for _, name := range used {
				if a := r.Allowances[name]; a.Rule == t.Rule {
					text = fmt.Appendf(text, "%30d    %s: %s\n", a.Cases, name, a.Reason)
				}
			}
		}
	} else {
		text = append(text, "audit     broken/checked:"...)
		for _, t := range r.Promises() {
			text = fmt.Appendf(text, " %s %d/%d", t.Promise, t.Broken, t.Checked)
		}
		text = append(text, '\n')
		for _, name := range used {
			a := r.Allowances[name]
			text = fmt.Appendf(text, "excused   %d of %d, %s %s: %s\n", a.Cases, a.Checked, a.Promise, name, a.Reason)
		}
	}
	for _, v := range r.Violations {
		text = fmt.Appendf(text, "BROKEN %s, %s: %s\n", v.Promise, v.Rule, v.Evidence)
	}
	for _, reason := range r.Unsound {
		text = fmt.Appendf(text, "UNSOUND   %s\n", reason)
	}
	_, _ = w.Write(text) // The verdict is in the exit code too.
}

// tallies collects from any goroutine.
type tallies struct {
	rules [ruleCount]struct {
		checked  atomic.Int64
		mu       sync.Mutex
		broken   int64
		evidence []string
	}
	excused [allowanceCount]atomic.Int64
}

// breaks counts a case of a rule, and returns broken. The caller must then report or excuse it.
func (t *tallies) breaks(r rule, broken bool) bool {
	t.rules[r].checked.Add(1)
	return broken
}

// excuse counts a case under an allowance, and reports false if there is none.
func (t *tallies) excuse(a allowance) bool {
	if a != none {
		t.excused[a].Add(1)
	}
	return a != none
}

func (t *tallies) report(r rule, format string, args ...any) {
	f := &t.rules[r]
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.broken++; len(f.evidence) < maxEvidence {
		f.evidence = append(f.evidence, fmt.Sprintf(format, args...))
	}
}

func (t *tallies) result() *Result {
	result := &Result{Violations: []Violation{}, Unsound: []string{}, Allowances: map[string]Allowance{}}
	for r, rule := range rules {
		f := &t.rules[r]
		result.Rules = append(result.Rules, Tally{Promise: rule.promise, Rule: rule.text, Checked: f.checked.Load(), Broken: f.broken})
		for _, evidence := range slices.Sorted(slices.Values(f.evidence)) {
			result.Violations = append(result.Violations, Violation{rule.promise, rule.text, evidence})
		}
	}
	for a := none + 1; a < allowanceCount; a++ {
		tally, cases := &result.Rules[allowances[a].rule], t.excused[a].Load()
		tally.Excused += cases
		result.Allowances[allowances[a].name] = Allowance{
			Promise: tally.Promise, Rule: tally.Rule, Reason: allowances[a].reason,
			Checked: tally.Checked, Cases: cases, Share: float64(cases) / float64(max(1, tally.Checked)),
		}
	}
	return result
}
