package hls

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

func TestChromiumWaitsAtAGatewayThatHasOnlyJustReadTheChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		entries := o.entries(0, 3)
		o.show(playlist.View{Entries: entries[:2]})
		time.Sleep(1500 * time.Millisecond)
		o.get("720p.m3u8")
		time.Sleep(500 * time.Millisecond)
		o.show(playlist.View{Entries: entries})
		start := time.Now()
		require.Equal(t, 200, o.get("720p.chromium.m3u8").Code)
		require.NotZero(t, time.Since(start), "a reload brought nothing new")
	})
}
