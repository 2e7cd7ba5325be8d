package cores

import (
	"runtime"
	"time"
)

// A Meter measures the use of a process that has no Governor. One goroutine may use it.
type Meter struct{ last sample }

// Use returns that since the last call. The first returns none.
func (m *Meter) Use() Use {
	s := sample{at: time.Now(), cpu: CPUTime()}
	if s.spare, s.cores = spareTime(); !m.last.at.IsZero() {
		s.measure(&m.last, float64(runtime.GOMAXPROCS(0)))
	}
	m.last = s
	return s.Use
}
