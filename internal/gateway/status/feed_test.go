package status

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

func TestAStallIsTheFurthestThatSegmentsFellBehind(t *testing.T) {
	const lost = -1
	for name, c := range map[string]struct {
		// Each segment ends this many ms after the one before.
		intervals []int
		want      int64
	}{
		"jitter":               {[]int{2000, 2600, 1400, 2600, 1400, 2600}, 0},
		"a stop, then a burst": {[]int{2000, 5000, 0, 1000, 2000}, 3000},
		"a slow link":          {[]int{2000, 2500, 2500, 2500, 2500}, 2000},
		"a segment elsewhere":  {[]int{2000, lost, 4000, 2000}, 0},
		"long ago":             {[]int{2000, 5000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000, 2000}, 0},
	} {
		var decisions []*Decision
		now := 0
		for i, ms := range c.intervals {
			if ms != lost {
				now += ms
				// They are decided out of order, and a wait is none of the uplink's doing.
				decided := now + i%2*3000
				decisions = append(decisions, decision(proof.Position(i), now, decided, decided, decided, decided))
			}
		}
		var channels Channels
		for _, d := range slices.Backward(decisions) {
			channels.Note(d)
		}
		require.Equal(t, c.want, channels.health("news", at(now)).Feed.StallMs, name)
	}
}

func TestAPauseOfTheGatewayIsNoStallOfTheUplink(t *testing.T) {
	var channels Channels
	channels.Note(decision(0, 0, 50, 50, 60, 70))
	for _, d := range []*Decision{decision(1, 2000, 6000, 6000, 6010, 6020), decision(2, 6000, 6100, 6100, 6110, 6120)} {
		d.Awake -= 4 * time.Second
		channels.Note(d)
	}
	require.Zero(t, channels.health("news", at(6120)).Feed.StallMs)
}

func TestAConnectionThatBreaksInAPauseIsNoFaultOfTheEncoder(t *testing.T) {
	var channels Channels
	channels.pauses.observe(at(0), 0)
	channels.pauses.observe(at(30_000), time.Second)
	for ms, kind := range map[int]string{-1: "broke-off", 30_100: "paused", 36_000: "broke-off"} {
		require.Equal(t, kind, describeTrouble(ingest.Trouble{Kind: "broke-off", At: at(ms)}, channels.longPauses()).Kind, ms)
	}
}

func TestAChannelThatHasGoneIsForgotten(t *testing.T) {
	var channels Channels
	channels.Note(decision(0, 0, 50, 50, 60, 70))
	const later = 3 * 60_000
	other := decision(0, later, later, later, later, later)
	other.Source.Source.Channel = "sport"
	channels.Note(other)
	require.Equal(t, []string{"sport"}, slices.Collect(maps.Keys(channels.channels)))
}

func TestAGatewaySaysForADayWhereAChannelStopped(t *testing.T) {
	const hour = 3_600_000
	for later, want := range map[int]map[string]proof.Position{1000: {}, hour: {"news": 8}, 25 * hour: {}} {
		var channels Channels
		channels.Note(decision(7, 0, 50, 50, 60, 70))
		other := decision(0, later, later, later, later, later)
		other.Source.Source.Channel = "sport"
		channels.Note(other)
		var report vitals.Report
		channels.describeAll(&report, at(later))
		require.Equal(t, want, report.Stopped)
	}
}
