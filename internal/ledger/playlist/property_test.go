package playlist

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A history is what outsiders have learned of one channel.
type history struct {
	name      string
	broadcast Broadcast
	next      proof.Position // after every position that was accepted
	decided   map[proof.Position]Entry
	sources   map[proof.Position]proof.Hash
	ingested  map[proof.Position]int64 // by the first opener, in real time
	deadline  map[proof.Position]Time  // on the group's clock, at the latest
	view      *View
	copy      *View // a gateway's, built from changes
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
				name: name, decided: map[proof.Position]Entry{}, sources: map[proof.Position]proof.Hash{},
				ingested: map[proof.Position]int64{}, deadline: map[proof.Position]Time{},
			})
			m.start(t, m.channels[len(m.channels)-1], "first")
		}
		for range rapid.IntRange(20, 200).Draw(t, "steps") {
			if rapid.IntRange(0, 19).Draw(t, "freeze") == 0 {
				then, frozen := m.machine.Snapshot(), m.machine.Freeze()
				t.Cleanup(func() { require.Equal(t, then, written(frozen), "later commands leave a frozen state alone") })
			}
			h := rapid.SampledFrom(m.channels).Draw(t, "channel")
			switch n := rapid.IntRange(0, 31).Draw(t, "step"); {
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
				m.check(t, m.apply(Command{Op: OpEnd, Channel: h.name, Broadcast: h.broadcast.Number, Position: next}))
			case n < 31:
				next := rapid.SampledFrom([]proof.Position{0, h.next - 2, h.next - 1, math.MaxUint64}).Draw(t, "next")
				m.check(t, m.apply(Command{Op: OpSkip, Channel: h.name, Broadcast: h.broadcast.Number, Position: next}))
			default:
				m.restart(t)
			}
		}

		m.check(t, m.wait(Silence.Milliseconds()))
		m.check(t, m.wait(2*Silence.Milliseconds()))
		require.Empty(t, m.machine.timerHeap, "idle channels cost nothing")
		for _, h := range m.channels {
			require.True(t, h.view.Ended)
			require.Nil(t, h.view.kept)
			require.Nil(t, m.machine.channels[h.name].shown.encoded)
		}

		follower := NewMachine()
		for _, entry := range m.log {
			var b Batch
			require.NoError(t, canon.Unmarshal(entry, &b))
			follower.Apply(&b)
		}
		require.Equal(t, m.machine.Snapshot(), follower.Snapshot(), "a replica that never restarted agrees")
	})
}

func (m *model) start(t *rapid.T, h *history, nonce string) {
	out := m.apply(startOf(h.name, nonce))
	if r := out.Results[0]; r.Refusal == 0 && r.Broadcast != h.broadcast {
		require.Equal(t, h.broadcast.Number+1, r.Broadcast.Number)
		require.GreaterOrEqual(t, r.Broadcast.Next, h.next, "positions never go back")
		h.broadcast, h.next = r.Broadcast, r.Broadcast.Next
	}
	m.check(t, out)
}

func (m *model) segment(t *rapid.T, h *history) {
	p := h.next + proof.Position(rapid.SampledFrom([]int64{0, 0, 0, -1, -1, -1, -2, -3, 1, 3, MaxAhead}).Draw(t, "offset"))
	broadcast := h.broadcast.Number - rapid.SampledFrom([]uint64{0, 0, 0, 0, 1}).Draw(t, "older")
	source := fmt.Sprint(broadcast, p, rapid.IntRange(0, 9).Draw(t, "source") == 9)
	age := rapid.SampledFrom([]int64{0, 0, 400, 4000, 5999, 6000}).Draw(t, "age")
	cmd := m.openOf(h.name, broadcast, p, source, rapid.Uint64Range(1, testGateways).Draw(t, "gateway"), age)
	cmd.Discontinuity = rapid.Bool().Draw(t, "discontinuity")
	if rapid.Bool().Draw(t, "decide") {
		cmd.Op, cmd.Listing = OpDecide, listingBy(fmt.Sprint(len(m.log)))
		cmd.Until = m.machine.Now() + rapid.SampledFrom([]Time{30_000, 30_000, 10_000, 1000, 0}).Draw(t, "hold")
	}
	_, wasDecided := h.decided[p]
	out := m.apply(cmd)
	r := out.Results[0]
	if _, opened := h.sources[p]; r.Refusal == 0 && r.Entry == nil {
		require.Equal(t, opened, r.Reopened, "every open but the first says so")
	}
	if r.Refusal == 0 || r.Refusal == ErrExpired {
		h.next = max(h.next, p+1)
		if _, ok := h.sources[p]; !ok && (r.Entry == nil || !r.Entry.Gap()) {
			require.Equal(t, h.broadcast.Number, broadcast, "a fenced broadcast opens nothing")
			h.sources[p], h.ingested[p], h.deadline[p] = cmd.Source, m.real-age, m.machine.Now().Add(Deadline)
		}
		if first, ok := h.sources[p]; ok {
			require.Equal(t, first, cmd.Source, "one source for each position")
		}
	}
	if r.Entry != nil {
		if !wasDecided && !r.Entry.Gap() {
			require.Less(t, max(age, m.real-h.ingested[p]), Deadline.Milliseconds(), "nothing is listed late")
			require.LessOrEqual(t, r.Entry.Until, cmd.Until)
		}
		h.learn(t, *r.Entry)
	}
	m.check(t, out)
}

func (h *history) learn(t *rapid.T, e Entry) {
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
			require.Greater(t, e.Until, now, "nothing is listed past its time")
		}
		for p, deadline := range h.deadline {
			require.True(t, deadline > now || p < v.Next(), "position %d is overdue", p)
		}
		if same {
			continue
		}
		for _, e := range v.kept {
			h.learn(t, e)
		}
		h.checkDiscontinuities(t, v)
		var next proof.Position
		if old != nil {
			require.GreaterOrEqual(t, v.First, old.First)
			require.GreaterOrEqual(t, v.Next(), old.Next())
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
func (h *history) checkDiscontinuities(t *rapid.T, v *View) {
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
