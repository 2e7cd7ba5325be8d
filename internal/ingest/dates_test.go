package ingest

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSegmentsAreDatedNearTheirCapture(t *testing.T) {
	const hour = 3_600_000
	// Each segment lasts 2 s. The numbers say how long after its capture it arrives, and is dated.
	for name, c := range map[string]struct{ arrives, dated []int64 }{
		"jitter":                     {[]int64{0, 90, 0, 300}, []int64{0, 90, 0, 300}},
		"a backlog":                  {[]int64{0, 9000, 7000, 5000, 3000, 1000, 0}, []int64{0, 0, 0, 0, 0, 0, 0}},
		"a backlog that drains late": {[]int64{0, 9000, 8900, 8800, 8700, 8600, 8500}, []int64{0, 0, 0, 0, 0, 0, 0}},
		"a pause with no backlog":    {[]int64{0, 9000, 9000, 9000, 9000, 9000}, []int64{0, 0, 0, 0, 9000, 9000}},
		"a clock ahead for 3 s":      {[]int64{0, hour, hour, 0, 0}, []int64{0, 0, 0, 0, 0}},
		"a clock that is put right":  {[]int64{hour, hour, 0, 0}, []int64{hour, hour, 0, 0}},
	} {
		var clock captureClock
		var dated []int64
		for i, late := range c.arrives {
			captured := int64(1e12 + 2000*i)
			date, setBack := clock.date(captured+late, true)
			clock.end(2000)
			assert.Equal(t, i > 0 && dated[i-1] == hour && late == 0, setBack, name)
			dated = append(dated, int64(date)-captured)
		}
		assert.Equal(t, c.dated, dated, name)
	}
}
