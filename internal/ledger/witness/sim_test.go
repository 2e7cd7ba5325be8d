package witness

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var seeds = flag.Uint64("seeds", 200, "how many simulated networks to run")

// someTime is near one of the limits, where a wrong rule shows.
func (w *world) someTime() time.Duration {
	if w.IntN(40) == 0 {
		return w.upTo(OutageLimit * 3 / 2)
	}
	return w.upTo([]time.Duration{time.Second, 2 * Lease, 2 * halfLimit, 3 * dropAfter}[w.IntN(4)])
}

func (w *world) startNew() { w.start(fmt.Sprint("g", len(w.gateways))) }

func (w *world) outage(d time.Duration) {
	w.leader = nil
	w.after(d, func() {
		if w.leader == nil {
			w.elect()
		}
	})
}

// split cuts some gateways off from the ledger, and often from the other gateways too.
func (w *world) split() {
	var sides [2][]string
	for _, g := range w.living() {
		side := w.IntN(2)
		sides[side] = append(sides[side], g.address)
	}
	d := w.someTime()
	if w.cut(sides[0], []string{ledgerSide}, d); w.IntN(3) > 0 {
		w.after(w.upTo(3*Lease)*time.Duration(w.IntN(2)), func() { w.cut(sides[0], sides[1], d) })
	}
}

// resize takes the network toward that many gateways. Some of those that go are killed, and some are stopped.
func (w *world) resize(size int) {
	if all := w.living(); len(all) < size {
		w.startNew()
	} else if g := all[w.IntN(len(all))]; len(all) > size && w.IntN(2) == 0 {
		w.stop(g)
	} else if len(all) > size {
		g.dead = true
	}
}

func (w *world) fault() {
	all := w.living()
	if len(all) == 0 {
		return
	}
	g, other := all[w.IntN(len(all))], all[w.IntN(len(all))]
	switch w.IntN(10) {
	case 0:
		g.pausedUntil = max(g.pausedUntil, w.now+w.someTime())
	case 1:
		w.start(g.address)
	case 2:
		w.stop(g)
		w.after(w.upTo(Lease), func() { w.start(g.address) })
	case 3: // It is replaced elsewhere, and lives on out of reach.
		w.cut([]string{g.address}, []string{ledgerSide}, w.someTime())
		w.after(w.upTo(Lease), w.startNew)
	case 4:
		w.cuts[[2]string{g.address, other.address}] = w.now + w.someTime()
	case 5:
		w.cuts[[2]string{ledgerSide, g.address}] = w.now + w.someTime()
	case 6:
		w.outage(w.someTime())
	case 7:
		w.elect()
	default:
		w.split()
	}
}

// play runs a network that grows to twice its size and shrinks again, twice, under faults and takedowns.
func play(seed uint64) *world {
	w := newWorld(seed)
	w.lateOneIn = []int{0, 20, 200}[w.IntN(3)]
	size := []int{1, 2, 3, 3, 3}[w.IntN(5)]
	for range size {
		w.startNew()
	}
	for step := 0; step < 200 && w.violation == ""; step++ {
		switch w.IntN(6) {
		case 0:
			w.fault()
		case 1:
			w.resize(size << (step / 40 % 2))
		case 2:
			w.takeDown("")
		default:
			w.takeDown(fmt.Sprint("channel-", step))
		}
		w.run(w.upTo([]time.Duration{tick, time.Second, Lease}[w.IntN(3)]))
		if w.IntN(30) == 0 {
			w.run(w.someTime())
		}
	}
	return w
}

// heal ends every fault. The gateways that were killed stay dead.
func (w *world) heal() {
	w.run(2 * Lease)
	w.queue, w.lateOneIn = nil, 0
	clear(w.cuts)
	w.elect()
	for _, g := range w.living() {
		g.pausedUntil, g.reading = 0, false
		w.every(&g.process, func() { w.read(g); w.ask(g); w.check(g) })
	}
}

// playLeaver stops the only witness of a gateway that is cut off, just before a takedown. Faults at random seldom do that.
func playLeaver() *world {
	w := settled(3)
	w.cut([]string{"g0"}, []string{ledgerSide, "g2"}, time.Minute)
	w.run(2*Lease + tick/2) // Between two reads, so that none arrives after its last.
	w.stop(w.gateways["g1"])
	w.takeDown("news")
	w.run(2 * Lease)
	return w
}

func TestNoConfirmedTakedownIsUndone(t *testing.T) {
	require.Empty(t, playLeaver().violation)
	var made, confirmed, vouched int
	for seed := range *seeds {
		w := play(seed)
		require.Empty(t, w.violation, "seed %d", seed)
		for _, d := range w.takedowns {
			if made++; d.confirmed {
				confirmed++
			}
		}
		vouched += w.vouched

		w.heal()
		for healed, last := w.now, new(takedown); !last.confirmed && w.violation == ""; w.run(halfLimit) {
			require.Less(t, w.now-healed, atMost(OutageLimit)+2*halfLimit, "seed %d: takedowns are held up for good", seed)
			last = w.takeDown("last")
		}
		require.Empty(t, w.violation, "seed %d", seed)
	}
	t.Logf("%d of %d takedowns were confirmed, and gateways served by their witnesses in %d checks", confirmed, made, vouched)
	require.Greater(t, 3*confirmed, made)
	require.Greater(t, vouched, made)
}

func settled(gateways int) *world {
	w := newWorld(0)
	for range gateways {
		w.startNew()
	}
	w.run(Lease)
	return w
}

// confirmation returns how long a takedown takes, if its caller tries again and again.
func (w *world) confirmation() time.Duration {
	for began := w.now; ; w.run(tick) {
		if w.takeDown("news"); slices.ContainsFunc(w.takedowns, func(t *takedown) bool { return t.confirmed }) {
			return w.now - began
		}
	}
}

func TestATakedownWaitsLongerTheMoreGatewaysHaveDied(t *testing.T) {
	for _, c := range []struct {
		gateways, dead int
		wait           time.Duration
	}{{3, 0, 0}, {3, 1, Lease}, {2, 1, halfLimit}, {6, 3, halfLimit}, {3, 2, OutageLimit}, {1, 1, OutageLimit}} {
		w := settled(c.gateways)
		for _, g := range w.living()[:c.dead] {
			g.dead = true
		}
		require.InDelta(t, c.wait, w.confirmation(), float64(time.Second+c.wait/25), "%+v", c)
	}
}

func TestGatewaysServeLongerInAnOutageTheMoreOfThemLive(t *testing.T) {
	for _, c := range []struct {
		gateways, dead int
		serves         time.Duration
	}{{1, 0, OutageLimit}, {2, 0, OutageLimit}, {3, 1, OutageLimit}, {6, 2, OutageLimit}, {2, 1, halfLimit}, {6, 3, halfLimit}, {3, 2, Lease}} {
		w := settled(c.gateways)
		for _, g := range w.living()[:c.dead] {
			g.dead = true
		}
		w.outage(time.Hour)
		began, g := w.now, w.living()[0]
		for g.witness.KnowsChannel(w.clock(&g.process), "news") {
			w.run(tick / 5)
		}
		require.InDelta(t, c.serves, w.now-began, float64(time.Second+c.serves/25), "%+v", c)
	}
}

func TestTheListFollowsGatewaysThatComeAndGoButNotARollingRestart(t *testing.T) {
	w := settled(3)
	before := w.list
	for _, g := range w.living() {
		w.stop(g)
		w.run(Lease)
		w.start(g.address)
	}
	w.run(Lease)
	require.Equal(t, before, w.list)

	for range 3 {
		w.startNew()
	}
	w.run(Lease)
	require.Len(t, w.list.Addresses, 6)
	for _, g := range w.living()[:3] {
		g.dead = true
	}
	w.run(dropAfter + Lease)
	require.Equal(t, []string{"g3", "g4", "g5"}, w.list.Addresses)
	require.Less(t, w.confirmation(), time.Second)
}
