package status

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func at(ms int) time.Time { return noon.Add(time.Duration(ms) * time.Millisecond) }

func run(purpose, outcome string, from, to int) scheduler.Trace {
	return scheduler.Trace{Operator: purpose + "-operator", Purpose: purpose, Outcome: outcome, Started: at(from), Ended: at(to)}
}

// decision ends its steps at these times.
func decision(position proof.Position, ingested, made, registered, copied, decided int, runs ...scheduler.Trace) *Decision {
	source := &fleet.Source{Expect: new(validate.Expectation)}
	source.Ingested = at(ingested)
	source.Source.Channel, source.Source.Broadcast, source.Source.Position, source.Source.DurationMs = "news", 1, position, 2000
	return &Decision{
		Source: source, Price: 1, Attempts: runs, Awake: at(decided).Sub(noon),
		Times: Times{Leased: at(ingested - 1990), Made: at(made), Registered: at(registered), Copied: at(copied), Decided: at(decided)},
	}
}

func TestEachSlowSegmentGetsItsCause(t *testing.T) {
	first := run("first", "delivered", 0, 2050)
	with := func(s *Decision, change func(*Decision)) *Decision {
		change(s)
		return s
	}
	for cause, s := range map[string]*Decision{
		"":                                decision(1, 2300, 2500, 2500, 2600, 2900, first),
		"reached the gateway 2.8 s late":  decision(1, 4800, 4850, 4850, 4860, 4870, first),
		"gateway was paused.* for 2.8 s":  with(decision(1, 4800, 4850, 4850, 4860, 4870, first), func(s *Decision) { s.Awake -= 2800 * time.Millisecond }),
		"money group took 1.5 s":          decision(1, 2000, 2050, 3550, 3560, 3570, first),
		"second gateway took 1.5 s":       decision(1, 2000, 2050, 2050, 3550, 3570, first),
		"playlist group took 1.5 s":       decision(1, 2000, 2050, 2050, 2060, 3560, first),
		"its workers took 1.2 s":          decision(1, 2000, 3200, 3200, 3210, 3220, run("first", "delivered", 0, 3200)),
		"no worker had room.* took 1.4 s": decision(1, 2000, 3400, 3400, 3410, 3420, run("first", "delivered", 3000, 3400)),
		"stopped answering.* took 1.4 s":  decision(1, 2000, 3400, 3400, 3410, 3420, run("first", "stalled", 0, 2200), run("retry", "delivered", 2200, 3400)),
		"ledger took 1.5 s to give":       with(decision(1, 2000, 3600, 3600, 3610, 3620, run("first", "delivered", 3500, 3600)), func(s *Decision) { s.Leased = at(3500) }),
		"ledger took 1.7 s to give":       with(decision(1, 2000, 3750, 3750, 3760, 3770, run("first", "delivered", 0, 3750)), func(s *Decision) { s.Confirmed = at(3700) }),
		"once it was whole.* 1.0 s":       with(decision(1, 2000, 3400, 3400, 3410, 3420, run("first", "delivered", 2400, 3400)), func(s *Decision) { s.Leased = at(2400) }),
		"ladder was trimmed":              with(decision(1, 2000, 2050, 2050, 2060, 2070, first), func(s *Decision) { s.Result.Partial = true }),
		"^not taken: its copy .* 6.0 s": with(decision(1, 2000, 2010, 2010, 0, 8000, first), func(s *Decision) {
			s.Result.Gap, s.Result.Cause, s.Copied = true, "not taken", time.Time{}
		}),
	} {
		var l Channels
		l.Note(decision(0, 0, 50, 50, 60, 70))
		l.Note(s)
		found := l.health("news", s.Decided).Incidents
		if cause == "" {
			require.Empty(t, found)
			continue
		}
		require.Len(t, found, 1, cause)
		require.Regexp(t, cause, found[0].Cause)
		stages := found[0].Stages
		require.Equal(t, found[0].WaitMs, stages.Lease+stages.Rescue+stages.Compute+stages.Lodge+stages.Copy+stages.Commit, cause)
	}
}

func TestTheTimeOfRefusedSegmentsIsNotTheEncodersLateness(t *testing.T) {
	for refusal, blames := range map[error]bool{ingest.ErrOverloaded: false, ingest.ErrNoFunds: false, ingest.ErrDamage: true} {
		synctest.Test(t, func(t *testing.T) {
			var l Channels
			time.Sleep(time.Until(noon))
			l.Note(decision(0, 0, 50, 50, 60, 70))
			time.Sleep(26 * time.Second)
			server := ingest.NewServer(nil)
			server.Troubles = &l.Troubles
			server.Report("news", refusal)
			s := decision(1, 28_000, 28_050, 28_050, 28_060, 28_070)
			s.Source.Source.Discontinuity = true
			l.Note(s)
			require.Equal(t, blames, len(l.health("news", s.Decided).Incidents) > 0, refusal)
		})
	}
}

func TestAPauseThatSpansTwoSegmentsIsTheCauseOfBoth(t *testing.T) {
	var l Channels
	l.Note(decision(0, 0, 50, 50, 60, 70))
	for _, s := range []*Decision{decision(1, 2000, 6000, 6000, 6010, 6020), decision(2, 6000, 6100, 6100, 6110, 6120)} {
		s.Awake -= 4 * time.Second
		l.Note(s)
		require.Contains(t, l.health("news", s.Decided).Incidents[0].Cause, "paused")
	}
}

func TestAPauseIsTheCauseOfEverySegmentThatLayUnreadInIt(t *testing.T) {
	var l Channels
	l.pauses.observe(at(0), 0)
	for _, position := range []int{3, 1, 2, 0} {
		s := decision(proof.Position(position), 2000+2000*position, 12_000, 12_000, 12_010, 12_020, run("first", "delivered", 11_900, 12_000))
		s.Awake, s.Leased = 500*time.Millisecond, at(11_900)
		l.Note(s)
		require.Contains(t, l.health("news", s.Decided).Incidents[0].Cause, "paused", position)
	}
}

func TestACheckedSegmentReadsAsAnUncheckedOneWhileWorkersCanAnswer(t *testing.T) {
	read := func(after time.Duration, runs ...scheduler.Trace) []vitals.Incident {
		var l Channels
		l.Note(decision(0, 2000, 6000, 6000, 6010, 6020, runs...))
		return l.health("news", at(6020).Add(after)).Incidents
	}
	withheld := scheduler.Trace{Purpose: "first", Outcome: "pending", Started: at(0)}
	checked := []scheduler.Trace{run("check", "stalled", -10, 2100), withheld, run("check", "delivered", 2100, 2900)}
	require.Equal(t, read(0, withheld), read(secretFor-1, checked...))
	require.Len(t, read(secretFor, checked...)[0].Runs, 3)
}

func TestTheRecordIsBounded(t *testing.T) {
	var l Channels
	gap := func(channel string, position, ms int) {
		s := decision(proof.Position(position), ms, ms, ms, ms, ms)
		s.Source.Source.Channel, s.Result.Gap = channel, true
		l.Note(s)
	}
	gap("quiet", 0, 0)
	for i := range 1000 {
		gap("noisy", i, 1)
	}
	require.Len(t, l.health("quiet", noon).Incidents, 1, "one channel cannot push out another's")
	noisy := l.health("noisy", noon).Incidents
	require.Equal(t, []uint64{perChannel, 999}, []uint64{uint64(len(noisy)), noisy[0].Position})
	for i := range inAll {
		gap(fmt.Sprint("crowd-", i), 0, 2)
	}
	require.Equal(t, inAll, l.incidents.Len())
	require.Empty(t, l.health("noisy", noon).Incidents)

	gap("later", 0, int(keptFor.Milliseconds())+3)
	require.Equal(t, []int{1, 1}, []int{l.incidents.Len(), len(l.channels)})
}

func BenchmarkNoteOfAnOrdinarySegment(b *testing.B) {
	var l Channels
	s := decision(0, 2000, 2050, 2050, 2060, 2070, run("first", "delivered", 0, 2050))
	b.ReportAllocs()
	for b.Loop() {
		s.Source.Source.Position++
		l.Note(s)
	}
}
