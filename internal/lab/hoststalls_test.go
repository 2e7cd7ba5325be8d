package lab

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestOnlyTimeThatTheHostTookIsAStall(t *testing.T) {
	const ms = time.Millisecond
	last := hostSample{at: 1000 * ms, stolen: map[uint64]time.Duration{4: 50 * ms, 5: 70 * ms}, runnable: 300 * ms}
	for name, c := range map[string]struct{ at, stolen, runnable, stall time.Duration }{
		"a sample on time":             {1100 * ms, 70 * ms, 301 * ms, 0},
		"the process was stopped":      {2000 * ms, 70 * ms, 300 * ms, 900 * ms},
		"another core was stolen":      {1100 * ms, 770 * ms, 301 * ms, 700 * ms},
		"the run's own load was ahead": {2000 * ms, 70 * ms, 1200 * ms, 0},
	} {
		now := hostSample{at: c.at, stolen: map[uint64]time.Duration{4: 50 * ms, 5: c.stolen}, runnable: c.runnable}
		assert.Equal(t, c.stall, now.stallSince(last), name)
		assert.Equal(t, &record.StolenTime{Stolen: c.stolen - 70*ms, Of: 2 * (c.at - last.at)}, now.stolenSince(last), name)
	}
}
