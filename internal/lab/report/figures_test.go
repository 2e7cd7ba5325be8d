package report

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// listed is a whole segment whose renditions one worker returns, with these qualities.
func (s *script) listed(worker, channel uint32, qualities ...record.Quality) {
	s.segment(channel, record.Listed, 100*milli, 100*milli, 100*milli, 100*milli)
	for rendition, quality := range qualities {
		s.work(worker, channel, uint8(rendition), 0, quality)
	}
}

// inspect voids the tickets of the tasks with the given serials.
func (s *script) inspect(convictions []*tombolav1.Conviction, serials ...uint64) {
	b := &tombolav1.Book{Id: make([]byte, 16), Prize: 1 << 20}
	for _, serial := range serials {
		b.Voids = append(b.Voids, &tombolav1.Slice{Offset: 100 * serial, Size: 100})
	}
	s.Write(&record.Inspection{Ledger: &tombolav1.InspectResponse{Books: []*tombolav1.Book{b}, Convictions: convictions}})
}

const right, wrong, withheld = record.Right, record.Wrong, record.Withheld

func TestWrongAndUnpaidOutputsAreNotValue(t *testing.T) {
	s := newScript(t, 0)
	s.listed(2, 0, right, right, wrong) // The second's ticket is void, and no ticket stands behind the fourth.
	s.inspect(nil, 1)
	require.Equal(t, Number(2), s.report(t).PayRatio)
}

func TestSegmentsThatWereTurnedAwayMakeNothingLookCheaper(t *testing.T) {
	s := newScript(t, 0)
	s.listed(0, 0, right, right, right, right)
	s.work(1, 0, 0, 0, right)
	s.segment(1, record.Overloaded)
	s.segment(2, record.Gap)
	s.Write(&record.Usage{Role: scenario.RoleGateway})
	s.Write(&record.Usage{Role: scenario.RoleGateway, At: time.Second, CPU: 30 * milli})
	s.inspect(nil)
	r := s.report(t)
	require.Equal(t, []Number{1.25, 2, 30}, []Number{r.WorkRatio, r.SourceCopies, r.GatewayMsPerSegment})
}

func TestDeclinedTasksCount(t *testing.T) {
	s := newScript(t, 0, "targets.declined_ratio={max: 0.02}")
	s.listed(0, 0, right, right, right, right)
	for i, cause := range []work.Cause{work.Full, work.Failed} {
		s.Write(&record.Reply{TaskKey: s.task(1, 0, 0, time.Duration(i)*milli), At: 2 * time.Second, Cause: uint8(cause)})
	}
	s.inspect(nil, 4, 5)
	r := s.report(t)
	require.Equal(t, []Number{1.25, 3}, []Number{r.WorkRatio, r.SourceCopies}, "the one that failed had run, and both were sent")
	require.Contains(t, r.Targets, Verdict{"declined_ratio", 0.5, "at most 0.02", false})
}

func TestWorkOnASegmentThatNoBroadcasterWasToldOfCounts(t *testing.T) {
	s := newScript(t, 0)
	s.listed(0, 0, right, right, right, right)
	s.work(0, 1, 0, 0, right)
	s.inspect(nil)
	require.Equal(t, Number(1.25), s.report(t).PayRatio)
}

func TestAFloorThatWasNotMeasuredMeetsNoTarget(t *testing.T) {
	infinite := Number(math.Inf(1))
	require.False(t, Quantiles{P50: 400}.over(Quantiles{P50: infinite}).P50.finite())
}

func TestCapacityIsCores(t *testing.T) {
	demand := func(overrides ...string) Number {
		s := newScript(t, 0, overrides...)
		s.listed(0, 0)
		s.inspect(nil)
		return s.report(t).Overload.PeakDemand
	}
	require.InEpsilon(t, 3, float64(demand("workers.normal.cores=2")/demand()), 1e-9)
}

func TestTheWorstCheatIsShownAndIdleOnesLowerNoAverage(t *testing.T) {
	s := newScript(t, 0)
	s.listed(3, 0, wrong, wrong, wrong, right)
	s.listed(4, 1, wrong, right, right, right)
	s.listed(5, 2, right, right, right, right)
	caught := proof.Key{3}
	s.inspect([]*tombolav1.Conviction{{Worker: caught[:], Held: 1000}})
	c := s.report(t).Cheats
	require.Equal(t, "worker-4", c.WorstCheat)
	require.Equal(t, []Number{3, 2, -600, 100}, []Number{c.MaxBadPublished, c.BadPerCheat, c.SignersNetGain, c.MaxSignerNetGain})
	require.False(t, c.WithholdersPayShare.finite(), "nobody withheld")
}

func TestWithholdersArePaidAShareOfWhatTheyTookAndDidNotDo(t *testing.T) {
	s := newScript(t, 0)
	s.listed(6, 0, right, withheld, withheld, withheld)
	s.task(6, 0, 0, 0) // It never answers this one at all.
	s.listed(2, 1, wrong)
	s.inspect(nil, 1, 2, 3)
	require.Equal(t, Number(0.25), s.report(t).Cheats.WithholdersPayShare)
}

var scopedTargets = []string{
	"channels.main.count=2", "channels.surge={count: 2}",
	"targets.incomplete={max: 0, channels: main}",
	"targets.late={field: wait_ms.max, max: 200, from_s: 2}",
	"targets.early={field: whole_per_s, min: 1, until_s: 2}",
	"targets.surge={field: whole_channels_share, min: 0.99, channels: surge}",
	"targets.work={field: work_ratio, max: 1, channels: surge, until_s: 5}",
	"targets.empty={field: incomplete, max: 0, from_s: 8}",
}

var scopedVerdicts = []Verdict{
	{"early", 1.5, "whole_per_s at least 1 until 2 s", true},
	{"incomplete", 0, "at most 0 for channels.main", true},
	{"late", 300, "wait_ms.max at most 200 from 2 s", false},
	{"surge", 0.5, "whole_channels_share at least 0.99 for channels.surge", false},
	{"work", 1.25, "work_ratio at most 1 for channels.surge until 5 s", false},
}

func (s *script) mainChannels() {
	s.listed(0, 0, right, right, right, right)
	s.listed(0, 1, right, right, right, right)
	s.Write(&record.Segment{Due: 3 * time.Second, Source: proof.Source{Position: 1}, Placed: true, Outcome: record.Listed})
	for rendition := range uint8(renditions) {
		s.Write(&record.Playlist{Request: record.Request{Rendition: rendition, Received: 3300 * milli}, Changes: []record.Entry{{Position: 1}}})
	}
}

func (s *script) surgeChannels() {
	s.listed(1, 2, right, right, right, right)
	s.work(0, 2, 0, 0, right)
	s.segment(3, record.Overloaded)
}

func requireScopedVerdicts(t *testing.T, r *Report) {
	t.Helper()
	require.Subset(t, r.Targets, scopedVerdicts)
	require.Equal(t, "empty", r.Targets[1].Field)
	require.False(t, r.Targets[1].Met, "a scope with no segments shows nothing")
}

func TestATargetCanCoverAWindowOrAGroup(t *testing.T) {
	s := newScript(t, 0, scopedTargets...)
	s.mainChannels()
	s.surgeChannels()
	s.inspect(nil)
	r := s.report(t)
	requireScopedVerdicts(t, r)

	_, err := r.judge(map[string]scenario.Target{"late": {Field: "gateway_cores"}})
	require.ErrorContains(t, err, `a stretch of time or a group of channels has no number "gateway_cores"`)
}

func TestScopesOfHostsAddUp(t *testing.T) {
	results := t.TempDir()
	for host, write := range []func(*script){(*script).mainChannels, (*script).surgeChannels} {
		s := newScript(t, 0, scopedTargets...)
		write(s)
		require.NoError(t, s.Close())
		require.NoError(t, Reduce(s.dir, results, host))
	}
	s := newScript(t, 0, scopedTargets...)
	require.NoError(t, s.Close())
	require.NoError(t, os.RemoveAll(filepath.Join(s.dir, "events")))
	require.NoError(t, Merge(s.dir, results, 0, 2))
	r, err := figures(s.dir)
	require.NoError(t, err)
	requireScopedVerdicts(t, r)
}

func TestALateReadingOfCPUIsSharedAmongItsWindows(t *testing.T) {
	s := newScript(t, 1, "window_s=2")
	for _, u := range [][2]time.Duration{{-time.Second, 0}, {3 * time.Second, 4 * time.Second}, {4 * time.Second, 7 * time.Second}} {
		s.Write(&record.Usage{Role: scenario.RoleGateway, At: u[0], CPU: u[1]})
	}
	var cores []Number
	for _, w := range s.report(t).Windows[:3] {
		cores = append(cores, w.Cores[scenario.RoleGateway])
	}
	require.Equal(t, []Number{1, 2, 0}, cores)
}
