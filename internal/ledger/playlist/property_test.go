package playlist

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A history is what outsiders have learned of one channel.
type history struct {
	name      string
	broadcast playview.Broadcast
	next      proof.Position // after every position that was accepted
	decided   map[proof.Position]playview.Entry
	sources   map[proof.Position]proof.Hash
	ingested  map[proof.Position]int64         // by the first opener, in real time
	deadline  map[proof.Position]playview.Time // on the group's clock, at the latest
	leases    map[proof.Position]*promised
	// workers has the gateways that were told to go ahead with a position.
	workers map[proof.Position]map[uint64]bool
	view    *playview.View
	copy    *playview.View // a gateway's, built from changes
}

// promised is a lease that has not ended.
type promised struct {
	header    proof.Hash
	broadcast uint64
	// The position is decided by expires, on the group's clock.
	expires playview.Time
}

type model struct {
	*leader
	channels []*history
}

func TestPromisesHoldUnderRandomCommands(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{leader: newLeader()}
		for _, name := range []string{"a", "b"} {
			m.channels = append(m.channels, &history{
				name: name, decided: map[proof.Position]playview.Entry{}, sources: map[proof.Position]proof.Hash{},
				ingested: map[proof.Position]int64{}, deadline: map[proof.Position]playview.Time{},
				leases: map[proof.Position]*promised{}, workers: map[proof.Position]map[uint64]bool{},
			})
			m.start(t, m.channels[len(m.channels)-1], "first")
		}
		for range rapid.IntRange(20, 200).Draw(t, "steps") {
			if rapid.IntRange(0, 19).Draw(t, "freeze") == 0 {
				then, frozen := m.machine.Snapshot(), m.machine.Freeze()
				t.Cleanup(func() { require.Equal(t, then, written(frozen), "later commands leave a frozen state alone") })
			}
			h := rapid.SampledFrom(m.channels).Draw(t, "channel")
			switch n := rapid.IntRange(0, 43).Draw(t, "step"); {
			case n < 16:
				m.segment(t, h)
			case n < 24:
				m.check(t, m.wait(rapid.SampledFrom([]int64{1, 500, 2000, 2000, 5999, 6000, 25_000}).Draw(t, "ms")))
			case n < 26:
				m.check(t, m.elect(rapid.Int64Range(0, 8000).Draw(t, "outage"), rapid.Uint64Range(0, testGateways).Draw(t, "lost")))
			case n < 28:
				m.start(t, h, fmt.Sprint(rapid.IntRange(0, 20).Draw(t, "nonce")))
			case n < 29:
				next := rapid.SampledFrom([]proof.Position{0, h.next, h.next + 2, math.MaxUint64}).Draw(t, "next")
				m.check(t, m.apply(newEnd(h.name, h.broadcast.Number, next)))
			case n < 31:
				next := rapid.SampledFrom([]proof.Position{0, h.next - 2, h.next - 1, math.MaxUint64}).Draw(t, "next")
				m.check(t, m.apply(newSkip(h.name, h.broadcast.Number, next)))
			case n < 40:
				m.lease(t, h)
			case n < 43:
				m.abort(t, h)
			default:
				m.restart(t)
			}
		}

		m.check(t, m.wait(playview.Silence.Milliseconds()))
		m.check(t, m.wait(2*playview.Silence.Milliseconds()))
		require.Empty(t, m.machine.timerHeap, "idle channels cost nothing")
		for _, h := range m.channels {
			require.True(t, h.view.Ended)
			require.Nil(t, h.view.Removed)
			require.Nil(t, h.view.Entries)
			require.Nil(t, m.machine.channels[h.name].shown.encoded)
		}

		follower := NewMachine()
		for _, entry := range m.log {
			_, err := follower.ApplyEntry(entry)
			require.NoError(t, err)
		}
		require.Equal(t, m.machine.Snapshot(), follower.Snapshot(), "a replica that never restarted agrees")
	})
}

func (m *model) start(t *rapid.T, h *history, nonce string) {
	out := m.apply(newStart(h.name, nonce))
	if r := out.Results[0]; r.Refusal == 0 && r.Broadcast != h.broadcast {
		require.Equal(t, h.broadcast.Number+1, r.Broadcast.Number)
		require.GreaterOrEqual(t, r.Broadcast.Next, h.next, "positions never go back")
		h.broadcast, h.next = r.Broadcast, r.Broadcast.Next
		var last proof.Position
		for p := range h.leases {
			last = max(last, p)
		}
		for p, l := range h.leases {
			if l.expires = min(l.expires, m.machine.Now().Add(fenceGrace)); p >= h.next {
				require.Equal(t, last, p, "only the last leased position is given to the next broadcast")
				require.Equal(t, h.broadcast.Number-1, l.broadcast)
				delete(h.leases, p)
				delete(h.workers, p)
			}
		}
	}
	m.check(t, out)
}

// draw returns an Open near the end of the playlist.
func (m *model) draw(t *rapid.T, h *history) *pb.Command {
	p := h.next + proof.Position(rapid.SampledFrom([]int64{0, 0, 0, -1, -1, -1, -2, -3, 1, 3, playview.MaxAhead}).Draw(t, "offset"))
	broadcast := h.broadcast.Number - rapid.SampledFrom([]uint64{0, 0, 0, 0, 1}).Draw(t, "older")
	source := fmt.Sprint(broadcast, p, rapid.IntRange(0, 9).Draw(t, "source") == 9)
	age := rapid.SampledFrom([]int64{0, 0, 400, 4000, 5999, 6000}).Draw(t, "age")
	cmd := m.openOf(h.name, broadcast, p, source, rapid.Uint64Range(1, testGateways).Draw(t, "gateway"), age)
	SegmentOf(cmd).Discontinuity = rapid.Bool().Draw(t, "discontinuity")
	if rapid.IntRange(0, 4).Draw(t, "waits") < 4 {
		cmd.Displaces = m.holder(h.name, p)
	}
	return cmd
}

func segmentIn(cmd *pb.Command) *segment { return segmentOf(originOf(cmd), SegmentOf(cmd)) }

// goAhead checks the answer to a Lease or an Open that lets its gateway start work.
func (h *history) goAhead(t *rapid.T, cmd *segment, r Result) {
	if r.Behind != 0 {
		return
	}
	p := cmd.Position
	if h.workers[p] == nil {
		h.workers[p] = map[uint64]bool{}
	}
	h.workers[p][cmd.Ingested.Clock] = true
	_, opened := h.sources[p]
	require.Equal(t, opened || len(h.workers[p]) > 1, r.Reopened, "all but the first say so")
}

func (m *model) lease(t *rapid.T, h *history) {
	lease := as("lease", m.draw(t, h))
	SegmentOf(lease).DurationMs = 1800
	cmd := segmentIn(lease)
	out, p := m.apply(lease), cmd.Position
	switch r := out.Results[0]; {
	case r.Refusal != 0:
	case r.Entry != nil:
		h.learn(t, *r.Entry)
	case r.Behind == 0:
		require.Equal(t, h.broadcast.Number, cmd.Broadcast, "a fenced broadcast leases nothing")
		h.goAhead(t, cmd, r)
		expires := m.machine.Now().Add(deadlines.Gap) + playview.Time(cmd.DurationMs) - playview.Time(cmd.AgeMs)
		if l := h.leases[p]; l != nil && l.header == cmd.Source {
			l.expires = min(l.expires, expires)
		} else if _, opened := h.sources[p]; !opened {
			h.leases[p] = &promised{cmd.Source, cmd.Broadcast, expires}
		}
	}
	m.check(t, out)
}

func (m *model) abort(t *rapid.T, h *history) {
	abort := as("abort", m.draw(t, h))
	if len(h.leases) > 0 {
		leased := rapid.SampledFrom(slices.Sorted(maps.Keys(h.leases))).Draw(t, "leased")
		SegmentOf(abort).Position, SegmentOf(abort).Digest = uint64(leased), h.leases[leased].header[:]
	}
	cmd := segmentIn(abort)
	out, p := m.apply(abort), cmd.Position
	if l := h.leases[p]; l != nil && len(h.workers[p]) == 1 && h.workers[p][cmd.Ingested.Clock] {
		_, decided := m.machine.channels[h.name].lookUp(p)
		if decided == nil { // A gap that is shown late can leave the playlist in the same step.
			decided = m.machine.View(h.name).EntryAt(p)
		}
		require.True(t, decided != nil && decided.Gap(), "an aborted segment is a gap at once")
	}
	m.check(t, out)
}

func (m *model) segment(t *rapid.T, h *history) {
	sent := m.draw(t, h)
	cmd := segmentIn(sent)
	p, broadcast, age := cmd.Position, cmd.Broadcast, int64(cmd.AgeMs)
	if rapid.Bool().Draw(t, "decide") {
		hold := rapid.SampledFrom([]playview.Time{30_000, 30_000, 10_000, 1000, 0}).Draw(t, "hold")
		sent = decideOf(sent, listingBy(fmt.Sprint(len(m.log))), m.machine.Now()+hold)
		sent.GetDecide().Checked = rapid.Bool().Draw(t, "checked")
	}
	_, wasDecided := h.decided[p]
	out := m.apply(sent)
	r := out.Results[0]
	if r.Refusal == 0 && r.Entry == nil {
		h.goAhead(t, cmd, r)
	}
	if r.Refusal == 0 || r.Refusal == playview.ErrExpired || r.Refusal == playview.ErrTakenOver {
		h.next = max(h.next, p+1)
		if _, ok := h.sources[p]; !ok && (r.Entry == nil || !r.Entry.Gap()) {
			if l := h.leases[p]; l == nil || l.broadcast != broadcast {
				require.Equal(t, h.broadcast.Number, broadcast, "a fenced broadcast opens only what it leased")
			}
			delete(h.leases, p)
			h.sources[p], h.ingested[p], h.deadline[p] = cmd.Source, m.real-age, m.machine.Now().Add(deadlines.Gap)
		}
		if first, ok := h.sources[p]; ok {
			require.Equal(t, first, cmd.Source, "one source for each position")
		}
	}
	if r.Entry != nil {
		if !wasDecided && !r.Entry.Gap() {
			require.Less(t, max(age, m.real-h.ingested[p]), deadlines.Gap.Milliseconds(), "nothing is listed late")
			require.LessOrEqual(t, r.Entry.Until, playview.Time(sent.GetDecide().Until))
			require.Equal(t, cmd.DurationMs, r.Entry.DurationMs)
			for gateway := range h.workers[p] {
				require.True(t, sent.GetDecide().Checked || gateway == cmd.Ingested.Clock, "an unchecked listing stands only if nobody else worked on it")
			}
		}
		h.learn(t, *r.Entry)
	}
	m.check(t, out)
}

func (h *history) learn(t *rapid.T, e playview.Entry) {
	if first, ok := h.decided[e.Position]; ok {
		require.Equal(t, first, e, "the first decision is final")
	}
	h.decided[e.Position] = e
}

func (m *model) check(t *rapid.T, out Outcome) {
	now := m.machine.Now()
	require.LessOrEqual(t, int64(now), m.real, "the clock is never ahead of real time")
	for _, h := range m.channels {
		old, v := h.view, m.machine.View(h.name)
		if v == nil {
			continue
		}
		same := reflect.DeepEqual(v, old)
		require.Equal(t, !same, slices.Contains(out.Changed, h.name))
		for i, e := range v.Entries {
			require.Equal(t, v.First+proof.Position(i), e.Position)
			if !v.Ended && i >= len(v.Entries)-playview.MinEntries {
				e.Until = e.Until.Add(playview.Overstay)
			}
			require.Greater(t, e.Until, now, "nothing is listed past the time for which its bytes are held")
		}
		for p, deadline := range h.deadline {
			require.True(t, deadline > now || p < v.Next(), "position %d is overdue", p)
		}
		for p, l := range h.leases {
			_, decided := m.machine.channels[h.name].lookUp(p)
			require.True(t, l.expires > now || decided != nil || p < v.Next(), "the lease of position %d is overdue", p)
			if p < v.Next() {
				delete(h.leases, p)
			}
		}
		if same {
			continue
		}
		for _, e := range slices.Concat(v.Removed, v.Entries) {
			h.learn(t, e)
		}
		h.checkDiscontinuities(t, v)
		var next proof.Position
		if old != nil {
			require.GreaterOrEqual(t, v.First, old.First)
			require.GreaterOrEqual(t, v.Next(), old.Next())
			require.False(t, old.Ended && v.Ended && v.Next() > old.Next() && m.machine.channels[h.name].phase == silent, "an ended playlist grew")
			next = old.Next()
		}
		h.view = v

		merged, ok := m.machine.change(h.name, next).Merge(h.copy)
		require.True(t, ok)
		require.Equal(t, v, merged, "changes rebuild the view")
		require.Equal(t, old, h.copy, "a view never changes")
		h.copy = merged
	}
}

// checkDiscontinuities allows for entries that came and went within one step, unseen.
func (h *history) checkDiscontinuities(t *rapid.T, v *playview.View) {
	var seen, unseen uint64
	for p := range v.First {
		if e, ok := h.decided[p]; !ok {
			unseen++
		} else if e.Discontinuity {
			seen++
		}
	}
	require.GreaterOrEqual(t, v.Discontinuities, seen)
	require.LessOrEqual(t, v.Discontinuities, seen+unseen)
}
