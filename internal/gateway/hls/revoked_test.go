package hls

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

func TestAHeldRequestIsRefusedIfItsViewerMayNoLongerWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, 10)
		var revoked atomic.Bool
		o.handler.Authorise = func(context.Context, viewers.Subject, string) (string, error) {
			if revoked.Load() {
				return "", viewers.ErrNoToken
			}
			return "", nil
		}
		media, segment := o.ask("240p.m3u8"), o.ask(segmentPath(3, "240p"))
		time.Sleep(time.Minute)
		revoked.Store(true)
		o.err = nil
		o.show(playlist.View{Entries: o.entries(0, 4)})
		close(o.over)
		require.Equal(t, 403, (<-media).Code)
		require.Equal(t, 403, (<-segment).Code)
	})
}
