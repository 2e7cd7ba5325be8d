package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

func TestAChannelIsLostWithItsIngestProcessUntilEitherIsBack(t *testing.T) {
	dead := vitals.Ingest{Name: "ingest-1", Run: "a", AgeMs: 90_000, Left: []string{"news"}}
	for name, c := range map[string]struct {
		channel       Channel
		alsoHeard     vitals.Ingest
		revoked, lost bool
	}{
		"it timed out":              {channel: Channel{lostMs: 91_000}, lost: true},
		"it timed out much later":   {channel: Channel{lostMs: 61_000}},
		"its encoder left first":    {channel: Channel{Live: true, troubles: []vitals.Trouble{{Kind: "broke-off", AgeMs: 90_500}}}},
		"it was ended":              {},
		"its encoder is back":       {channel: Channel{Live: true, feedSummary: vitals.FeedSummary{Next: 9, AgeMs: 500}}},
		"another gateway hears it":  {channel: Channel{Live: true}, alsoHeard: vitals.Ingest{Name: "ingest-1", Run: "a"}},
		"the process runs again":    {channel: Channel{lostMs: 91_000}, alsoHeard: vitals.Ingest{Name: "ingest-1", Run: "b"}},
		"and viewers wait still":    {channel: Channel{Live: true}, alsoHeard: vitals.Ingest{Name: "ingest-1", Run: "b"}, lost: true},
		"the process's key is gone": {channel: Channel{lostMs: 91_000}, revoked: true},
	} {
		c.channel.Name = "news"
		s := Summary{Channels: []Channel{c.channel}}
		if !c.revoked {
			s.Ingests = []Ingest{{Name: "ingest-1"}}
		}
		s.addCheckIns(map[string]*vitals.Report{"one": {Ingests: []vitals.Ingest{dead}}, "two": {Ingests: []vitals.Ingest{c.alsoHeard}}})
		s.Channels[0].setConditions(new(Account))
		require.Equal(t, c.lost, s.Channels[0].Condition == ingestLost, name)
	}
}

func TestADeadIngestProcessIsNoLongerCalledPaused(t *testing.T) {
	c := Channel{Live: true, Silent: true, feedSummary: vitals.FeedSummary{PausedMs: 6000, PausedIngest: "ingest-1"}}
	c.setConditions(new(Account))
	require.Equal(t, ingestPaused, c.Condition)
	c.lostIngest = "ingest-1"
	c.setConditions(new(Account))
	require.Equal(t, ingestLost, c.Condition)
}
