package hls

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestAReloadSharesItsTokensReadButNoEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		entries, withoutToken := o.entries(0, 4), o.handler.Authorise
		o.show(playview.View{Entries: entries[:3]})
		o.handler.Authorise = func(ctx context.Context, subject viewers.Subject, _ string) (string, error) {
			time.Sleep(time.Microsecond)
			_, err := o.route.Current(ctx, subject.Channel)
			return "", err
		}
		require.Contains(t, o.get("720p.m3u8").Body.String(), segmentPath(2, "720p"))
		require.Equal(t, 1, o.reads)

		o.show(playview.View{Entries: entries})
		o.handler.Authorise = withoutToken
		require.Contains(t, o.get("720p.m3u8").Body.String(), segmentPath(3, "720p"))
	})
}
