package cores

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A pipe is a gateway with 1,000 channels behind a valve, and CPU for some of them.
type pipe struct {
	Valve
	now time.Time
}

func (p *pipe) admitted() (channels map[int]bool) {
	channels = map[int]bool{}
	for i := range 1000 {
		if p.Admits(fmt.Sprint("channel", i)) {
			channels[i] = true
		}
	}
	return channels
}

// run lags as a queue does when the load nears its capacity.
func (p *pipe) run(length time.Duration, capacity int, short, losing bool) {
	for range length / sampleEvery {
		p.now = p.now.Add(sampleEvery)
		load := float64(len(p.admitted())) / float64(capacity)
		for range 30 {
			p.Ended(!losing || load < 1)
		}
		p.Adjust(p.now, time.Duration(float64(5*time.Millisecond)/max(1-load, 0.005)), short)
	}
}

func TestValveShedsWhatDoesNotFitAndOpensAgain(t *testing.T) {
	p := &pipe{now: time.Unix(1e9, 0)}
	p.run(10*time.Second, 600, true, true)
	before := p.admitted()
	require.InDelta(t, 540, len(before), 60)
	p.run(10*time.Second, 600, true, true)
	kept := 0
	for channel := range p.admitted() {
		if before[channel] {
			kept++
		}
	}
	require.Greater(t, kept, len(before)*9/10, "the same channels stay in")
	p.run(6*time.Second, 2000, false, false)
	require.Len(t, p.admitted(), 1000)
}

func TestValveNeedsBothALastingShortageAndLosses(t *testing.T) {
	for _, short := range []bool{true, false} {
		p := &pipe{now: time.Unix(1e9, 0)}
		p.run(20*time.Second, 600, short, !short)
		require.Len(t, p.admitted(), 1000)
	}
}

func TestValveShedsNothingForLossesThatAreNotFromLag(t *testing.T) {
	p := &pipe{now: time.Unix(1e9, 0)}
	for range 200 {
		p.now = p.now.Add(sampleEvery)
		p.Ended(false)
		p.Adjust(p.now, 20*time.Millisecond, true)
	}
	require.Len(t, p.admitted(), 1000)
}
