package report

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/proof"
)

func TestVideoIsHeldAgainstFFmpegAlone(t *testing.T) {
	s := newScript(t, 0)
	resolved, err := scenario.Resolve("../../../scenarios/real-video-steady.yaml", []string{"duration_s=2", "window_s=2", "channels.main.count=5"})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(s.dir, scenario.FileName), resolved, 0o600))
	s.Write(&record.Reference{Clip: "720p30-4000k", Top: time.Second, ContinuousCPU: 500 * milli, RealTimeCPU: 400 * milli, Cores: 10})
	s.Write(&record.UnusedCores{Idle: 3 * time.Second, Stolen: time.Second})
	for channel := range uint32(3) {
		s.segment(channel, record.Unknown, 100*milli, 400*milli, 100*milli, 100*milli)
	}
	s.segment(3, record.Unknown, milli, milli, milli)
	s.segment(4, record.Short, milli, milli, milli, milli)

	r := s.report(t)
	g := r.Video.Groups["main"]
	require.Equal(t, []int{5, 2, 3}, []int{g.Segments, g.Incomplete, g.Whole})
	require.Equal(t, "20 0.4 null 0.4", g.Fit.String()+" "+g.WaitOverFloor.P50.String()+" "+g.WaitOverFloor.P99.String()+" "+r.WaitOverFloor.P50.String())
	require.InDelta(t, 0.25, float64(r.Video.Windows[0].Load), 1e-9)
	require.InDelta(t, 0.15, float64(r.Video.WholeOverFit), 1e-9)
	require.InDelta(t, 0.12, float64(r.Video.WholeOverRealTime), 1e-9)
	require.Equal(t, []Number{1.5, 0.5}, []Number{r.Video.IdleCores, r.Video.StolenCores})
	require.Equal(t, []Number{0.6, 0.6}, []Number{r.Video.AdmittedChannelsWhole, r.Video.AdmittedSegmentsWhole})
}

func TestEveryBusyCoreIsAccountedFor(t *testing.T) {
	const ladder, top, referee = 0b1111, 0b0001, 2
	s := newScript(t, 0)
	resolved, err := scenario.Resolve("../../../scenarios/real-video-steady.yaml", []string{"duration_s=2", "window_s=2", "channels.main.count=2"})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(s.dir, scenario.FileName), resolved, 0o600))
	require.NoError(t, record.Run{
		Ladder: proof.DefaultLadder(), Gateways: []string{"gateway-1"}, Accounts: []record.Account{{Name: "a"}}, Channels: make([]record.Channel, 2),
		Workers: []record.Worker{{Strategy: "honest"}, {Strategy: "honest"}, referee: {Strategy: "honest", Referee: true}},
	}.Save(s.dir))
	s.Write(&record.Reference{Clip: "720p30-4000k", ContinuousCPU: time.Second, Cores: 4})
	s.Write(&record.UnusedCores{Idle: time.Second})
	s.segment(0, record.Unknown, milli, milli, milli, milli)
	s.segment(1, record.Unknown, milli, milli, milli)
	for _, run := range []record.EngineRun{
		{Worker: 1, Renditions: top, Began: 0, Ended: time.Second, CPU: 500 * milli},
		{Renditions: ladder, Began: milli, Ended: time.Second, CPU: 2 * time.Second},
		{Worker: referee, Renditions: top, Began: 0, Ended: time.Second, CPU: 250 * milli},
		{Channel: 1, Renditions: ladder &^ top, Began: -time.Second, Ended: time.Second, CPU: 3 * time.Second},
	} {
		s.Write(&run)
	}
	require.Equal(t, BusyCores{WholeLadders: 1, OtherLadders: 0.75, Reruns: 0.25, Referees: 0.125, Rest: 1.375}, s.report(t).Video.BusyCores)
}

func TestRefusalsBeforeAChannelGotInCountInOnlyOneShare(t *testing.T) {
	s := newScript(t, 0)
	resolved, err := scenario.Resolve("../../../scenarios/real-video-steady.yaml", []string{"duration_s=4", "window_s=4", "channels.main.count=2"})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(s.dir, scenario.FileName), resolved, 0o600))
	for channel, refusedAt := range []time.Duration{0, 3 * time.Second} {
		s.segment(uint32(channel), record.Unknown, milli, milli, milli, milli)
		s.Write(&record.Segment{Channel: uint32(channel), Due: refusedAt, Source: proof.Source{Position: 1}})
	}
	v := s.report(t).Video
	require.Equal(t, []Number{0, 0.5}, []Number{v.AdmittedChannelsWhole, v.WholeSinceAdmitted})
}
