package keptsources

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhereAnUndatedSourceBelongs(t *testing.T) {
	const confirmed, changed = true, false
	for _, c := range []struct {
		name, history string
		source        segment
		confirmed     bool
		want          verdict
		recording     uint32
	}{
		{"a gap of its broadcast", "1g1", segment{1, 1, 2}, confirmed, keep, 1},
		{"a gap that nothing follows yet", "1g", segment{1, 1, 2}, confirmed, keep, 1},
		{"a gap before its broadcast's first listing", "1.gg2", segment{2, 1, 2}, confirmed, keep, 2},
		{"a recording with nothing but gaps", "gg.", segment{1, 1, 2}, confirmed, keep, 1},
		{"it follows such a one, in an earlier one's broadcast", "11.g", segment{1, 3, 6}, confirmed, wait, 2},
		{"its encoder left, and the next begins with gaps", "11.gg2", segment{1, 2, 3}, confirmed, keep, 1},
		{"the same, before that one has a listing", "11.gg", segment{1, 2, 3}, confirmed, wait, 2},
		{"a gap of an earlier recording", "1g1.22", segment{1, 1, 2}, confirmed, keep, 1},
		{"it was listed after all", "111", segment{1, 1, 2}, confirmed, discard, 0},
		{"its position was used again", "111", segment{1, 1, 1}, confirmed, keep, 1},
		{"the recording has yet to reach it", "11", segment{1, 5, 10}, confirmed, wait, 1},
		{"its encoder left in an outage", "11.", segment{1, 5, 10}, confirmed, keepAtEnd, 1},
		{"the same, and another recording has its position", "11.2222", segment{1, 3, 3}, confirmed, keep, 1},
		{"a long outage began another broadcast", "1122", segment{1, 9, 3}, confirmed, keep, 1},
		{"its signer's clock is ahead of the next broadcast's", "1gg2", segment{1, 2, 600}, confirmed, keep, 1},
		{"the same, in the next recording", "1g.g2", segment{1, 2, 600}, confirmed, keep, 1},
		{"its broadcast goes on in the next recording", "11.g1", segment{1, 2, 4}, confirmed, keep, 2},

		{"a later broadcast was on air", "1122", segment{1, 3, 5}, confirmed, discard, 0},
		{"the same, at a gap of that one", "112g2", segment{1, 3, 6}, confirmed, discard, 0},
		{"the same, in the next recording", "11.22", segment{1, 3, 6}, confirmed, discard, 0},
		{"a broadcast that never was, at another's gap", "1g1", segment{7, 1, 2}, confirmed, discard, 0},
		{"a broadcast that has no recording yet", "11.", segment{2, 2, 4}, confirmed, homeless, 0},
		{"a channel that has none", "", segment{1, 0, 0}, confirmed, homeless, 0},

		{"an order came, but after later listings", "1g1.", segment{1, 1, 2}, changed, keep, 1},
		{"an order came, and the recording may yet show when", "1g", segment{1, 1, 2}, changed, wait, 1},
		{"an order may have come before it", "1g.", segment{1, 1, 2}, changed, discard, 0},
		{"the same, past the end", "11.", segment{1, 2, 4}, changed, discard, 0},
		{"the same, at the next broadcast's first gap", "1g2", segment{1, 1, 2}, changed, discard, 0},

		{"its recording is deleted", "1g1x", segment{1, 1, 2}, confirmed, discard, 0},
		{"the same, after one of its broadcast", "11.g1x", segment{1, 2, 4}, confirmed, discard, 0},
		{"the same, and forgotten", "11.g1f1", segment{1, 2, 4}, confirmed, discard, 0},
		{"it is past the end of a deleted one", "11.11x", segment{1, 5, 10}, confirmed, homeless, 0},
		{"a later one is deleted", "1g1.22x", segment{1, 1, 2}, confirmed, keep, 1},
		{"an earlier one is deleted", "11xg1", segment{1, 2, 4}, confirmed, keep, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t)
			w.record(c.history)
			j, err := newJudge(t.Context(), w.store, news, w.date())
			require.NoError(t, err)
			got, err := j.placeUndated(&c.source.prove(news.Name, c.source.data()).Source, termsCheck{w.date() + 1, c.confirmed})
			require.NoError(t, err)
			require.Equal(t, c.want, got.verdict)
			if c.recording != 0 {
				require.Equal(t, c.recording, got.home.Ref.Number)
			}
		})
	}
}
