package gatelink

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/reportlink"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// twoCells has the gateway "a" in cell 1, and "b" in cell 2.
func twoCells() *fleet {
	f := newFleet()
	f.channelCells, f.reports = map[string]knownCell{}, map[uint32]*reportlink.Client{}
	f.SetGateways([]Target{{Name: "a", Address: "a", URL: "https://public-a", Cell: 1}, {Name: "b", Address: "b", URL: "https://public-b", Cell: 2}})
	return f
}

func (f *fleet) moveChannels(from, to string) {
	f.troubles.Store(from, &ingest.Referral{Err: ingest.ErrOtherCell, URL: "https://public-" + to})
	f.troubles.Delete(to)
}

func (f *fleet) reportURLsOf(channel string) (urls []string) {
	for link := range f.splitReports(&pb.EncoderReports{Reports: []*pb.EncoderReport{{Channel: channel}}}) {
		urls = slices.Concat(urls, link.URLs())
	}
	return urls
}

func TestAnEncodersReportsFollowItsChannelToAnotherCell(t *testing.T) {
	for callsBetweenMoves := 1; callsBetweenMoves <= 3; callsBetweenMoves++ {
		f := twoCells()
		for _, move := range [][2]string{{"b", "a"}, {"a", "b"}, {"b", "a"}} {
			f.moveChannels(move[0], move[1])
			for range callsBetweenMoves {
				require.Equal(t, move[1], f.admitter(t, "news"))
				require.Equal(t, []string{"https://" + move[1] + Prefix + pathReports}, f.reportURLsOf("news"))
			}
		}
	}
}

func TestTheFirstSegmentAfterAMoveReachesTheNewCellAtOnceAndKeepsNoPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := twoCells()
		f.moveChannels("b", "a")
		_, err := f.Start(t.Context(), ingest.Start{Channel: "news"})
		require.NoError(t, err)
		f.moveChannels("a", "b")
		f.troubles.Store("b", ingest.ErrNoFunds)
		for range 3 {
			began, source := time.Now(), proof.Source{Channel: "news", DurationMs: 2000}
			stream := segment.Whole(make([]byte, 188), segment.Trailer{Source: source, Ingested: began})
			_, err := f.Submit(t.Context(), ingest.Segment{Header: source.Header(), Stream: stream, Opened: func() {}})
			require.ErrorIs(t, err, ingest.ErrNoFunds)
			require.False(t, ingest.MayBeGapReported(err))
			require.Zero(t, time.Since(began))
		}
	})
}
