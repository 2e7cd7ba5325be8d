package e2e

import (
	"bytes"
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

const partsRendition = "720p"

// parts returns the verified media of each part that a gateway lists of a position. That of a gap, or of one that it does not serve, is nil.
func (v *viewer) parts(g *cluster.Node, position proof.Position) (media [][]byte) {
	t := v.n.t
	text, err := v.get(g, partsRendition+".ll.m3u8")
	require.NoError(t, err)
	listed := regexp.MustCompile(fmt.Sprintf(`#EXT-X-PART:.*URI="(%s/%d\.\d\.ts)"(,GAP=YES)?`, partsRendition, position))
	for index, match := range listed.FindAllSubmatch(text, -1) {
		if media = append(media, nil); match[2] != nil {
			continue
		}
		if served, err := v.get(g, string(match[1])); err == nil {
			part := prooftest.PartCase{Network: v.n.Network.Key, Channel: v.channel, Position: position, Index: index, Rendition: partsRendition, Served: served}
			require.NoError(t, part.Verify())
			media[index], _, _ = proof.ParsePart(served)
		}
	}
	return media
}

func (v *viewer) requireWholeInParts(g *cluster.Node, position proof.Position) {
	parts := v.parts(g, position)
	require.Len(v.n.t, parts, 6)
	var played []byte
	for i, part := range parts {
		require.NotNil(v.n.t, part, "part %d", i)
		played = append(played, part[min(i, 1)*mpegts.TablesBytes:]...)
	}
	whole, err := v.get(g, fmt.Sprintf("%s/%d-%s.ts", partsRendition, position, proof.Sum(played)))
	require.NoError(v.n.t, err, "the parts do not make up the listed segment")
	require.True(v.n.t, bytes.Equal(whole, played))
}

// showTwoParts begins a broadcast's next segment.
func (b *broadcaster) showTwoParts() (*arrival, <-chan *segment) {
	a := b.arrivingWithMarks()
	return a, b.showTwoPartsOf(a)
}

func (b *broadcaster) showTwoPartsOf(a *arrival) <-chan *segment {
	answer := a.sendBy(b.sender)
	a.writeUntil(1000)
	eventually(b.n.t, "two parts", func() bool { return len(b.n.viewer(b.channel).parts(b.n.Gateways[1], a.Position)) == 2 })
	return answer
}

func TestPartsGoOnAtAnotherGatewayWhenTheirsDies(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	b, v := n.broadcasterOf(n.lowLatencyChannel("news", n.Gateways[0]), n.Gateways...), n.viewer("news")
	a, answer := b.showTwoParts()
	n.Gateways[0].Kill()
	n.Gateways = n.Gateways[1:]
	a.writeUntil(1625)
	eventually(t, "two more before the segment's end", func() bool { return len(v.parts(n.Gateways[1], a.Position)) == 4 })
	a.finish()
	n.requireListed(<-answer)
	for _, g := range n.Gateways {
		v.requireWholeInParts(g, a.Position)
	}
	n.requireNobodyConvicted()
}

func TestASegmentThatIsResentWholeMustBeginAsItsShownPartsDid(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	honest, other := n.lowLatencyBroadcaster("news", n.Gateways[0]), n.lowLatencyBroadcaster("sport", n.Gateways[0])
	begun := together([]*broadcaster{honest, other}, func(b *broadcaster) *arrival { a, _ := b.showTwoParts(); return a })
	n.Gateways[0].Kill()
	n.Gateways = n.Gateways[1:]
	g := n.Gateways[0]

	changed := *begun[1].segment
	changed.data, changed.Frames = filler.Source(1, 0, streamedBytes, 2000)
	other.sender.Sign(&changed.Source, changed.data)
	require.ErrorIs(t, changed.pushTo(t, other.via(g)).err, playview.ErrConflict)

	n.requireListed(begun[0].pushTo(t, honest.via(g)))
	n.viewer("news").requireWholeInParts(g, begun[0].Position)

	v := n.viewer("sport")
	require.True(t, v.await(g, partsRendition, changed.Position+1)[0].gap)
	parts := v.parts(g, changed.Position)
	require.Equal(t, make([][]byte, 4), parts[2:])
	require.NotContains(t, parts[:2], []byte(nil))
}

func TestPartsGoOnWhenEveryWorkerOrLedgerNodeRestartsInMidSegment(t *testing.T) {
	t.Parallel()
	for name, victims := range map[string]func(*network) []*cluster.Node{
		"workers": func(n *network) []*cluster.Node { return n.Workers },
		"ledger":  func(n *network) []*cluster.Node { return n.Ledgers },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, cluster.Spec{})
			a, answer := n.lowLatencyBroadcaster("news", n.Gateways[0]).showTwoParts()
			for _, node := range victims(n) {
				node.Kill()
				require.NoError(t, node.Start())
			}
			a.finish()
			n.requireListed(<-answer)
			n.viewer("news").requireWholeInParts(n.Gateways[1], a.Position)
			n.requireNobodyConvicted()
		})
	}
}

func TestAShownPartThatItsReplayRefutesIsWithdrawnAndConvicts(t *testing.T) {
	t.Parallel()
	t.Run("its segment is listed", func(t *testing.T) {
		requireRefutedPartWithdrawn(t, func(a *arrival, next *pushclient.Sender) { require.Equal(t, push.Listed, a.pushTo(t, next).outcome) })
	})
	t.Run("its segment never ends", func(t *testing.T) {
		requireRefutedPartWithdrawn(t, func(a *arrival, next *pushclient.Sender) { a.sendBy(next) })
	})
}

// The cheat is the only worker of the first gateway. So a job of its that is sampled shows nothing, and it tries again.
func requireRefutedPartWithdrawn(t *testing.T, resend func(*arrival, *pushclient.Sender)) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 3})
	first, next, cheat, others := n.Gateways[0], n.Gateways[1], n.Workers[0], []*cluster.Node{n.Workers[1], n.Workers[2], n.Referees[0]}
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	n.impersonate(cheat, func(cfg *worker.Config) {
		cfg.Engine = baitingEngine{honest}
		cfg.WrapLink = onlyAt(first)
	})
	for _, node := range others {
		n.impersonate(node, func(cfg *worker.Config) { cfg.WrapLink = onlyAt(next) })
	}
	var b *broadcaster
	var a *arrival
	for try := 0; b == nil || len(n.viewer(b.channel).parts(next, a.Position)) == 0; try++ {
		require.Less(t, try, 10)
		name := fmt.Sprint("news", try)
		sampled := &v1.ChannelSettings{LowLatency: new(true), CheckPercent: new(uint32(5))}
		account := &cluster.Account{Name: name, Deposit: plenty, Channels: []cluster.Channel{{Name: name, Settings: sampled}}}
		require.NoError(t, n.AddAccounts(bounded(t), account))
		b = n.broadcasterOf(account, first)
		a = b.arrivingWithMarks()
		a.sendBy(b.sender)
		a.writeUntil(a.DurationMs)
	}
	first.Kill()
	n.Gateways = n.Gateways[1:]

	resend(a, b.via(next))
	v := n.viewer(b.channel)
	v.await(next, partsRendition, a.Position+1)
	for _, rung := range proof.DefaultLadder() { // Each needs a verdict of its own.
		eventually(t, "the wrong part of "+rung.Name+" to be withdrawn", func() bool {
			_, err := v.get(next, fmt.Sprintf("%s/%d.0.ts", rung.Name, a.Position))
			return err != nil && regexp.MustCompile(`\b410\b`).MatchString(err.Error())
		})
	}
	parts := v.parts(next, a.Position)
	require.Len(t, parts, 6)
	require.Nil(t, parts[5], "another output went on from the cheat's")
	eventually(t, "a conviction", func() bool { return len(n.inspect().Convictions) > 0 })
	require.Equal(t, cheat.Key[:], n.inspect().Convictions[0].Worker)
}

// onlyAt ends a worker's links to all gateways but one.
func onlyAt(g *cluster.Node) func(string, *transport.Conn) worker.Link {
	return func(gateway string, conn *transport.Conn) worker.Link {
		if gateway != g.Name {
			conn.Close()
		}
		return conn
	}
}

// A gateway blames no sender in its first seconds, so it is tried until it is charged.
func TestASenderThatStartsAgainJustBeforeEachTrailerPaysForItsParts(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	g := n.Gateways[0]
	b := n.lowLatencyBroadcaster("news", g)
	eventually(t, "a charge", func() bool {
		a, answer := b.showTwoParts()
		b = n.broadcasterOf(b.account, g)
		a.began = a.began.Add(-deadline) // A trailer that comes early is not passed on until the position is confirmed.
		a.finish()
		require.Error(t, (<-answer).err)
		return n.metric(g, `billed_total{charge="charged"}`) > 0
	})
	require.True(t, n.viewer("news").await(g, partsRendition, b.broadcast.Next)[0].gap)
}
