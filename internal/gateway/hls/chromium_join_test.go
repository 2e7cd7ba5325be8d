package hls

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestChromiumWaitsAtAGatewayThatHasOnlyJustReadTheChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		entries := o.entries(0, 3)
		o.show(playview.View{Entries: entries[:2]})
		time.Sleep(1500 * time.Millisecond)
		o.get("720p.m3u8")
		time.Sleep(500 * time.Millisecond)
		o.show(playview.View{Entries: entries})
		start := time.Now()
		require.Equal(t, 200, o.get("720p.chromium.m3u8").Code)
		require.NotZero(t, time.Since(start), "a reload brought nothing new")
	})
}

func TestChromiumWaitsForAnEncoderThatDroppedAsItStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		entries := o.entries(0, 3)
		for _, later := range []playview.View{{Entries: entries}, {Entries: entries[:2], Ended: true}} {
			o.restart()
			o.route.MaxHeld = 1
			o.show(playview.View{Entries: entries[:2]})
			start := time.Now()
			time.AfterFunc(30*time.Second-time.Millisecond, func() { o.show(later) })
			require.Equal(t, 503, o.get("720p.chromium.m3u8", "Prefer", "wait=6").Code)
			require.Equal(t, 200, o.get("720p.chromium.m3u8").Code)
			require.Equal(t, 30*time.Second, time.Since(start))
		}
	})
}

func TestChromiumWaitsThoughASegmentWasLatelyLate(t *testing.T) {
	for _, late := range []time.Duration{1100 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			o := newOrigin()
			entries := o.entries(0, 4)
			entries[0].Until = entries[0].Until.Add(late)
			o.show(playview.View{Entries: entries[:3]})
			time.AfterFunc(2*time.Second, func() { o.show(playview.View{Entries: entries}) })
			require.Contains(t, o.get("720p.chromium.m3u8").Body.String(), segmentPath(3, "720p"), "a reload brought nothing new, after one that was %v late", late)
		})
	}
}
