package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/gateway/cores"
)

func TestSegmentsWaitForTheCPUOnlyOnAMachineThatChannelsFill(t *testing.T) {
	const lag, wait, demand = time.Millisecond, 2 * time.Second, 400 * channelCPU
	delay := func(wait time.Duration, use cores.Use) time.Duration { return readCPU(lag, wait, demand, use).Delay }
	assert.Equal(t, wait, delay(wait, cores.Use{Busy: 0.96, Used: 1}), "its neighbours starve")
	assert.Less(t, delay(0, cores.Use{Busy: 1, Used: 1}), tunings[CPU].calm, "it is busy, but keeps up")
	assert.Less(t, delay(wait, cores.Use{Busy: 0.7, Used: 1, Free: 2}), tunings[CPU].calm, "the wait has another cause")

	viewers := readCPU(lag, wait, demand, cores.Use{Busy: 1, Used: 8})
	assert.Less(t, viewers.Delay, tunings[CPU].calm)
	assert.Greater(t, viewers.Estimate, 2*demand, "viewers give way to new broadcasts")
}

func TestAGatewayIsLaggingOnlyIfItsOwnChannelsMakeItSlowToRead(t *testing.T) {
	const demand, slow = 100 * channelCPU, 200 * time.Millisecond
	assert.True(t, readCPU(slow, 0, demand, cores.Use{Busy: 1, Used: 0.2}).Lagging)
	assert.False(t, readCPU(time.Millisecond, 5*time.Second, demand, cores.Use{Busy: 1, Used: 0.2}).Lagging, "its segments wait for something else")
	assert.False(t, readCPU(slow, 0, demand, cores.Use{Busy: 1, Used: 8}).Lagging, "viewers take its CPU")
}

func TestSegmentsWaitNoLongerBecauseChannelsHaveJustBeenRefused(t *testing.T) {
	f, status, now := new(flow), new(Status), time.Now()
	status.Channels[Whole] = 10
	// In each reading 50 segments end, and 40 finish.
	var wait time.Duration
	for i := range int64(len(f.times)) + 1 {
		wait = f.wait(now.Add(time.Duration(i)*ObserveEvery), 50*i, 40*i, status)
	}
	assert.Equal(t, 450*time.Millisecond, wait)
}

func TestTheCPUThatAGatewayStillGetsPaysForItsShareOfTheChannels(t *testing.T) {
	const demand, late = 400 * channelCPU, time.Second
	var cost cpuCost
	assert.Zero(t, cost.paidFor(0.9, demand, late), "it has never kept up")
	for range 100 {
		cost.paidFor(0.9, demand, 0)
	}
	after := func(used, demand float64) (share float64) {
		for range 10 {
			share = cost.paidFor(used, demand, late)
		}
		return share
	}
	assert.InDelta(t, 2.0/3, after(0.6, demand), 0.01)
	assert.InDelta(t, 0.5, after(0.9, 2*demand), 0.01)
	assert.InDelta(t, mostPaidFor, after(0.9, demand), 0)
}
