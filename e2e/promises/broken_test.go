package promises

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/audit"
	"github.com/tombola-live/tombola/internal/testutil/mutant"
)

// A brokenBuild must break each of its rules, named as "promise, rule", in its scenario.
type brokenBuild struct {
	name, scenario string
	breaks         []string
	edits          []mutant.Edit
}

// accepted is where the scheduler has just taken an output.
const accepted = "s.checker.accept(j) {\n"

// faultActed is logged, each time that it changes what a node does, by a planted fault that acts only by chance.
const faultActed = "the planted fault acted"

var brokenBuilds = []brokenBuild{{
	"P13 an ingest process keeps a channel at one gateway, and drops its encoder when that fails", "on-air",
	[]string{"P13, an encoder stays connected to a living ingest process", "P13, nodes that restart in turn cost its stream no frame"},
	[]mutant.Edit{
		{File: "internal/ingest/gatelink/routes.go", Old: "slices.Concat(near, others, far)", New: "slices.Concat(near, others, far)[:1]"},
		{File: "internal/ingest/pushclient/failure.go", Old: "case !errors.Is(err, ingest.ErrUnavailable),", New: "case true,"},
		// So that the encoder has sent all of the segment before it is dropped.
		{File: "internal/ingest/courier.go", Old: "case f.fatal(f.Err):", New: "case true:"},
	},
}, {
	"P1 a gateway serves the playlist before the last; P6 a book takes nothing from the deposit, and pays short", "base",
	[]string{"P1, no read shows less than an earlier one", "P6, prizes are in escrow, and money is conserved", "P6, a valid win is paid in full"},
	[]mutant.Edit{
		{File: "internal/ledger/money/books.go", Old: "*funds -= b.Prize", New: ""},
		{File: "internal/ledger/money/redeem.go", Old: "Amount: b.Prize, Round:", New: "Amount: b.Prize - 1, Round:"},
		{File: "internal/ledger/playlink/read.go", Old: "type watch struct {", New: "type watch struct {\nstale *playview.View"},
		{File: "internal/ledger/playlink/read.go", Old: "w.view = view", New: "w.stale, w.view = w.view, view"},
		{File: "internal/ledger/playlink/read.go", Old: "r.view = r.watch.view", New: "if r.view = r.watch.view; r.reach == (playview.Cursor{}) && r.watch.stale != nil { r.view = r.watch.stale }"},
	},
}, {
	"P2 the deadline is 9 s; P10 a gateway voids no ticket", "slow",
	[]string{
		"P2, nothing is listed later than 6 s after ingest", "P2, an open position is decided within 6 s",
		"P10, a ticket that was replaced, or has no result, is not paid",
	},
	[]mutant.Edit{
		{File: "internal/deadlines/deadlines.go", Old: "Gap = 3 * SegmentLength", New: "Gap = 9 * time.Second"},
		{File: "internal/gateway/scheduler/payroll.go", Old: "p.payer.Void(pay, 0, cause)", New: "_ = pay"},
		// Or the lab's own publishers would declare the gaps on time.
		{File: "internal/gateway/pipeline/gapreport.go", Old: "if in.Overdue > 0 {", New: "if false {"},
		{File: "internal/gateway/gapreports/table.go", Old: "err == nil && n.overdue > 0 {", New: "false {"},
	},
}, {
	"P3 any second result passes for a match", "cheats",
	[]string{"P3, a wrong output that met a check is not listed"},
	[]mutant.Edit{
		{File: "internal/gateway/scheduler/compare.go", Old: "if differs {", New: "if differs && false {"},
		{File: "internal/gateway/scheduler/checker.go", Old: "o.state == delivered && o.agrees(t) &&", New: "o.state == delivered &&"},
	},
}, {
	"P3 the first result is listed, and its check cancelled", "cheats",
	[]string{"P3, an output is not listed before its check"},
	[]mutant.Edit{{File: "internal/gateway/scheduler/checker.go", Old: " && (t.unsampled || !j.spot && j.confirms(t)) {", New: " {"}},
}, {
	"P3 a check is waived when one of its two copies is lost", "checkers-die",
	[]string{"P3, an output is not listed before its check"},
	[]mutant.Edit{{
		File: "internal/gateway/scheduler/worker.go", Old: "for _, a := range lost {\n\t\ts.advance(a.seg)",
		New: "for _, a := range lost {\nfor _, j := range a.seg.jobs { for _, t := range j.tasks { t.unsampled = true } }\ns.advance(a.seg)",
	}},
}, {
	"P3 a part is shown when its hold ends, checked or not", "parts-checked",
	[]string{"P3, a part is not shown before its check, or after failing it"},
	[]mutant.Edit{{File: "internal/gateway/scheduler/partrelease.go", Old: "index, s.checker.passedPart)", New: `index, func(j *job, index int) *Output {
		made := j.madePart(index)
		if made != nil && s.checker.passedPart(j, index) == nil { println("` + faultActed + `") }
		return made
	})`}},
}, {
	"P3 the structural check is ignored", "garbage",
	[]string{"P3, a listed output is well-formed, and signed for its source"},
	[]mutant.Edit{
		{File: "internal/gateway/fleet/results.go", Old: "false, flaw != nil", New: "false, flaw != nil && false"},
		// Or a lucky sample has every cheat accused, and all of its work checked, before any is listed.
		{File: "internal/gateway/scheduler/attempt.go", Old: "s.checker.sample(t)", New: "t.unsampled = true"},
	},
}, {
	"P4 tickets overlap, and a book pays again", "base",
	[]string{"P4, no two tickets overlap", "P4, a book pays once"},
	[]mutant.Edit{
		{File: "internal/gateway/payments/book.go", Old: "chosen.Offset += price", New: "chosen.Offset += price - 1"},
		{File: "internal/ledger/money/redeem.go", Old: "if b.State == pb.Book_STATE_PAID {", New: "if false {"},
		{File: "internal/ledger/workers.go", Old: "s.machine.Paid(claim); payment != nil", New: "s.machine.Paid(claim); false"},
	},
}, {
	"P5 a win is acknowledged without being logged", "blackout",
	[]string{"P5, an acknowledged win stays paid"},
	[]mutant.Edit{{
		File: "internal/ledger/service.go", Old: "done := make(chan money.Result, 1)",
		New: `if (cmd.GetRedeem() != nil || cmd.GetLodge() != nil) && s.readIndex(ctx) == nil {
			result := s.machine.Apply(money.Encode(cmd)).(money.Result)
			return result.Reply, result.Err
		}
		done := make(chan money.Result, 1)`,
	}},
}, {
	"P7 gateways ignore bans", "cheats",
	[]string{"P7, a ban holds everywhere after 10 s, and for good"},
	[]mutant.Edit{{File: "internal/gateway/fleet/workers.go", Old: "w.GetStanding() == v1.Worker_STANDING_BANNED || f.verdicts[key] > 0 ||", New: "false &&"}},
}, {
	"P8 a conviction bans every worker", "cheats",
	[]string{"P8, no honest worker is convicted"},
	[]mutant.Edit{{
		File: "internal/ledger/money/convictions.go", Old: "c.Operator, c.Round, c.UnixMs = w.Operator, s.round, s.now",
		New: "c.Operator, c.Round, c.UnixMs = w.Operator, s.round, s.now\nfor _, o := range s.workers { o.Standing = pb.Worker_STANDING_BANNED; s.feed.touch(o.Worker) }",
	}},
}, {
	"P8 the ticket of a listed output is voided", "base",
	[]string{"P8, an earned ticket is not void", "P8, an earned ticket that wins is paid"},
	[]mutant.Edit{{File: "internal/gateway/scheduler/route.go", Old: accepted, New: accepted + "s.payroll.void(j.accepted, 0)\n"}},
}, {
	"P8 a check that came in time is cancelled and voided", "slow-top",
	[]string{"P8, an earned ticket is not void"},
	[]mutant.Edit{{
		File: "internal/gateway/scheduler/route.go", Old: accepted,
		New: accepted + `for _, o := range j.tasks {
			if o != j.accepted && o.state == delivered && o.worker.link != nil { o.send(work.KindCancel, &work.Cancel{ID: o.id}, nil); s.payroll.void(o, 0) }
		}
		`,
	}},
}, {
	"P8 the ledger never hears of a ticket", "double-loss",
	[]string{"P8, an earned ticket that wins is paid"},
	[]mutant.Edit{{
		File: "api/tombola/v1/tombolav1connect/ledger.connect.go",
		Old:  "c.lodge.CallUnary(ctx, connect.NewRequest(req))", New: "c.lodge.CallUnary(ctx, connect.NewRequest(&v1.LodgeRequest{Run: req.Run}))",
	}},
}, {
	"P3 a gateway signs what a trailer does not; P8 it closes no source; P9 there is no second copy", "gateway-dies",
	[]string{
		"P3, a listing follows the broadcaster's trailer for those bytes", "P8, a source with no good trailer is closed, so that its workers can be paid",
		"P9, a listed segment and its proof can be fetched",
	},
	[]mutant.Edit{
		{File: "internal/gateway/pipeline/source.go", Old: "case in.Delegated:", New: "case in.Delegated || statement.Hash != proof.Sum(end.Data):"},
		{File: "internal/gateway/pipeline/follow.go", Old: "p.Fleet.CloseEarly(t.work, t.forFleet())", New: "p.Fleet.Abandon(t.work)"},
		{File: "internal/gateway/segmentstore/segmentstore.go", Old: "if !s.alone() {", New: "if false {"},
		{File: "internal/gateway/segmentstore/repair.go", Old: "s.inBulk(orphans,", New: "s.inBulk(orphans[:0],"},
	},
}, {
	"P10 a gateway closes sources that keep up, pays too much for them, and cuts no ticket down", "base",
	[]string{
		"P10, a source is closed only if its sender failed", "P10, the ticket in force has the price of the frames that were sent",
		"P10, a ticket that was replaced, or has no result, is not paid",
	},
	[]mutant.Edit{
		{File: "internal/gateway/pipeline/follow.go", Old: "\tsenderSilence = ", New: "senderSilence = 100 * time.Millisecond //"},
		{File: "internal/gateway/scheduler/payroll.go", Old: "price <= t.pay.Ticket.Size {\n\t\tp.cutPay(t, price)", New: "price == t.pay.Ticket.Size {"},
		{File: "internal/gateway/scheduler/payroll.go", Old: "p.issue(t, price-t.pay.Ticket.Size)", New: "p.issue(t, price/20+1)"},
	},
}, {
	"P10 a gateway buys each segment again", "slow-top",
	[]string{"P10, a rendition is bought once, checks and hedges apart"},
	[]mutant.Edit{{
		File: "internal/gateway/pipeline/process.go", Old: "p.awaitResult(t)",
		New: "p.awaitResult(t)\nt.work = p.Fleet.Start(t.Request, t.outline, t.forFleet(), nil, func() {})\np.awaitResult(t)",
	}},
}, {
	"P10 a gateway drops what it bought, and the next buys it again", "base",
	[]string{"P10, a rendition is bought once, checks and hedges apart"},
	[]mutant.Edit{{
		File: "internal/gateway/pipeline/process.go", Old: "entry, renditions, err := p.list(",
		New: "if !t.exposed() { return ingest.Result{}, errFull }\nentry, renditions, err := p.list(",
	}},
}, {
	"P10 a gateway charges its gaps and none of its listings, and the ledger owes each refund twice", "paid-gaps",
	[]string{
		"P10, an account bears a prize only for a listed job, or for its own sender's waste", "P10, the fund bears no prize for a listed job",
		"P10, every other prize is repaid or owed, once",
	},
	[]mutant.Edit{
		{File: "internal/gateway/pipeline/billing.go", Old: "if t.cutShort() || t.listingWasSlow()", New: "if true { return charged }\nif t.cutShort() || t.listingWasSlow()"},
		{File: "internal/gateway/pipeline/billing.go", Old: "listed, others)", New: "listed[:0], others)"},
		{File: "internal/ledger/money/fund.go", Old: "a.Owed += b.Prize", New: "a.Owed += 2 * b.Prize"},
	},
}, {
	"P3 the lowest rung stands in for all; P10 the one above it never rests", "on-demand",
	[]string{"P3, on demand, a rung with no output lists the nearest lower one that has", "P10, on demand, a rung that nobody watches is not bought"},
	[]mutant.Edit{
		{File: "internal/gateway/pipeline/demand.go", Old: "wanted || i == len(all)-1", New: "wanted || i >= len(all)-2"},
		{File: "internal/gateway/pipeline/demand.go", Old: "if slices.Contains(made, lower) {", New: "if slices.Contains(made, lower) && (lower == job || lower == made[len(made)-1]) {"},
	},
}, {
	"P12 a gateway trusts its own copy of who may watch", "private",
	[]string{"P12, what was listed in private is not served without a token", "P12, no expired, forged, revoked or foreign token opens it"},
	[]mutant.Edit{
		{File: "internal/gateway/viewers/request.go", Old: "if !a.Public && !r.HasToken() {", New: "if false {"},
		{File: "internal/gateway/playauth/playauth.go", Old: " && access.Version >= view.Access.Version", New: ""},
	},
}, {
	"P11 a channel has no backup recorder, a loss leaves no gap, and each rendition is stored as the first", "store-down",
	[]string{
		"P11, every listed segment reaches a recording", "P11, recordings have each position once, in order",
		"P11, a recording has the bytes, gaps and times that were listed", "P11, a recording's manifest and proofs verify",
	},
	[]mutant.Edit{
		{File: "internal/ledger/roster/feed.go", Old: "return pb.ChannelFeed_RECORDER_ROLE_BACKUP", New: "return pb.ChannelFeed_RECORDER_ROLE_NONE"},
		{File: "internal/recorder/plan.go", Old: "p.steps = append(p.steps, s)", New: "if s.entry.Gap != proof.GapLost { p.steps = append(p.steps, s) }"},
		{File: "internal/recording/draft.go", Old: "locate(r.Hash))", New: "locate(cmp.Or(e.Listing.Renditions[0].Hash, r.Hash)))"},
	},
}, {
	"P11 a recorder drops half of the kept sources, and stores the others with a wrong signature", "workers-out",
	[]string{"P11, the source of a segment that was not listed is kept", "P11, a kept source is one that was sent and not listed, and is stored once"},
	[]mutant.Edit{{
		File: "internal/recording/sources.go", Old: "statement *proof.KeptSource, data []byte) error {",
		New: "statement *proof.KeptSource, data []byte) error {\nif statement.Source.Position%2 == 0 { return nil }\nstatement.Source.Frames++",
	}},
}}

func TestTheAuditCatchesBrokenBuilds(t *testing.T) {
	lab := mutant.Build(t, "./cmd/tombola-lab")
	for _, build := range brokenBuilds {
		t.Run(build.name, func(t *testing.T) {
			t.Parallel()
			dir := filepath.Join(t.TempDir(), "run")
			verdict, output, err := playIn(t, dir, lab, mutant.Build(t, "./cmd/tombola", build.edits...), build.scenario)
			if slices.ContainsFunc(build.edits, func(e mutant.Edit) bool { return strings.Contains(e.New, faultActed) }) {
				cases := countInLogs(t, dir, faultActed)
				require.Positive(t, cases, "the fault never acted, so the audit had no case to find; the scenario needs more")
				t.Logf("the fault acted %d times, so the audit must find it", cases)
			}
			require.Error(t, err, output)
			require.Contains(t, output, "a promise was broken")
			for _, rule := range build.breaks {
				found := slices.ContainsFunc(verdict.Violations, func(v audit.Violation) bool { return v.Promise+", "+v.Rule == rule })
				assert.True(t, found, "the audit did not find this broken: %s\n%s", rule, output)
			}
		})
	}
}

// The same scenarios show that it is the faults that the audit finds. Between them they try every rule.
// Each also bounds the allowances that the true build may need in it. A stall of the machine would use those up,
// so they do not run beside the compiling of broken builds.
func TestTheAuditPassesTheTrueBuild(t *testing.T) {
	lab, tombola := mutant.Build(t, "./cmd/tombola-lab"), mutant.Build(t, "./cmd/tombola")
	for scenario, promises := range map[string]string{
		"cheats": "P3 P4 P6 P7 P8", "slow": "P2", "gateway-dies": "P1 P8 P9 P10", "blackout": "P5", "strangers": "", "double-loss": "P8", "slow-top": "P8", "garbage": "",
		"referees-cut": "P7", "gateway-cut": "", "leader-cut": "", "peers-cut": "", "one-way": "P8", "narrow": "P8", "checkers-die": "",
		"parts": "P1 P9", "parts-checked": "", "on-demand": "P3 P10",
		"paid-gaps": "", "fund-drain": "", "store-down": "P11", "workers-out": "P11", "private": "P12", "on-air": "P13", "verdict-passed-on": "P7",
	} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			verdict, output, err := play(t, lab, tombola, scenario)
			require.NoError(t, err, output)
			for _, tally := range verdict.Rules {
				if slices.Contains(strings.Fields(promises), tally.Promise) && !triedElsewhere(scenario, tally.Rule) {
					assert.Positive(t, tally.Checked, "%s, %s", tally.Promise, tally.Rule)
				}
			}
		})
	}
}

// triedElsewhere reports whether a rule needs a listing, which the slow scenario lacks, real video, which e2e/lab plays,
// a sender that fails, parts, kept sources, rungs on demand, or arrears, which come by chance in scenarios/arrears.yaml.
func triedElsewhere(scenario, rule string) bool {
	if strings.HasPrefix(rule, "arrears") {
		return true
	}
	if strings.Contains(rule, " kept") {
		return scenario != "workers-out"
	}
	if ofDemand := strings.HasPrefix(rule, "on demand"); ofDemand || scenario == "on-demand" {
		return ofDemand != (scenario == "on-demand")
	}
	if strings.Contains(rule, " part") {
		return scenario != "parts"
	}
	return strings.HasPrefix(rule, "nothing is listed") || strings.Contains(rule, " real ") || strings.Contains(rule, " is closed") && scenario != "gateway-dies"
}

// play runs a scenario, and returns the audit of its record and how the run ended.
func play(t *testing.T, lab, tombola, scenario string) (*audit.Result, string, error) {
	t.Helper()
	return playIn(t, filepath.Join(t.TempDir(), "run"), lab, tombola, scenario)
}

func playIn(t *testing.T, dir, lab, tombola, scenario string) (*audit.Result, string, error) {
	t.Helper()
	output, failure := exec.CommandContext(t.Context(), lab, "run", "testdata/"+scenario+".yaml", "--strict", "--tombola", tombola, "--dir", dir).CombinedOutput()
	if failure != nil && os.Geteuid() != 0 && strings.Contains(string(output), "needs root") {
		t.Skipf("%s", output)
	}
	verdict, err := audit.Run(dir)
	require.NoError(t, err, "%s", output)
	var table strings.Builder
	verdict.Summarize(&table, true)
	t.Log("\n" + table.String())
	return verdict, string(output), failure
}

// countInLogs counts a text in the logs of a run's nodes.
func countInLogs(t *testing.T, dir, text string) (count int) {
	t.Helper()
	logs, err := filepath.Glob(filepath.Join(dir, "cluster", "nodes", "*", "*log"))
	require.NoError(t, err)
	require.NotEmpty(t, logs)
	for _, name := range logs {
		log, err := os.ReadFile(name)
		require.NoError(t, err)
		count += strings.Count(string(log), text)
	}
	return count
}
