package audit

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// onDemand gives the channel two rungs above the one that is listed, and nobody asks for them.
func (w *world) onDemand() {
	w.run.OnDemand, w.run.Warmup = true, 60*sec
	w.run.Ladder = []proof.Profile{{Name: "1440p", Height: 1440, Kbps: 9000}, {Name: "1080p", Height: 1080, Kbps: 6000}, w.run.Ladder[0]}
	w.task.Rendition, w.first.Rendition = 2, 2
}

// makeMiddle has the middle rung made too.
func (w *world) makeMiddle(t *testing.T) proof.Hash {
	t.Helper()
	outputs, err := w.segment.Outputs(w.run.Ladder)
	require.NoError(t, err)
	task, _ := w.work(honest, 10*ms, outputs[1])
	task.Rendition = 1
	return outputs[1]
}

func (w *world) readRung(rung uint8, sent record.Time, entries ...record.Entry) {
	w.read(0, sent, sent+ms, entries...).Rendition = rung
}

func TestOnDemandARungIsBoughtOnlyIfAskedForAndListsTheNearestThatWasMade(t *testing.T) {
	middleIsWatched := func(w *world) proof.Hash {
		middle := w.makeMiddle(t)
		w.readRung(1, -5*sec)
		w.readRung(1, sec, record.Entry{Hash: middle})
		return middle
	}
	for name, c := range map[string]struct {
		change func(*world)
		broken []rule
	}{
		"the lowest stands in":    {change: func(w *world) { w.readRung(0, sec, *w.entry) }},
		"the middle stands in":    {change: func(w *world) { w.readRung(0, sec, record.Entry{Hash: middleIsWatched(w)}) }},
		"the middle is passed":    {func(w *world) { middleIsWatched(w); w.readRung(0, sec, *w.entry) }, []rule{nearestStandsIn}},
		"a gap above one":         {func(w *world) { w.readRung(0, sec, record.Entry{Gap: true}) }, []rule{nearestStandsIn}},
		"bytes that nobody made":  {func(w *world) { w.readRung(0, sec, record.Entry{Hash: proof.Hash{1}}) }, []rule{signedOutput}},
		"a stand-in with it off":  {func(w *world) { w.run.OnDemand = false; w.readRung(0, sec, *w.entry) }, []rule{signedOutput}},
		"nobody asked":            {func(w *world) { w.makeMiddle(t) }, []rule{boughtOnDemand}},
		"asked for too long ago":  {func(w *world) { w.makeMiddle(t); w.readRung(1, -21*sec) }, []rule{boughtOnDemand}},
		"another rung was wanted": {func(w *world) { w.makeMiddle(t); w.readRung(0, -5*sec) }, []rule{boughtOnDemand}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.onDemand()
			c.change(w)
			result := w.audit(t)
			var broken []rule
			for r, tally := range result.Rules {
				if tally.Broken > 0 {
					broken = append(broken, rule(r))
				}
			}
			assert.Equal(t, c.broken, broken, "%v", result.Violations)
		})
	}
}
