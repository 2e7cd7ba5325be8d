package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/rank"
)

func TestAGatewayThatLosesAThirdOfItsCPUKeepsMostOfWhatFitsOnTime(t *testing.T) {
	for _, channels := range []int{45, 110, 420} {
		t.Run(fmt.Sprint(channels), func(t *testing.T) {
			w := newWorld(admission.CPU, 1.1*float64(channels))
			w.lags = true
			w.settled(channels, 0)
			w.resize(w.capacity * 2 / 3)
			w.run(5 * time.Second)
			lacked := total(w.channels).lacking
			w.run(20 * time.Second)
			assert.Greater(t, float64(channels-(total(w.channels).lacking-lacked)/10), 0.85*w.capacity)
			assert.Less(t, w.worstDelay, 2*time.Second)
		})
	}
}

func TestAGatewayWhoseCallersGiveUpAndCallAgainGetsOutOfItsBacklog(t *testing.T) {
	w := newWorld(admission.CPU, 460)
	w.lags, w.retries = true, true
	w.settled(420, 0)
	w.resize(305)
	w.run(25 * time.Second)
	assert.Less(t, w.worstDelay, 2*time.Second)
	assert.Greater(t, float64(levels(w.channels)[admission.Whole]), 0.75*w.capacity)

	w.resize(460)
	w.run(10 * time.Second)
	assert.Equal(t, admission.Whole, worst(w.channels))
}

func TestALongBacklogIsSoonDrained(t *testing.T) {
	w := newWorld(admission.CPU, 460)
	w.lags, w.retries = true, true
	w.settled(420, 0)
	w.resize(250)
	w.run(12 * time.Second)
	assert.Less(t, w.backlog/w.capacity, 1.0)
}

func TestAStarvedGatewayThatIsLateForAReadingIsNotTakenForPaused(t *testing.T) {
	w := newWorld(admission.CPU, 460)
	w.settled(420, 0)
	w.resize(280)
	w.run(time.Second / 2)
	w.now = w.now.Add(1500 * time.Millisecond)
	w.run(3 * time.Second)
	assert.Positive(t, total(w.channels).refused)
}

func TestChannelsLeaveByWhenTheyCameOnAirAndNotByWhenTheyCameHere(t *testing.T) {
	w := newWorld(admission.CPU, 330)
	newer := w.settled(200, 0)
	moved := w.add(100, time.Second, 0)
	for i, c := range moved {
		c.SinceMs, c.listed = uint64(1+i), 16
	}
	w.run(3 * time.Second)
	w.resize(220)
	w.run(30 * time.Second)
	assert.Zero(t, total(moved).refused)
	assert.Positive(t, total(newer).refused)
}

func TestAnOlderChannelThatHasLostItsGatewayTakesThePlaceOfTheNewest(t *testing.T) {
	w := newWorld(admission.CPU, 200)
	w.settled(300, 0)
	moved := w.add(20, time.Second, 0)
	for i, c := range moved {
		c.SinceMs, c.listed = uint64(1+i), 16
	}
	w.run(30 * time.Second)
	assert.LessOrEqual(t, total(moved).refused, len(moved), "each may only have been sent here again while its own gateway was slow")
	assert.Equal(t, admission.Whole, worst(moved))
	assert.Less(t, w.backlog, w.capacity)
}

func TestChannelsReturnInTheirOrder(t *testing.T) {
	w := newWorld(admission.CPU, 500)
	w.settled(400, 0)
	w.resize(150)
	w.run(20 * time.Second)
	w.resize(300)
	w.run(20 * time.Second)
	assert.Equal(t, admission.Whole, worst(w.channels[:240]))
	assert.Equal(t, 60, levels(w.channels[340:])[admission.Refused])
}

// The playlist group dates a channel anew when it returns after a long refusal, and those that still wait have their old dates.
func TestChannelsThatWaitDoNotTakeTurnsWithThoseThatHaveReturned(t *testing.T) {
	w := newWorld(admission.CPU, 500)
	w.settled(400, 0)
	w.resize(150)
	w.run(30 * time.Second)
	w.resize(300)
	w.run(10 * time.Second)
	refused := total(w.channels[:240]).refused
	w.run(time.Minute)
	assert.Equal(t, refused, total(w.channels[:240]).refused)
}

func TestACutIsTakenBackIfTheQueueGoesByItself(t *testing.T) {
	w := newWorld(admission.CPU, 500)
	w.settled(400, 0)
	w.hiccup = time.Second
	w.run(1250 * time.Millisecond)
	cut := w.Status().Channels[admission.Refused]
	require.Positive(t, cut)
	w.hiccup = 0
	w.run(10 * time.Second)
	assert.Less(t, total(w.channels).refused, cut/2, "only those that asked meanwhile")
}

// On busy machines a copy waits for the CPU at both ends, and shows a small part of the link's speed.
func TestChannelsComeInAsFastAsTheyArriveThoughCopiesAreSlow(t *testing.T) {
	w := newWorld(admission.Link, 200)
	w.stated, w.hiccup = 10, 120*time.Millisecond
	w.add(40, 33*time.Second, 0)
	w.run(40 * time.Second)
	assert.Zero(t, total(w.channels).lacking)
}

func TestALinkThatQueuesInBurstsIsGivenNoMore(t *testing.T) {
	w := newWorld(admission.Link, 200)
	w.stated = 3
	w.add(3, 0, 0)
	for i := range 15 {
		if i == 5 {
			w.add(3, 0, 0)
		}
		w.hiccup = 400 * time.Millisecond
		w.run(segmentTime / 4)
		w.hiccup = 0
		w.run(segmentTime * 3 / 4)
	}
	assert.Equal(t, 3, levels(w.channels)[admission.Whole])
}

func TestChannelsPastTheLedgersCutOffAreRefusedUntilItLifts(t *testing.T) {
	w := newWorld(admission.CPU, 100)
	older, newer, high := w.settled(10, 0), w.settled(10, 0), w.settled(1, 1)
	w.Obey(rank.From(rank.Rank{SinceMs: newer[0].SinceMs}))
	w.run(playview.OffAir / 2)
	assert.Zero(t, total(older).refused+total(high).refused)
	assert.Equal(t, 10, levels(newer)[admission.Refused])
	assert.Equal(t, &admission.Refusal{Short: admission.Ledger}, w.Enter(w.now, admission.Channel{Name: "new"}, false))
	status := w.Status()
	assert.True(t, status.Short[admission.Ledger])
	assert.Zero(t, status.Headroom)

	w.Obey(rank.CutOff{})
	w.run(segmentTime)
	assert.Equal(t, admission.Whole, worst(w.channels))
}
