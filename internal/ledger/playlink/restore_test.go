package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

// These are for a cluster of one node.

func (c *cluster) backup() []byte {
	backup, err := c.hosts[0].run.Load().node.Backup()
	require.NoError(c.t, err)
	return backup
}

func (c *cluster) restoreFrom(backup []byte, founded time.Time) {
	h := c.hosts[0]
	h.stop()
	h.dir = c.t.TempDir()
	require.NoError(c.t, raft.Restore(h.dir, h.Name, []raft.Member{h.Member}, backup))
	c.restore = Restore{playlist.Restored{Epoch: uint64(time.Now().UnixMilli()), Founded: uint64(founded.UnixMilli())}, true}
	h.start()
}

// listLive lists a broadcast's first segments in real time, and returns the view after them.
func (g *gateway) listLive(channel string, b playview.Broadcast, segments proof.Position) *playview.View {
	for p := range segments {
		time.Sleep(2 * time.Second)
		src := source(channel, b.Number, b.Next+p)
		src.Discontinuity = p > 0
		require.True(g.cluster.t, g.list(src, time.Now()))
	}
	v, err := g.Read(g.ctx(), channel, nil)
	require.NoError(g.cluster.t, err)
	return v
}

func TestAGatewayOfTheLostLedgerNeitherReadsFromTheRestoredOneNorChangesIt(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		founded, c := time.Now(), newCluster(t, 1, 1)
		old := c.gateway("old")
		b := old.start("c", 1)
		backup := c.backup()
		old.listLive("c", b, 3)

		c.hosts[0].stop()
		started := make(chan error)
		go func() {
			_, err := old.Start(t.Context(), "open", Start{Nonce: [16]byte{2}, Ladder: proof.DefaultLadder()})
			started <- err
		}()
		c.restoreFrom(backup, founded)
		_, err := old.Read(old.ctx(), "c", nil)
		require.Equal(t, []error{ErrUnavailable, ErrUnavailable}, []error{err, <-started})
		_, err = c.gateway("new").Read(t.Context(), "open", nil)
		require.ErrorIs(t, err, playview.ErrUnknownChannel)
	})
}

func TestARelayAnswersNoGatewayOfAnotherLedger(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		guest, _ := guestAndRelays(newCluster(t, 1, 1).gatewaysWithRelays(relaysPerGroup + 1))
		guest.start("c", 1)
		relay := guest.relays.relaysOf("c")[0]
		for _, want := range []error{nil, ErrUnavailable} {
			_, err := relay.fetch(0, fetchRequest{Channel: "c"})
			require.Equal(t, want, err)
			relay.joined.epoch++
		}
	})
}

func TestNoSequenceFallsAndNoListingBecomesAGapThroughRestores(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		founded := time.Now()
		c, g := onAirWithEvents(t)
		g.open(source("c", 1, 1), time.Now())
		backups := [][]byte{c.backup()}
		last := map[string]*playview.View{"c": g.listLive("c", playview.Broadcast{Number: 1, Next: 1}, 9)}
		last["later"] = g.listLive("later", g.start("later", 1), 9)

		for _, from := range []int{0, 0, 2, 0} {
			g.stop()
			c.restoreFrom(backups[from], founded)
			g = c.gateway("a")
			g.Announce = playlist.AnnounceAll
			_, err := g.Open(g.ctx(), source("c", last["c"].Broadcast, last["c"].Next()), time.Now())
			require.ErrorIs(t, err, playview.ErrTooFarAhead, "at which its sender starts again")
			for channel, before := range last {
				first := g.listLive(channel, g.start(channel, byte(len(backups)+1)), 1)
				require.GreaterOrEqual(t, first.First, before.Next(), channel)
				require.GreaterOrEqual(t, first.Discontinuities, before.Discontinuities+uint64(len(before.Entries)), channel)
				last[channel] = g.listLive(channel, playview.Broadcast{Number: first.Broadcast, Next: first.Next()}, 8)
			}
			require.Empty(t, g.gapEvents())
			backups = append(backups, c.backup())
		}
	})
}
