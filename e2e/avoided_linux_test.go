package e2e

import (
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/rendezvous"
)

// stutter freezes a gateway again and again, too briefly for any sender, player, cache or balancer to give it up.
func stutter(t *testing.T, g *cluster.Node) (stop func()) {
	return repeat(t, time.Second, func() {
		g.Pause()
		time.Sleep(200 * time.Millisecond)
		g.Resume()
	})
}

func (n *network) awaitAvoided(g *cluster.Node) {
	eventually(n.t, g.Name+" to be avoided", func() bool { return n.metric(g, "avoided") == 1 })
}

// awaitGrowth returns the first of some gateways whose count rises by two.
func awaitGrowth(t *testing.T, what string, gateways []*cluster.Node, count func(*cluster.Node) int) (grown *cluster.Node) {
	t.Helper()
	before := together(gateways, count)
	eventually(t, what, func() bool {
		for i, g := range gateways {
			if count(g) >= before[i]+2 {
				grown = g
			}
		}
		return grown != nil
	})
	return grown
}

func (n *network) gatewaysBeside(g *cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(n.Gateways), func(other *cluster.Node) bool { return other == g })
}

func TestAnEncodersChannelLeavesAGatewayThatStuttersAndComesBack(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2})
	c := n.createChannel("news", "--ladder", "240p:240:400")
	sendTo(t, n.Ingests[0].RTMPURL(c.StreamKey))
	listed := func(g *cluster.Node) int { return n.metric(g, `segments_total{outcome="listed"}`) }
	order := slices.Clone(n.Gateways) // Whichever carries it at first may be standing in, after a stall of the host.
	rendezvous.Sort(order, c.Name, func(g *cluster.Node) rendezvous.Node { return rendezvous.NodeOf(g.Name) })
	first := awaitGrowth(t, "its first gateway to carry the channel", order[:1], listed)

	stop := stutter(t, first)
	awaitGrowth(t, "the channel to move", n.gatewaysBeside(first), listed)
	require.Positive(t, n.metric(first, "channels_moved_total"))
	eventually(t, "status to name it", func() bool {
		return regexp.MustCompile(first.Name + ` +up, but avoided: its process has frozen`).MatchString(n.tombola("status").ok())
	})
	require.Zero(t, n.status().LastMinute.Refused, "a move is no refusal")
	stop()

	eventually(t, "the gateway to recover", func() bool { return n.metric(first, "avoided") == 0 })
	awaitGrowth(t, "the channel to come back", []*cluster.Node{first}, listed)
	require.Zero(t, n.status().LastMinute.Gaps)
}

func TestAPublisherOfWholeSegmentsLeavesAGatewayThatStuttersAndComesBack(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 2})
	n.broadcastClip(n.createChannel("news", "--ladder", "240p:240:400"))
	listed := func(g *cluster.Node) int { return n.metric(g, `segments_total{outcome="listed"}`) }
	awaitGrowth(t, "the first gateway to carry the channel", n.Gateways[:1], listed)
	stop := stutter(t, n.Gateways[0])
	awaitGrowth(t, "the channel to move", n.Gateways[1:], listed)
	stop()
	awaitGrowth(t, "the channel to come back", n.Gateways[:1], listed)
}

func TestASenderWithNoOtherGatewayIsStillServedByOneThatIsAvoided(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 2})
	g := n.Gateways[0]
	b := n.lowLatencyBroadcaster("news", g)
	stutter(t, g)
	n.awaitAvoided(g)
	for range 2 {
		a, answer := b.showTwoParts()
		a.finish()
		n.requireListed(<-answer)
	}
	n.requireListed(b.push(b.next()))
}

func TestOurPlayerLeavesAGatewayThatStuttersAndTheConsoleNamesIt(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, liveSpec)
	n.broadcastClip(n.createChannel("newsroom"))
	served := n.Gateways[2]
	p := openPlayer(t, served.URL()+"/watch/newsroom")
	p.playsOn("from the start")
	stutter(t, served)
	p.await("another gateway", func(s playerState) bool { return "http://"+s.Gateway != served.URL() })
	p.playsOn("there")

	console := page{t, openBrowser(t, n.startConsole())}
	console.openTable("gateways")
	console.shows("#rows", served.Name+` up \(avoided: its process has frozen`)
}

func TestTheCacheAndTheBalancerTakeViewersOffAGatewayThatStutters(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 1, Ingests: 3})
	n.broadcaster("news", n.Gateways...).stream()
	n.viewer("news").await(n.Gateways[0], "240p", 1)
	ways := map[string]cache{
		"cache":    startCache(t, cacheAddress(), n.Gateways[0].URL(), n.Gateways[1].URL(), n.Gateways[2].URL()),
		"balancer": {t: t, url: "http://" + n.startBalancer().http, client: &http.Client{Transport: new(http.Transport)}},
	}
	served := func(g *cluster.Node) int { return n.metricOf(g, `tombola_hls_served_total{kind="playlist"}`) }
	for name, way := range ways {
		eventually(t, "all gateways to be well", func() bool {
			return !slices.ContainsFunc(n.Gateways, func(g *cluster.Node) bool { return n.metric(g, "avoided") == 1 })
		})
		var failures []string
		stopReading := repeat(t, 200*time.Millisecond, func() {
			if answer := way.get("/hls/news/240p.m3u8"); answer[:3] != "200" {
				failures = append(failures, answer)
			}
		})
		first := awaitGrowth(t, "a gateway to serve the "+name, n.Gateways, served)
		stop := stutter(t, first)
		awaitGrowth(t, "the "+name+" to use another", n.gatewaysBeside(first), served)
		stop()
		stopReading()
		require.Empty(t, failures, name)
	}
}
