package cutoff

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/rank"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// A node has channels that are numbered from the oldest. Package peers has the model in which its waits follow from its load.
type node struct {
	Setter
	now   time.Time
	onAir []rank.Rank
}

func channel(i int) rank.Rank { return rank.Of(fmt.Sprint(i), 0, uint64(i+1)) }

func newNode(channels int) *node {
	n := &node{now: time.Now()}
	for i := range channels {
		n.onAir = append(n.onAir, channel(i))
	}
	n.Resume(n.now, rank.CutOff{})
	n.run(5*time.Second, time.Millisecond, channels, 0.5)
	return n
}

// run has the node list the segments of so many channels, and returns how many it then keeps of those on air.
func (n *node) run(lasts, wait time.Duration, lists int, busy float64) int {
	for range lasts / Interval {
		n.now = n.now.Add(Interval)
		n.Step(n.now, Reading{[]time.Duration{wait}, time.Duration(lists) * Interval, busy}, func() []rank.Rank { return append([]rank.Rank(nil), n.onAir...) })
	}
	return countKept(n.onAir, n.cutOff)
}

func TestACutLeavesSlackBelowWhatIsListedAndDoesNotAddUp(t *testing.T) {
	n := newNode(400)
	require.Equal(t, 400, n.run(time.Second, time.Second, 200, 1), "a hiccup")
	require.Equal(t, 180, n.run(10*time.Second, time.Second, 200, 1))
	require.Equal(t, 180, n.run(10*time.Second, calmWait+10*time.Millisecond, 180, 1), "it rests near its limit")
	require.Equal(t, leastKept, n.run(5*time.Second, time.Second, 0, 1))
}

func TestAllChannelsAreBackSoonAfterTheDeepestCut(t *testing.T) {
	for busy, within := range map[float64]time.Duration{0.3: 5 * time.Second, 0.95: 8 * time.Second} {
		n := newNode(6000)
		require.Equal(t, leastKept, n.run(5*time.Second, time.Second, 0, 1))
		require.Equal(t, 6000, n.run(within, time.Millisecond, 0, busy))
	}
}

func TestAWaitThatFewerChannelsWouldNotShortenRefusesNobody(t *testing.T) {
	require.Equal(t, 400, newNode(400).run(time.Minute, 2*time.Second, 400, 0.6), "slow disks")
	require.Equal(t, leastKept, newNode(leastKept).run(time.Minute, 2*time.Second, 0, 1), "few channels")
}

func TestABacklogIsCutOnlyIfTheNodeDoesNotKeepUp(t *testing.T) {
	for lists, keeps := range map[int]int{400: 400, 200: 180} {
		n := newNode(400)
		n.now = n.now.Add(4 * time.Second)
		require.Equal(t, 400, n.run(restartTakes, time.Second, 0, 1))
		require.Equal(t, keeps, n.run(waves+time.Second, time.Second, lists, 1))
	}
}

func TestANodeThatRestartedSlowlyIsNotCutOnceItKeepsUp(t *testing.T) {
	n := newNode(400)
	n.now = n.now.Add(4 * time.Second)
	n.run(restartTakes+waves-2*time.Second, time.Second, 0, 1)
	require.Equal(t, 400, n.run(waves, time.Second, 550, 1))
}

func TestACollapseThatBeginsWithAStallIsCutAsSoonAsAnyOther(t *testing.T) {
	const symptom = "nobody was refused"
	if knownbug.Fails(t, symptom) {
		return
	}
	n := newNode(400)
	n.now = n.now.Add(stallWait)
	require.Less(t, n.run(5*time.Second, 2*time.Second, 0, 1), 400, symptom)
}

func TestChannelsThatWentOffAirComeBackAShareAtATime(t *testing.T) {
	n := newNode(400)
	kept := n.run(5*time.Second, time.Second, 200, 1)
	n.onAir = n.onAir[:kept]
	n.run(2*time.Second, shortWait+10*time.Millisecond, kept, 1)
	back := 0
	for i := kept; i < 400; i++ {
		if !n.cutOff.Refuses(channel(i).OffAir()) {
			back++
		}
	}
	require.InDelta(t, 30, back, 5)
}

// play has the node go through steps of a real one, each a shortest and a median wait in ms. All of its CPU is in use, and it lists all that it keeps.
func (n *node) play(steps ...[2]time.Duration) int {
	for _, ms := range steps {
		n.now = n.now.Add(Interval)
		waits := []time.Duration{ms[0] * time.Millisecond, ms[1] * time.Millisecond, ms[1] * time.Millisecond}
		n.Step(n.now, Reading{waits, time.Duration(countKept(n.onAir, n.cutOff)) * Interval, 1}, func() []rank.Rank { return slices.Clone(n.onAir) })
	}
	return countKept(n.onAir, n.cutOff)
}

func TestANodeThatKeepsUpByLargerBatchesIsTrimmedBeforeItCollapses(t *testing.T) {
	whole := [][2]time.Duration{{73, 151}, {343, 627}, {147, 270}, {88, 166}, {278, 287}, {190, 382}, {63, 183}, {91, 149}, {78, 255}, {54, 302}}
	require.Equal(t, 1000, newNode(1000).play(whole...))

	// All of this one's channels were late from its last step on, and it was first cut 3 s later.
	collapsing := [][2]time.Duration{{110, 146}, {352, 530}, {339, 371}, {366, 503}, {197, 301}, {694, 774}, {305, 825}, {241, 593}}
	n := newNode(1000)
	require.InDelta(t, 875, n.play(collapsing...), 25)
	require.InDelta(t, 875, n.play(collapsing[4:]...), 25, "a trim takes time to show")
	require.Equal(t, 1000, n.play([2]time.Duration{47, 100}, [2]time.Duration{29, 58}), "a full CPU hides its room")
}

func TestACollapseIsCutThoughSomeEntriesAreQuick(t *testing.T) {
	n := newNode(240)
	for range 10 {
		n.now = n.now.Add(Interval)
		n.Step(n.now, Reading{[]time.Duration{200 * time.Millisecond, time.Second, 2 * time.Second}, 0, 1}, func() []rank.Rank { return slices.Clone(n.onAir) })
	}
	require.Equal(t, leastKept, countKept(n.onAir, n.cutOff))
}

func TestATenantsFloodOfNewChannelsIsRefusedBeforeAnyOlderOne(t *testing.T) {
	n := newNode(200)
	for i := range 2000 {
		n.onAir = append(n.onAir, channel(200+i))
	}
	require.InDelta(t, 250, n.run(10*time.Second, time.Second, 300, 1), 20)
}

func TestARiseThatCausesAQueueIsTakenBackAtOnce(t *testing.T) {
	n := newNode(400)
	kept := n.run(5*time.Second, time.Second, 200, 1)
	require.Greater(t, n.run(3*time.Second, time.Millisecond, kept, 1), kept)
	require.Equal(t, kept, n.run(Interval, calmWait+10*time.Millisecond, kept, 1))
}

func TestANodeThatBeginsToLeadInAShortageGoesOnCutting(t *testing.T) {
	n := newNode(400)
	n.Setter, n.onAir = Setter{}, n.onAir[:200] // The rest are off air by now.
	n.Resume(n.now, rank.From(channel(200)))
	n.run(5*time.Second, 2*time.Second, 300, 1)
	require.True(t, n.cutOff.Refuses(channel(200)))
	require.Equal(t, 80, n.run(5*time.Second, 2*time.Second, 100, 1))
}
