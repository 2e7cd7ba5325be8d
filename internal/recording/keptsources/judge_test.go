package keptsources

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// record writes a history from position 0 on. A digit is a listed segment of that broadcast, a one of broadcast 1 with its sound alone, and g a gap. Each takes 2 s.
// A full stop makes the recording ready after a minute, x deletes it, and f also forgets it after a day. It returns the dates of a source that came at the *.
func (w *world) record(history string) (dates Dates) {
	var position proof.Position
	for _, letter := range history {
		switch w.ahead += 2 * time.Second; letter {
		case '*':
			dates.Earliest, dates.Latest = w.date(), w.date()
		case '|': // Its sender connects.
			dates.Allowed = w.date()
		case '.':
			w.ahead += time.Minute
			w.writePack(true)
		case 'x':
			w.deleteNewest()
		case 'f':
			w.deleteNewest()
			require.NoError(w.t, w.store.Forget(w.t.Context(), w.tip.Ref))
			w.ahead += forgottenAfter
		case 'g':
			w.gap(position)
			position++
		case 'a':
			w.listAs(segment{1, position, 2 * uint64(position)}, playview.Rendition{Name: proof.AudioRendition})
			position++
		default:
			w.list(segment{uint64(letter - '0'), position, 2 * uint64(position)})
			position++
		}
	}
	w.writePack(false)
	return dates
}

func TestWhereASourceBelongs(t *testing.T) {
	unplaced := segment{0, 0, 1}
	for _, c := range []struct {
		name, history string
		source        segment
		want          verdict
		recording     uint32
	}{
		{"a gap of its broadcast", "1*g1", segment{1, 1, 2}, keep, 1},
		{"a gap that nothing follows yet", "1*g", segment{1, 1, 2}, keep, 1},
		{"a gap before its broadcast's first listing", "1.|*gg2", segment{2, 1, 2}, keep, 2},
		{"a recording with nothing but gaps", "g*g.", segment{1, 1, 2}, keep, 1},
		{"the same, after one with its broadcast", "11*.gg.", segment{1, 2, 4}, keep, 2},
		{"it follows such a one, in an earlier one's broadcast", "11.g*", segment{1, 3, 6}, wait, 2},
		{"its encoder left, and the next begins with gaps", "11*.gg2", segment{1, 2, 3}, keep, 1},
		{"the same, before that one has a listing", "11*.gg", segment{1, 2, 3}, wait, 2},
		{"a gap of an earlier recording", "1*g1.22", segment{1, 1, 2}, keep, 1},
		{"it was listed after all", "1*11", segment{1, 1, 2}, discard, 0},
		{"it was listed with its sound alone", "1*a1", segment{1, 1, 2}, keep, 1},
		{"its position was used again", "1*11", segment{1, 1, 1}, keep, 1},
		{"the same, by the next recording", "11*.11", segment{1, 2, 3}, keep, 1},
		{"the same, and it came between the two", "11.*11", segment{1, 2, 3}, keep, 2},
		{"the recording has yet to reach it", "11*", segment{1, 5, 10}, wait, 1},
		{"its encoder left in an outage", "11*.", segment{1, 5, 10}, keepAtEnd, 1},
		{"the same, and another recording has its position", "11*.2222", segment{1, 3, 3}, keep, 1},
		{"a long outage began another broadcast", "11*22", segment{1, 9, 3}, keep, 1},
		{"its signer's clock is ahead of the next broadcast's", "1g*g2", segment{1, 2, 600}, keep, 1},
		{"the same, in the next recording", "1g*.g2", segment{1, 2, 600}, keep, 1},
		{"the same, and that has its position", "11*.2222", segment{1, 3, 600}, keep, 1},
		{"its broadcast goes on in the next recording", "11*.g1", segment{1, 2, 4}, keep, 2},
		{"a broadcast that has no recording yet", "11.|*", segment{2, 2, 4}, homeless, 0},
		{"the same, and then it has", "11.|*22", segment{2, 2, 3}, keep, 2},
		{"a channel that has none", "*", segment{1, 0, 0}, homeless, 0},

		{"it has no position, and a recording is open", "11*", unplaced, keep, 1},
		{"the same, and that has closed since", "11*.22", unplaced, keep, 1},
		{"it came between two", "11.|*22", unplaced, keep, 2},
		{"its sender outlasted the recording", "|11.*", unplaced, keepAtEnd, 1},
		{"its sender came after that", "11.|*", unplaced, homeless, 0},

		{"its recording is deleted", "1*g1x", segment{1, 1, 2}, discard, 0},
		{"the same, after one of its broadcast", "11.*g1x", segment{1, 2, 4}, discard, 0},
		{"the same, and forgotten", "11.*g1f1", segment{1, 2, 4}, discard, 0},
		{"the same, and the next has its position", "11*x11", segment{1, 2, 3}, discard, 0},
		{"the same, and the next has its gap", "11*xg1", segment{1, 2, 4}, discard, 0},
		{"the same, with no position", "11*x11", unplaced, discard, 0},
		{"it waited at the end of a ready one, which is deleted", "|11.*x11", segment{1, 2, 3}, discard, 0},
		{"an earlier show is deleted while it waits", "11.|*x22", segment{2, 2, 3}, keep, 2},
		{"it came after a deletion", "11.11x*", segment{1, 5, 10}, homeless, 0},
		{"the same, and the next has begun", "11x*11", segment{1, 2, 3}, keep, 2},
		{"the same, with its gap", "11x*g1", segment{1, 2, 4}, keep, 2},
		{"a later one is deleted", "1*g1.22x", segment{1, 1, 2}, keep, 1},
		{"the same, which had its position", "11*.2222x", segment{1, 3, 3}, keep, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t)
			dates := w.record(c.history)
			j, err := newJudge(t.Context(), w.store, news, w.date())
			require.NoError(t, err)
			source := c.source.prove(news.Name, c.source.data()).Source
			source.Frames = 50
			got, err := j.place(&source, dates)
			require.NoError(t, err)
			require.Equal(t, c.want, got.verdict)
			if c.recording != 0 {
				require.Equal(t, c.recording, got.home.Ref.Number)
			}
		})
	}
}

func TestASourceIsJudgedByTheOrdersInForceWhenItCame(t *testing.T) {
	always := []*v1.Period{{FromUnixMs: 1}}
	onAir := func(number uint64, from, until int64) []*v1.ChannelOrders_Broadcast {
		return []*v1.ChannelOrders_Broadcast{{Number: number, OnAir: &v1.Period{FromUnixMs: from, UntilUnixMs: until}}}
	}
	// Its sender is of broadcast 2, and was allowed at second 10. The source is of the two seconds up to 30, or perhaps 29.
	for name, c := range map[string]struct {
		orders    *v1.ChannelOrders
		forbidden bool
	}{
		"no order":                        {&v1.ChannelOrders{Recorded: always}, false},
		"a restore has lost the channel":  {nil, false},
		"an end before its sender came":   {&v1.ChannelOrders{Recorded: always, StoppedUnixMs: []int64{9_000}}, false},
		"an end before it":                {&v1.ChannelOrders{Recorded: always, StoppedUnixMs: []int64{9_000, 20_000}}, true},
		"an end that may be within it":    {&v1.ChannelOrders{Recorded: always, StoppedUnixMs: []int64{29_500}}, true},
		"an end just after it":            {&v1.ChannelOrders{Recorded: always, StoppedUnixMs: []int64{30_001}}, false},
		"its signer was replaced":         {&v1.ChannelOrders{Recorded: always, OwnerReplacedUnixMs: []int64{20_000}}, true},
		"recording was turned off after":  {&v1.ChannelOrders{Recorded: []*v1.Period{{FromUnixMs: 1, UntilUnixMs: 31_000}}}, false},
		"it was off, and is on again":     {&v1.ChannelOrders{Recorded: []*v1.Period{{FromUnixMs: 1, UntilUnixMs: 20_000}, {FromUnixMs: 40_000}}}, true},
		"it may still have been off":      {&v1.ChannelOrders{Recorded: []*v1.Period{{FromUnixMs: 29_500}}}, true},
		"it was on again in time":         {&v1.ChannelOrders{Recorded: []*v1.Period{{FromUnixMs: 1, UntilUnixMs: 20_000}, {FromUnixMs: 25_000}}}, false},
		"a later broadcast was on air":    {&v1.ChannelOrders{Recorded: always, Broadcasts: onAir(3, 20_000, 0)}, true},
		"that began after its first byte": {&v1.ChannelOrders{Recorded: always, Broadcasts: onAir(3, 28_000, 0)}, false},
		"that was over":                   {&v1.ChannelOrders{Recorded: always, Broadcasts: onAir(3, 15_000, 20_000)}, false},
		"its own was on air":              {&v1.ChannelOrders{Recorded: always, Broadcasts: onAir(2, 10_000, 0)}, false},
	} {
		h := Header{Dates: Dates{10_000, 29_000, 30_000}, Statement: proof.KeptSource{Source: proof.Source{Broadcast: 2, DurationMs: 2000}}}
		require.Equal(t, c.forbidden, h.isForbidden(c.orders), name)
	}
}

func TestOnlyAnUploaderOutlastsASuspension(t *testing.T) {
	orders := &v1.ChannelOrders{SuspendedUnixMs: []int64{20_000}, Recorded: []*v1.Period{{FromUnixMs: 1, UntilUnixMs: 20_000}, {FromUnixMs: 25_000}}}
	during, after := Dates{10_000, 22_000, 22_000}, Dates{10_000, 30_000, 30_000}
	require.True(t, (&Header{Dates: after}).isForbidden(orders))
	require.True(t, (&Header{Dates: during, Upload: 1}).isForbidden(orders))
	require.False(t, (&Header{Dates: after, Upload: 1}).isForbidden(orders))
}

// Its signer's clock is ten minutes ahead, and the next broadcast has taken its position.
func TestASourceIsKeptThoughItsClockIsAheadAndALaterBroadcastHasItsPosition(t *testing.T) {
	w, source := newWorld(t), segment{1, 3, 3 + 600}
	k, h := w.openKeeper(t.TempDir(), 1<<20), source.header(news, proof.Hash{}, source.data())
	h.Dates = w.record("|11*.2222")
	w.orders.Broadcasts = []*v1.ChannelOrders_Broadcast{{Number: 2, OnAir: &v1.Period{FromUnixMs: int64(h.Dates.Latest) + 60_000}}}
	w.giveDated(h, k)
	w.settle(k)
	require.Equal(t, map[segment]uint32{source: 1}, w.stored(), "it is taken for a replaced sender's")
}
