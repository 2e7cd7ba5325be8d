package playlink

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

var markSeeds = flag.Uint64("mark-seeds", 3, "how many series of outages to play against the marks")

// An outageOfAll takes the ledger from every gateway. end starts the nodes that it stopped.
type outageOfAll func(c *cluster, gateways []*gateway) (end func())

func restartAll(c *cluster, _ []*gateway) func() {
	for _, h := range c.hosts {
		h.stop()
	}
	return func() {
		for _, h := range c.hosts {
			h.start()
		}
	}
}

func cutGatewaysOff(c *cluster, gateways []*gateway) func() {
	for _, g := range gateways {
		g.freeze(true, c.hosts...)
	}
	return func() {}
}

// loseMajority leaves one node, which hears only one gateway meanwhile.
func loseMajority(c *cluster, gateways []*gateway) func() {
	for _, h := range c.hosts[1:] {
		h.stop()
	}
	cutGatewaysOff(c, gateways[1:])
	return func() {
		for _, h := range c.hosts[1:] {
			h.start()
		}
	}
}

// Every segment is lost, so only its gateway's report makes its gap. After each outage, each gateway takes its own time to find the ledger.
func TestNoReadLacksAGapThatIsDueWhateverTheOutage(t *testing.T) {
	const slowestReturn = 2 * time.Second
	for seed := range *markSeeds {
		simnet.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			dice, c := rand.New(rand.NewPCG(seed, 0)), newCluster(t, 3, 2)
			upTo := func(most time.Duration) time.Duration { return time.Duration(dice.Int64N(int64(most))) }
			gateways := make([]*gateway, 2+dice.IntN(4))
			for i := range gateways {
				gateways[i] = c.gateway(fmt.Sprint("gateway-", i))
			}
			var answered atomic.Int32
			for i, g := range gateways {
				channel := fmt.Sprint("c", i)
				g.start(channel, 1)
				began := time.Now()
				go g.loseEverySegment(channel, began)
				reader := NewRelays(gateways[(i+1)%len(gateways)].Client, nil)
				go pace.Repeat(t.Context(), heartbeatInterval, func() {
					due := proof.Position(max(time.Since(began)-deadlines.Gap, 0) / deadlines.SegmentLength)
					if view, err := reader.Read(t.Context(), channel, nil); err == nil {
						answered.Add(1)
						assert.GreaterOrEqual(t, view.Next(), due, "%s lacks a gap at %s", channel, time.Since(began))
					}
				})
			}
			for _, fail := range []outageOfAll{restartAll, cutGatewaysOff, loseMajority} {
				time.Sleep(2*time.Second + upTo(2*time.Second))
				end := fail(c, gateways)
				time.Sleep(upTo(2 * deadlines.Gap))
				cutGatewaysOff(c, gateways)
				end()
				for _, g := range gateways {
					time.AfterFunc(upTo(slowestReturn), func() { g.freeze(false, c.hosts...) })
				}
				time.Sleep(2 * slowestReturn)
				before := answered.Load()
				time.Sleep(time.Second)
				require.Greater(t, answered.Load(), before, "reads still wait")
			}
		})
	}
}

// loseEverySegment reports each at its first frame.
func (g *gateway) loseEverySegment(channel string, began time.Time) {
	for p := proof.Position(0); pace.Sleep(g.cluster.t.Context(), time.Until(began.Add(time.Duration(p)*deadlines.SegmentLength))); p++ {
		go g.reportGapOf(channel, p, time.Now().Add(deadlines.SegmentLength))
	}
}

func TestAMarkFromBeforeANodeLedAGroupDoesNotCount(t *testing.T) {
	table := markTable{gateways: map[uint64]*gatewayMark{}, complete: true}
	leastAt := func(now time.Duration, terms ...uint64) time.Duration {
		least, _ := table.least(&heartbeat{Sent: now, Groups: []groupStatus{{Term: terms[0]}, {Term: terms[1]}}}, nil)
		return least
	}
	echoAt := func(now, sent time.Duration) { table.hear(now, &echo{Sent: sent, Mark: mark{present: true}}, markLead) }
	leastAt(0, 1, 0)
	echoAt(0, 0)
	require.Equal(t, markLead, leastAt(0, 1, 0))
	require.Equal(t, noMark, leastAt(time.Second, 1, 2))
	echoAt(time.Second, 0)
	require.Equal(t, noMark, leastAt(time.Second, 1, 2))
	echoAt(time.Second, time.Second)
	require.Equal(t, time.Second+markLead, leastAt(time.Second, 1, 2))
}
