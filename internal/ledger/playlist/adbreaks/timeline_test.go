package adbreaks_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist/adbreaks"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/proof"
)

// A message is sent at one time for another, in ms. It is immediate if they are the same.
type message struct {
	sent, at int
	samples.Splice
}

func start(event uint32, ms int) samples.Splice { return samples.Splice{Event: event, Ms: ms} }

func end(event uint32) samples.Splice { return samples.Splice{Event: event, Ends: true} }

func typed(kind byte, s samples.Splice) samples.Splice { s.Type = kind; return s }

// play shows a segment of 2 s for each letter: g is a gap, p follows a post of event 9 and 6 s, n begins a new broadcast, b a standby's,
// and a is dated 10 s late after a discontinuity, as is the gap A. The last few messages are heard only at b.
// It returns the event that is open in each, or a dash.
func play(t *testing.T, letters string, messages []message, late int) (story string) {
	line, open, broadcast, lateMs := adbreaks.New(0), "-", uint64(1), uint64(0)
	for i, letter := range letters {
		s := adbreaks.Segment{Position: proof.Position(i), DurationMs: 2000}
		switch letter {
		case 'p':
			line.Post(cues.BreakStart(9, 6000), s.Position)
		case 'n', 'b':
			broadcast++
			line.Begin(broadcast, s.Position, letter == 'b')
		case 'a', 'A':
			s.Discontinuity, lateMs = true, lateMs+10_000
		}
		var marks []proof.BreakMark
		for n, m := range messages {
			if m.sent != m.at {
				m.At = new(mpegts.Time(m.at * mpegts.TicksPerMs))
			}
			read, err := cues.ReadMarks(m.Section())
			if require.NoError(t, err); m.sent/2000 == i && n < len(messages)-late || letter == 'b' && n >= len(messages)-late {
				marks = append(marks, proof.BreakMark{ID: uint64(n + 1), Cue: read[0].Cue, AtMs: int64(m.at - 2000*i), SentMs: int64(m.sent - 2000*i)})
			}
		}
		line.Hear(marks, adbreaks.Source{Broadcast: broadcast, Position: s.Position, StandbyFrom: proof.Position(max(strings.IndexByte(letters[:i+1], 'b'), 0))}, nil)
		if letter != 'g' && letter != 'A' {
			s.SignedMs = 1e12 + uint64(2000*i) + lateMs
			s.Sealed = line.Due([]adbreaks.Segment{s}, 0)
		}
		s.Decided = true
		shown, ended := line.Show(s, s.SignedMs)
		require.Equal(t, s.Sealed, shown)
		if ended != nil {
			open, story = "-", story+")"
		}
		if started := cues.Find(shown, proof.BreakStart); started != nil {
			open = fmt.Sprint(cues.SpliceOf(*started).Event)
		}
		story, line = story+open, adbreaks.TimelineOf(line.Proto())
	}
	return story
}

func TestWhereBreaksStartAndEnd(t *testing.T) {
	const whole, placement, ad = 0x22, 0x34, 0x30
	for name, c := range map[string]struct {
		letters, want string
		messages      []message
	}{
		"by its length":           {"......", "-111)--", []message{{0, 2900, start(1, 6000)}}},
		"shorter than a segment":  {"....", "-1)--", []message{{0, 2100, start(1, 300)}}},
		"an end of a new event":   {"......", "-11)---", []message{{0, 2000, start(1, 0)}, {4000, 6000, end(2)}}},
		"two ends of one event":   {".........", "-1)---22)--", []message{{0, 2000, start(1, 0)}, {3000, 4000, end(0)}, {9000, 10_000, start(2, 0)}, {13_000, 14_000, end(0)}}},
		"two such ends, close by": {"......", "-1)2)---", []message{{0, 2000, start(1, 0)}, {3000, 4000, end(0)}, {3000, 4000, start(2, 0)}, {5000, 6500, end(0)}}},
		"a stray end":             {"....", "----", []message{{0, 2000, end(1)}}},
		"back to back":            {".......", "-11)222)-", []message{{0, 2000, start(1, 4000)}, {2500, 6000, start(2, 6000)}, {5000, 6040, end(1)}}},
		"back to back, one event": {".......", "-11)11)--", []message{{0, 2000, start(1, 0)}, {2500, 6000, start(1, 4000)}, {5000, 6000, end(1)}}},
		"the next comes early":    {".......", "-11)222)-", []message{{0, 2000, start(1, 6000)}, {2500, 6000, start(2, 6000)}}},
		"moved":                   {"......", "---11)-", []message{{0, 2000, start(1, 4000)}, {1000, 6000, start(1, 4000)}}},
		"cancelled":               {"....", "----", []message{{0, 4000, start(1, 4000)}, {2500, 2500, samples.Splice{Event: 1, Cancels: true}}}},
		"made shorter on air":     {"......", "-11)---", []message{{0, 2000, start(1, 8000)}, {4500, 2000, start(1, 4000)}}},
		"repeated past its end":   {"......", "-11)---", []message{{2000, 2000, start(1, 4000)}, {5000, 5000, start(1, 4000)}, {8000, 8000, start(1, 4000)}}},
		"the same again, later":   {".......", "11)--11)-", []message{{0, 0, start(1, 4000)}, {8000, 8000, start(1, 4000)}}},
		"twice, across a cut":     {".....", "-111)-", []message{{2990, 2990, start(1, 4500)}, {3010, 3010, typed(placement, start(2, 4500))}}},
		"ads within": {".......", "-1111)--", []message{
			{0, 2000, typed(ad, start(2, 4000))}, {10, 2000, typed(whole, start(1, 0))}, {4000, 6000, typed(ad, end(2))},
			{4000, 6000, typed(ad, start(3, 0))}, {7000, 8000, typed(ad, end(7))}, {8000, 10_000, typed(whole, end(1))},
		}},
		"its start in a gap":      {".gg...", "---11)-", []message{{0, 2000, start(1, 8000)}}},
		"its end in a gap":        {"...g..", "-111)--", []message{{0, 2000, start(1, 0)}, {6000, 6000, end(1)}}},
		"all in a gap":            {".gg..", "-----", []message{{0, 2000, start(1, 4000)}}},
		"an absence, then a gap":  {"...Ag..", "-1111)--", []message{{0, 2000, start(1, 16_000)}}},
		"posted, and an end":      {".p....", "-999)--", []message{{0, 4000, end(1)}}},
		"posted, beside a start":  {".p.....", "-1)999)--", []message{{0, 2000, start(1, 4000)}, {4000, 6000, end(1)}}},
		"a new encoder":           {"...n...", "-11)----", []message{{0, 2000, start(1, 0)}, {4000, 10_000, start(2, 4000)}}},
		"a new encoder, in time":  {"...n...", "-1111)--", []message{{0, 2000, start(1, 8000)}}},
		"a standby":               {"...b...", "-1111)--", []message{{0, 2000, start(1, 0)}, {6000, 2300, start(1, 0)}, {8000, 10_000, end(1)}}},
		"a standby's old breaks":  {".....b..", "--111)---", []message{{0, 4000, start(1, 6000)}, {10_000, 0, start(2, 0)}, {10_000, 4300, start(1, 6000)}}},
		"the time that was away":  {"...a..", "-111)--", []message{{0, 2000, start(1, 16_000)}}},
		"a start after that time": {"..a...", "--11)--", []message{{4000, 4000, start(1, 4000)}}},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, c.want, play(t, c.letters, c.messages, 0)) })
	}
}

// A standby repeats all that it has had, and its video overlaps the primary's. Its clock is its own, so its sections differ.
func TestAStandbysCopiesOfMarksChangeNothing(t *testing.T) {
	for name, messages := range map[string][]message{
		"announced long before": {{0, 4000, start(1, 6000)}, {5000, 10_000, start(2, 8000)}},
		"one event":             {{0, 4000, start(1, 0)}, {5000, 10_000, end(1)}, {6000, 10_000, start(1, 8000)}},
		"an end of a new event": {{0, 4000, start(1, 0)}, {5000, 10_000, end(3)}, {6000, 10_000, start(2, 8000)}},
	} {
		want := play(t, "...........", messages, 0)
		for i, overlapMs := range []int{300, 1300, 2900, 300, 1300, 2900} {
			both := slices.Clone(messages)
			for _, m := range messages {
				m.Event += uint32(i / 3 * 100) // It may number its events itself.
				both = append(both, message{m.sent + overlapMs, m.at + overlapMs, m.Splice})
			}
			assert.Equal(t, want, play(t, "......b....", both, len(messages)), "%s, %d ms later", name, overlapMs)
		}
	}
}

// Its source repeats marks that version 8 has dealt with.
func TestABreakOfVersion8EndsWhenItShould(t *testing.T) {
	mark := func(atMs int64, s samples.Splice) proof.BreakMark {
		s.At = new(mpegts.Time(1e6 + atMs))
		read, err := cues.ReadMarks(s.Section())
		require.NoError(t, err)
		return proof.BreakMark{ID: uint64(atMs)*8 + uint64(read[0].Kind), Cue: read[0].Cue, AtMs: atMs, SentMs: atMs - 100}
	}
	for name, c := range map[string]struct {
		posted, ends bool
		absenceMs    uint64
		marks        []proof.BreakMark
	}{
		"any end":         {ends: true, marks: []proof.BreakMark{mark(0, typed(0x30, end(2)))}},
		"a call's":        {posted: true, marks: []proof.BreakMark{mark(0, end(2))}},
		"the last's end":  {marks: []proof.BreakMark{mark(-14_000, start(1, 0)), mark(-8000, end(1)), mark(-8000, start(1, 20_000))}},
		"an ad within it": {marks: []proof.BreakMark{mark(-8000, typed(0x34, start(1, 20_000))), mark(0, typed(0x30, start(2, 4000)))}},
		"an absence":      {ends: true, absenceMs: 15_000},
	} {
		line := adbreaks.FromVersion8(5, 1e12, cues.Break{Position: 1}, cues.PlannedEnd(cues.BreakStart(1, 20_000)), 8000, c.posted)
		line.Hear(c.marks, adbreaks.Source{Position: 5}, nil)
		due := line.Due([]adbreaks.Segment{{Position: 5, DurationMs: 2000, Discontinuity: true, SignedMs: 1e12 + c.absenceMs}}, 0)
		assert.Equal(t, c.ends, len(due) > 0, name)
	}
}
