package status

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ingest"
)

func TestAnIngestProcessThatWakesIsNamedAtTheGatewayToWhichItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var before, after Channels
		checkIn := func(slept time.Duration) {
			before.Ingests.NoteCheckIn(vitals.Ingest{Name: "ingest-1", Run: "a"}, slept)
			after.Ingests.NoteCheckIn(vitals.Ingest{Name: "ingest-1", Run: "a"}, slept)
		}
		before.Ingests.NoteSegment("ingest-1", "left earlier", "a:1")
		time.Sleep(20 * time.Second)
		before.Ingests.NoteSegment("ingest-1", "news", "b:1")
		checkIn(0)
		time.Sleep(73 * time.Second)
		require.Equal(t, []string{"news"}, before.Ingests.describe(nil)[0].Left)

		checkIn(73 * time.Second)
		time.Sleep(time.Second)
		after.Ingests.NoteSegment("ingest-1", "news", "b:1")
		require.Empty(t, before.Ingests.napsOf("left earlier"))
		for _, gateway := range []*Channels{&before, &after} {
			paused := gateway.longPauses().with(gateway.Ingests.napsOf("news"))
			for _, kind := range []string{"gap", "unavailable"} {
				require.Contains(t, describeTrouble(ingest.Trouble{Kind: kind, At: time.Now()}, paused).Cause, "ingest-1, was paused, or had no CPU, for 73.0 s")
			}
		}
	})
}

// anIngestProcess has a channel's encoder for six seconds.
func anIngestProcess(c *Channels, run, remote string) {
	for second := range 6 {
		if second%2 == 0 {
			c.Ingests.NoteSegment("ingest-1", "news", remote)
		}
		c.Ingests.NoteCheckIn(vitals.Ingest{Name: "ingest-1", Run: run, Encoders: 1}, 0)
		time.Sleep(time.Second)
	}
}

func reportOf(c *Channels) (report vitals.Report) {
	c.describeAll(&report, time.Now())
	return report
}

func TestAnIngestProcessThatCrashesStaysInTheChannelsHistory(t *testing.T) {
	for _, away := range []time.Duration{0, 2 * time.Second, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var c Channels
			anIngestProcess(&c, "a", "encoder:1")
			time.Sleep(away)
			for range 20 {
				anIngestProcess(&c, "b", "encoder:2")
				require.Equal(t, "ingest-lost", reportOf(&c).Troubles["news"].Kind, away)
			}
			troubles := c.health("news", time.Now()).Troubles
			require.Len(t, troubles, 1)
			require.Contains(t, troubles[0].Cause, "ingest-1, stopped")
			time.Sleep(napsKeptFor)
			c.Ingests.NoteCheckIn(vitals.Ingest{Name: "ingest-1", Run: "b"}, 0)
			require.Empty(t, reportOf(&c).Troubles)
		})
	}
}

func TestAnIngestProcessIsNotBlamedForAChannelThatItDidNotLose(t *testing.T) {
	for name, then := range map[string]func(*Channels){
		"it exits after its encoder has left": func(c *Channels) {
			c.Ingests.NoteCheckIn(vitals.Ingest{Name: "ingest-1", Run: "a"}, 0)
			time.Sleep(time.Minute)
		},
		"the channel is at its successor": func(c *Channels) { anIngestProcess(c, "b", "encoder:1") },
		"the gateway was paused": func(c *Channels) {
			c.Slept(time.Now(), time.Hour)
			time.Sleep(20 * time.Second)
			c.Slept(time.Now(), time.Hour)
			require.Less(t, reportOf(c).Ingests[0].AgeMs, int64(1000), "it is not taken for lost")
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var c Channels
			anIngestProcess(&c, "a", "encoder:1")
			then(&c)
			require.Empty(t, reportOf(&c).Troubles, name)
		})
	}
}

func TestAReportHasTheNewestTroubleOfEachKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Channels
		server := ingest.NewServer(nil)
		server.Troubles = &c.Troubles
		for _, cause := range []error{ingest.Gap("first"), ingest.Gap("second"), ingest.Gap(ingest.CauseLateInput), ingest.ErrDamage} {
			server.Report("news", cause)
			time.Sleep(time.Second)
		}
		report := reportOf(&c)
		earlier := report.EarlierTroubles["news"]
		require.Len(t, earlier, 2)
		require.Equal(t, []string{"damage", "late-input", "gap"}, []string{report.Troubles["news"].Kind, earlier[0].Kind, earlier[1].Kind})
		require.Contains(t, earlier[1].Cause, "second")
	})
}
