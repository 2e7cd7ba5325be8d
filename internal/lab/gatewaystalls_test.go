package lab

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyASuddenLossOfNearlyAllCPUIsAGatewaysStall(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		// ran is for each sample of the trouble. It is 50 ms before and after.
		ran   []time.Duration
		stuck bool
		want  []time.Duration
	}{
		"its core was taken":  {ran: []time.Duration{0, 3 * ms, 0}, want: []time.Duration{1000 * ms, 1300 * ms}},
		"for one sample":      {ran: []time.Duration{0}},
		"it was short of CPU": {ran: []time.Duration{10 * ms, 10 * ms, 10 * ms}},
		"it wanted no core":   {ran: []time.Duration{0, 0, 0}, stuck: true},
	} {
		var finder stallFinder
		var now cpuSample
		var got []time.Duration
		calm := slices.Repeat([]time.Duration{50 * ms}, 10)
		for _, ran := range slices.Concat(calm, c.ran, calm) {
			now = cpuSample{now.at + hostSampleEvery, now.ran + ran}
			if began, ended, found := finder.add(now, func() bool { return !c.stuck }); found {
				got = append(got, began, ended)
			}
		}
		assert.Equal(t, c.want, got, name)
	}
}
