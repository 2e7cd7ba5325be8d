package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestOnlyListedMsTakesAWitnessesSight(t *testing.T) {
	s := newScript(t, 0)
	s.segment(0, record.Listed, 100*milli, 100*milli, 100*milli, 900*milli)
	s.Write(&record.Playlist{
		Request: record.Request{Viewer: record.Witness, Rendition: 3, Received: time.Second + 200*milli, Status: 200}, Changes: []record.Entry{{}},
	})
	s.inspect(nil)
	r := s.report(t)
	require.Equal(t, []Number{900, 200}, []Number{r.WaitMs.Max, r.ListedMs.Max})
	require.Zero(t, r.ViewerRequests)
}

func TestStallsAreCountedByViewerAndByGroup(t *testing.T) {
	// Groups are in the order of their names, so channel 0 is the odd one.
	s := newScript(t, 0, "channels.main.count=99", "channels.hiccup={stall_at_s: 1}", "targets.calm={field: players.stalls, max: 0, channels: main}")
	s.segment(1, record.Listed, milli, milli, milli, milli)
	for _, e := range []record.Playback{
		{Viewer: 1, Kind: record.Stall, From: -3 * time.Second, To: -2 * time.Second},
		{Viewer: 1, Kind: record.Stall, From: -time.Second, To: 300 * milli},
		{Viewer: 1, Kind: record.Stall, From: time.Second, To: 1500 * milli},
		{Viewer: 2, Kind: record.Stall, From: time.Second, To: 1100 * milli},
		{Viewer: 3, Channel: 1, Kind: record.Silence, To: 4 * time.Second},
	} {
		s.Write(&e)
	}
	s.Write(&record.Mishap{Kind: record.Resent, First: record.Listed, Again: record.Gap})
	s.Write(&record.Mishap{Kind: record.Resent, First: record.Listed, Again: record.Unknown})
	s.inspect(nil)
	r := s.report(t)
	r.Players.StartupMs = Quantiles{}
	require.Equal(t, Players{Viewers: 3, Stalls: 3, StallMs: 900, StalledViewers: 2, WorstViewerMs: 800, MaxSilenceMs: 4000}, r.Players)
	require.Equal(t, Mishaps{Resent: 2, Contradicted: 1}, r.Mishaps)
	require.True(t, r.Targets[0].Met, "%+v", r.Targets[0])
}

func TestNoViewerIsNoProofOfNoStalls(t *testing.T) {
	s := newScript(t, 0, "targets=null", "targets.calm={field: players.stalls, max: 0}")
	s.inspect(nil)
	require.Equal(t, 1, s.report(t).Missed())
}
