package cores

import (
	"hash/maphash"
	"math"
	"sync"
	"time"
)

const (
	// A segment waits in the process's queue about ten times, so this much lag more than doubles its wait, and its readers begin to give up.
	tooLate = 75 * time.Millisecond
	// The share that is shed follows the lag: it falls by this much a second with none, and rises up to twice as fast.
	gain = 0.12
	// A backlog that costs only time is better than refusals. So shedding starts only when a shortage has
	// lasted, and costs this share of about the last lossWindow segments. It can start again for armedFor.
	tooMuchLoss, lossWindow, armedFor = 0.2, 100, 10 * time.Second
)

var order = maphash.MakeSeed()

// A Valve turns channels away while a lack of CPU would otherwise cost all of them their segments.
// The same ones stay out, so that the rest are whole and those can settle elsewhere. Its zero value admits all.
type Valve struct {
	mu          sync.Mutex
	shed, loss  float64
	at, armedAt time.Time
}

// Adjust takes what a Governor says. It must be called several times a second.
func (v *Valve) Adjust(now time.Time, lag time.Duration, short bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	span := min(now.Sub(v.at), longestSample).Seconds()
	if v.at = now; v.shed > 0 || short && v.loss > tooMuchLoss {
		v.armedAt = now
	}
	if now.Sub(v.armedAt) < armedFor {
		v.shed = min(max(v.shed+gain*span*min(lag.Seconds()/tooLate.Seconds()-1, 2), 0), 1)
	}
}

// Ended counts a segment whose jobs were started.
func (v *Valve) Ended(whole bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.loss -= v.loss / lossWindow; !whole {
		v.loss += 1.0 / lossWindow
	}
}

// Admits reports whether to take a channel's segment.
func (v *Valve) Admits(channel string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return float64(maphash.String(order, channel)) >= v.shed*math.MaxUint64
}
