package report

import (
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/audit"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

const milli = time.Millisecond

// A script writes a record by hand. Workers 0 and 1 are honest, 2 to 5 sign wrong outputs, and 6 withholds.
type script struct {
	*record.Writer
	dir    string
	serial uint64
}

func newScript(t *testing.T, sample uint32, overrides ...string) *script {
	s := &script{dir: t.TempDir()}
	resolved, err := scenario.Resolve("../../../scenarios/smoke.yaml", append([]string{"duration_s=10", "targets=null", "targets.incomplete={max: 0}"}, overrides...))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(s.dir, scenario.FileName), resolved, 0o600))
	require.NoError(t, record.Run{
		Sample: sample, Ladder: proof.DefaultLadder(), Gateways: []string{"gateway-1"},
		Accounts: []record.Account{{Name: "a"}}, Channels: make([]record.Channel, 100),
		Workers: []record.Worker{
			{Name: "worker-1", Strategy: "honest"}, {Name: "worker-2", Strategy: "honest", Key: proof.Key{1}},
			{Name: "worker-3", Strategy: "wrong", Group: "liars", Key: proof.Key{2}},
			{Name: "worker-4", Strategy: "wrong", Group: "trio", Key: proof.Key{3}},
			{Name: "worker-5", Strategy: "wrong", Group: "trio", Key: proof.Key{4}},
			{Name: "worker-6", Strategy: "wrong", Group: "trio", Key: proof.Key{5}},
			{Name: "worker-7", Strategy: "idle", Group: "idlers", Key: proof.Key{6}},
		},
	}.Save(s.dir))
	s.Writer, err = record.Create(s.dir, "all")
	require.NoError(t, err)
	return s
}

// segment is due at 1 s. Each rendition in seen is listed after that long.
func (s *script) segment(channel uint32, outcome record.Outcome, seen ...time.Duration) {
	s.Write(&record.Segment{Channel: channel, Due: time.Second, Sent: time.Second, Answered: 2 * time.Second, Placed: true, Outcome: outcome})
	for i, after := range seen {
		s.Write(&record.Playlist{
			Request: record.Request{Channel: channel, Rendition: uint8(i), Received: time.Second + after, Status: 200},
			Changes: []record.Entry{{Hash: proof.Hash{byte(channel), byte(i), 1}}},
		})
	}
}

// task takes the next 100 of one book.
func (s *script) task(worker, channel uint32, rendition uint8, at time.Duration) record.TaskKey {
	key := record.TaskKey{Worker: worker, Serial: s.serial}
	s.Write(&record.Task{TaskKey: key, At: time.Second + at, Channel: channel, Rendition: rendition, Slice: ticket.Slice{Offset: ticket.Amount(100 * s.serial), Size: 100}})
	s.serial++
	return key
}

func (s *script) work(worker, channel uint32, rendition uint8, at time.Duration, quality record.Quality) {
	s.Write(&record.Reply{TaskKey: s.task(worker, channel, rendition, at), At: time.Second + at + 50*milli, Quality: quality, Output: proof.Hash{byte(channel), rendition, 1}})
}

func (s *script) report(t *testing.T) *Report {
	require.NoError(t, s.Close())
	r, err := figures(s.dir)
	require.NoError(t, err)
	return r
}

func TestWhatIsMissingWaitsForEver(t *testing.T) {
	s := newScript(t, 0)
	for channel := range uint32(97) {
		s.segment(channel, record.Listed, 100*milli, 400*milli, 200*milli, 300*milli)
	}
	s.segment(97, record.Listed, milli, milli, milli)
	s.segment(98, record.Gap)
	s.segment(99, record.NoFunds)
	s.Write(&record.Segment{Due: -time.Second, Outcome: record.Overloaded})
	s.Write(&record.Inspection{Ledger: &tombolav1.InspectResponse{}})
	r := s.report(t)

	require.Equal(t, Counts{Segments: 100, Incomplete: 3, Lost: 1, Gaps: 1, Refused: 1, Late: 3, LateAfterReaction: 3}, r.Counts)
	text, err := json.Marshal(r.WaitMs)
	require.NoError(t, err)
	require.JSONEq(t, `{"p50": 400, "p99": null, "p999": null, "max": null}`, string(text))
	require.InDelta(t, 39.1, float64(r.JobsPerS), 1e-9)
	require.Contains(t, r.Targets, Verdict{"incomplete", 3, "at most 0", false})
	require.Equal(t, 1, r.Missed())

	r.targets = map[string]scenario.Target{"allowances.result_lost.cases": {Max: new(0.0)}}
	verdict := audit.Blank()
	verdict.Allowances["result_lost"] = audit.Allowance{Cases: 2}
	require.NoError(t, r.conclude(verdict))
	require.Contains(t, r.Targets, Verdict{"allowances.result_lost.cases", 2, "at most 0", false})
	require.NoError(t, xml.Unmarshal(r.Plot(), new(struct{})))
}

func TestAListedSegmentThatTheObserverNeverSawIsLostButNoGap(t *testing.T) {
	s := newScript(t, 0)
	s.segment(0, record.Listed)
	s.segment(1, record.Listed)
	s.Write(&record.Playlist{Request: record.Request{Channel: 1, Received: 2 * time.Second, Status: 200}, Changes: []record.Entry{{Gap: true}}})
	s.segment(2, record.Gap)
	s.Write(&record.Inspection{Ledger: &tombolav1.InspectResponse{}})
	require.Equal(t, Counts{Segments: 3, Incomplete: 3, Lost: 3, Gaps: 2, Unseen: 1, Late: 3, LateAfterReaction: 3}, s.report(t).Counts)
}

func TestLateSegmentsAreAlsoCountedFromFourSecondsAfterTheFirstFault(t *testing.T) {
	s := newScript(t, 0, "faults.freeze={do: [pause], on: [gateway-1], at_s: 2, for_s: 1}")
	s.segment(0, record.Listed, milli, milli, milli, 450*milli)
	s.segment(1, record.Listed, milli, milli, milli, 451*milli)
	s.Write(&record.Segment{Channel: 2, Due: 5999 * milli, Outcome: record.Overloaded})
	s.Write(&record.Segment{Channel: 3, Due: 6 * time.Second, Outcome: record.Overloaded})
	s.inspect(nil)
	r := s.report(t)
	require.Equal(t, []int{3, 1}, []int{r.Late, r.LateAfterReaction})
}

func TestWorkPayStallsAndCheats(t *testing.T) {
	s := newScript(t, 0)
	s.segment(0, record.Listed, 500*milli, 500*milli, 500*milli, 500*milli)
	s.task(0, 0, 0, 10*milli) // Its worker stalls, and the ticket is void.
	s.Write(&record.Fault{Node: "worker-1", Do: "pause", Began: time.Second + 20*milli, Ended: 6 * time.Second})
	s.work(1, 0, 0, 270*milli, record.Right)
	s.work(1, 0, 1, 10*milli, record.Right)
	s.work(1, 0, 2, 10*milli, record.Right)
	s.work(1, 0, 2, 10*milli, record.Right) // A check.
	s.work(2, 0, 3, 10*milli, record.Wrong)
	s.Write(&record.Ban{Worker: 2, After: time.Second - 30*milli, By: time.Second})
	cheat := proof.Key{2}
	for _, voids := range [][]*tombolav1.Slice{{{Offset: 0, Size: 100}}, nil} {
		s.Write(&record.Inspection{Ledger: &tombolav1.InspectResponse{
			Books:       []*tombolav1.Book{{Id: make([]byte, 16), Prize: 600, VoidTotal: 100, Voids: voids}},
			Convictions: []*tombolav1.Conviction{{Worker: cheat[:], Round: 5, Held: 1000, HeldUntil: 500}},
		}})
	}
	r := s.report(t)

	require.Equal(t, []Number{1.5, 5.0 / 3, 250}, []Number{r.WorkRatio, r.PayRatio, r.StallHoldMs.Max})
	require.Zero(t, r.Cheats.Strategies["liars"].Sample.Guessed)
	r.Cheats.Strategies["liars"].Sample = SampleFigures{} // Its rates are unknown, and so equal to nothing.
	require.Equal(t, &CheatFigures{
		Total: 1, Caught: 1, Attempts: 1, BadPublished: 1, BadPerCheat: 1, MaxBanMs: 40, Pay: 100, BondsLost: 1000, NetGain: -900,
		WorstCheat: "worker-3", MaxBadPublished: 1, MaxSignerNetGain: -900, PayShare: 1,
	}, r.Cheats.Strategies["liars"])
}

func TestHostsAddUp(t *testing.T) {
	results := t.TempDir()
	for host := range 2 {
		s := newScript(t, 7)
		for channel := uint32(host); channel < 100; channel += 2 {
			wait := time.Duration(channel+1) * milli
			s.segment(channel, record.Listed, wait, wait, wait, wait)
			for rendition := range uint8(5) {
				s.work(uint32(host), channel, rendition%4, 0, record.Right)
			}
		}
		require.NoError(t, s.Close())
		require.NoError(t, Reduce(s.dir, results, host))
	}
	s := newScript(t, 7)
	require.NoError(t, s.Close())
	require.NoError(t, os.RemoveAll(filepath.Join(s.dir, "events")))
	require.ErrorContains(t, Merge(s.dir, results, 0, 3), "no host-2.zip")
	require.NoError(t, Merge(s.dir, results, 0, 2))
	r, err := figures(s.dir)
	require.NoError(t, err)
	require.Equal(t, 100, r.Segments)
	require.Equal(t, Quantiles{50, 99, 100, 100}, r.WaitMs)
	require.Equal(t, Number(1.25), r.WorkRatio)
}

func TestEveryTargetNamesAField(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	require.NoError(t, err)
	check := func(path string, overrides ...string) error {
		resolved, err := scenario.Resolve(path, overrides)
		require.NoError(t, err)
		s, err := scenario.Parse(resolved)
		require.NoError(t, err)
		return CheckTargets(s)
	}
	for _, path := range paths {
		require.NoError(t, check(path), path)
	}
	require.ErrorContains(t, check(paths[0], "targets.speed={max: 1}"), `no number "speed"`)
}
