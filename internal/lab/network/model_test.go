package network

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

const ms = time.Millisecond

// fates runs the model dry, and returns when each packet arrived, in the order of their ids. A dropped one has -1.
func fates(m *model) []time.Duration {
	arrived := make([]time.Duration, len(*m))
	for _, p := range m.due(time.Hour, nil) {
		if arrived[p.id] = p.at; p.dropped {
			arrived[p.id] = -1
		}
	}
	return arrived
}

func TestAnUplinkQueuesAndThenDrops(t *testing.T) {
	var m model
	// 1,000 bytes take 1 ms.
	sender, near, far := newStation(scenario.Link{Up: 8e6, Queue: 2 * ms}), newStation(scenario.Link{}), newStation(scenario.Link{RoundTrip: 20 * ms})
	for id, to := range []*station{far, near, near, near} {
		m.send(packet{id: uint32(id), bytes: 1000}, sender, to)
	}
	m.send(packet{id: 4, bytes: 1000, at: 5 * ms}, sender, near)
	require.Equal(t, []time.Duration{11 * ms, 2 * ms, 3 * ms, -1, 6 * ms}, fates(&m))
}

func TestADownlinkServesPacketsAsTheyReachIt(t *testing.T) {
	var m model
	receiver, near, far := newStation(scenario.Link{Down: 8e6, Queue: ms}), newStation(scenario.Link{}), newStation(scenario.Link{RoundTrip: 20 * ms})
	for id, from := range []*station{far, near, near, near} {
		m.send(packet{id: uint32(id), bytes: 1000}, from, receiver)
	}
	require.Empty(t, m.due(ms-1, nil)[1:], "only the drop is due")
	require.Equal(t, []time.Duration{11 * ms, ms, 2 * ms}, fates(&m))
}

func TestSitesAreApartAndTheirNodesTogether(t *testing.T) {
	home := newStation(scenario.Link{})
	west, north := newStation(scenario.Link{Site: "west", SiteRoundTrip: 70 * ms}), newStation(scenario.Link{Site: "north", SiteRoundTrip: 70 * ms})
	require.Equal(t, []time.Duration{35 * ms, 35 * ms, 35 * ms, 0},
		[]time.Duration{home.delayTo(west), west.delayTo(home), west.delayTo(north), west.delayTo(west)})
}

func TestALinkIsFullOnlyWhileItIsBusy(t *testing.T) {
	s := newStation(scenario.Link{Up: 8e6, Down: 8e6, Queue: time.Second})
	for second, load := range []struct{ up, down int }{{700, 700}, {900, 0}, {0, 900}, {0, 0}, {900, 900}} {
		s.up.carry(time.Duration(second)*time.Second, 1000*load.up)
		s.down.carry(time.Duration(second)*time.Second, 1000*load.down)
	}
	require.Equal(t, [][2]time.Duration{{time.Second, 3 * time.Second}, {4 * time.Second, 5 * time.Second}}, s.fullSpans())
}

func TestALossyLineLosesItsShareEachWay(t *testing.T) {
	const packets = 40_000
	lossy, sound := newStation(scenario.Link{Loss: 0.25}), newStation(scenario.Link{})
	for _, way := range [][2]*station{{lossy, sound}, {sound, lossy}} {
		var m model
		for id := range uint32(packets) {
			m.send(packet{id: id}, way[0], way[1])
		}
		arrived := slices.DeleteFunc(fates(&m), func(at time.Duration) bool { return at < 0 })
		require.InDelta(t, 0.75*packets, len(arrived), 0.02*packets) // Nine standard deviations.
	}
}
