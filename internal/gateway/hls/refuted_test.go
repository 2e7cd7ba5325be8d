package hls

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestAVerdictThatTheLedgerLacksWithdrawsAllThatItSpoils(t *testing.T) {
	o := newOrigin()
	view := playview.View{Entries: o.entries(0, 1), Parts: o.parts(0, 6)}
	whole := find(&view.Entries[0], "720p")
	whole.ResultID = playview.ResultID{10}
	for i := range view.Parts {
		id := playview.ResultID{byte(1 + i)}
		view.Parts[i].Find("720p").ResultID, whole.PartResultIDs = id, whole.PartResultIDs+string(id[:])
	}
	o.show(view)
	for _, file := range []string{"720p/0.2.ts", segmentPath(0, "720p")} {
		require.Equal(t, "public, max-age=2", o.get(file).Header().Get("Cache-Control"), file)
	}

	o.refuted = []playview.Withdrawal{{ResultID: playview.ResultID{3}}}
	for file, want := range map[string]int{"720p/0.1.ts": 200, "720p/0.2.ts": 410, "720p/0.5.ts": 410, segmentPath(0, "720p"): 410, segmentPath(0, "480p"): 200} {
		require.Equal(t, want, o.get(file).Code, file)
	}
}

func TestAGatewayThatIsAskedForNoPlaylistLearnsOfAWithdrawalFromAViewWithoutParts(t *testing.T) {
	o := newOrigin()
	view := playview.View{Entries: o.entries(0, 1)}
	find(&view.Entries[0], "720p").ResultID = playview.ResultID{1}
	o.show(view)
	require.Equal(t, 200, o.get(segmentPath(0, "720p")).Code)
	view.Withdrawals = []playview.Withdrawal{{ResultID: playview.ResultID{1}}}
	o.show(view)
	o.clock = o.clock.Add(withdrawnWithin)
	requireCacheable(t, 410, o.get(segmentPath(0, "720p")))
}
