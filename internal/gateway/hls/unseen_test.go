package hls

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// moveToAnotherGateway leaves the first one running, for the new one to ask.
func (o *outage) moveToAnotherGateway() {
	first := o.route
	o.restart()
	o.route.MaxHeld, o.route.AwaitGroup = first.MaxHeld, first.AwaitGroup
	o.route.SeenElsewhere = func(_ context.Context, channel string, _ playview.Cursor) (*playview.View, playview.Time) {
		return first.LastSeen(channel)
	}
}

// A viewer had its playlist from one gateway, and asks another for a segment whose holders are both well.
func TestAGatewayThatHasNotSeenAListingServesItsBytesWithoutTheLedger(t *testing.T) {
	o := newOutage(t, 0)
	o.moveToAnotherGateway()
	answer := o.get(segmentPath(2, "240p"))
	require.Equal(t, http.StatusOK, answer.Code, "a listed segment could not be fetched")
	require.Equal(t, content(2, "240p"), answer.Body.Bytes())

	o.entries(3, 1) // Its holders have it, but it is not listed.
	for _, file := range []string{segmentPath(3, "240p"), "3.proof", "240p.m3u8", "index.m3u8"} {
		requireRefused(t, 503, o.get(file), file)
	}
}

func TestARequestThatWaitsForTheLedgerTakesAnotherGatewaysWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, start := newOutage(t, 1), time.Now()
		o.moveToAnotherGateway()
		require.Equal(t, content(1, "proof"), o.get("1.proof").Body.Bytes())
		require.Equal(t, content(2, "240p"), o.get(segmentPath(2, "240p")).Body.Bytes())
		require.Equal(t, ledgerPatience, time.Since(start), "only the first waits")
	})
}

func TestASegmentThatOverstaysIsServedWithoutTheLedger(t *testing.T) {
	o := newOutage(t, 0)
	down := o.err
	o.err, o.clock = nil, o.view.Entries[0].Until.Add(playview.Overstay-time.Second)
	require.Equal(t, 200, o.get("240p.m3u8").Code)
	o.err = down
	o.moveToAnotherGateway()
	require.Equal(t, 200, o.get(segmentPath(0, "240p")).Code)
}

func TestAnOldViewOpensNothingPrivateOrAgedOut(t *testing.T) {
	o := newOutage(t, 0)
	o.view.Entries[1].Private = true
	o.moveToAnotherGateway()
	o.clock = o.view.Entries[0].Until.Add(playview.Afterlife)
	requireRefused(t, 503, o.get(segmentPath(0, "240p")), "by another gateway's view")
	requireRefused(t, 403, o.get(segmentPath(1, "240p")))
	requireRefused(t, 503, o.get(segmentPath(0, "240p")), "by its own")
	require.Equal(t, 200, o.get(segmentPath(2, "240p")).Code)
}
