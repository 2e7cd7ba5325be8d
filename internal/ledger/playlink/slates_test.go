package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/version"
)

func TestOnlyAGroupWithSlatesIsAskedForOrders(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		_, a, b := twoGateways(t)
		// ask returns how many requests were sent, and how many orders came.
		ask := func(times int) (requests uint64, orders int) {
			before := b.lastReport.Load()
			for range times {
				time.Sleep(playlist.AskForSlatesEvery)
				orders += len(b.SlateOrders(b.ctx(), int(b.group("c").index)))
			}
			return b.lastReport.Load() - before, orders
		}
		a.start("c", 1)
		require.True(t, a.list(source("c", 1, 0), time.Now()))
		ask(2)
		requests, _ := ask(10)
		require.Zero(t, requests)

		_, err := a.Decide(a.ctx(), source("c", 1, 1), time.Now(), Offer{
			Listing: listingBy(a.name), Until: a.Clock("c").Add(testWindow), Checked: true, Reconnect: playlist.ReconnectSettings{Window: time.Minute, Slate: true},
		})
		require.NoError(t, err)
		requests, _ = ask(2)
		require.NotZero(t, requests)
		_, orders := ask(24)
		require.NotZero(t, orders, "the sender has been silent for over 12 s")
	})
}

func TestAWindowOutlastsAnOutageOfEveryGateway(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 2)
		c.activeVersion = version.V9
		restartAll(c, nil)()
		a, b := c.gateway("a"), c.gateway("b")
		a.start("c", 1)
		tracks := playview.Tracks{Video: true}
		_, err := a.Decide(a.ctx(), source("c", 1, 0), time.Now(), Offer{
			Listing: listingBy(a.name), Until: a.Clock("c").Add(testWindow), Checked: true, Reconnect: playlist.ReconnectSettings{Window: 10 * time.Second}, Tracks: tracks,
		})
		require.NoError(t, err)
		require.NoError(t, a.End(a.ctx(), "c", 1, 1))
		cutGatewaysOff(c, []*gateway{a, b})
		time.Sleep(20 * time.Second)
		a.freeze(false, c.hosts...)
		var view *playview.View
		c.until("a read", func() bool { view, err = a.Read(a.ctx(), "c", nil); return err == nil })
		require.True(t, view.Reconnecting)
		require.Equal(t, tracks, view.Tracks)

		time.Sleep(6 * time.Second)
		view, err = a.Read(a.ctx(), "c", nil)
		require.NoError(t, err)
		require.True(t, view.Ended, "no encoder has come")
	})
}
