package vod

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
)

func TestAHeldRequestIsRefusedIfItsViewerMayNoLongerWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startOutage(t, 10)
		var revoked atomic.Bool
		o.router.Authorise = func(context.Context, viewers.Subject, string) (string, error) {
			if revoked.Load() {
				return "", viewers.ErrNoToken
			}
			return "", nil
		}
		playlist, segment := o.ask("720p.m3u8"), o.ask("720p/1.ts")
		time.Sleep(time.Minute)
		revoked.Store(true)
		o.over.Store(true)
		time.Sleep(time.Second)
		require.EqualValues(t, 403, playlist.Load())
		require.EqualValues(t, 403, segment.Load())
	})
}
