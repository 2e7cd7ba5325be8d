package hls

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/playtoken"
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
		o.show(playview.View{Entries: o.entries(0, 4)})
		close(o.over)
		require.Equal(t, 403, (<-media).Code)
		require.Equal(t, 403, (<-segment).Code)
	})
}

func TestABlockedRequestIsJudgedAgainIfAccessHasChangedOrItsTokenHasExpired(t *testing.T) {
	for _, expires := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			o := newOrigin()
			o.show(playview.View{Entries: o.entries(0, 3)})
			var ended atomic.Bool
			o.handler.Stamp = func(string) viewers.Stamp { return viewers.Stamp{Fresh: ended.Load() && !expires} }
			o.handler.Authorise = func(context.Context, viewers.Subject, string) (string, error) {
				if ended.Load() {
					return "", viewers.ErrNoToken
				}
				return "", nil
			}
			life := map[bool]time.Duration{false: time.Hour, true: time.Second}[expires]
			token, err := playtoken.Sign("site", "secret", playtoken.Grant{PlaybackID: "news.1"}, time.Now().Add(life))
			require.NoError(t, err)
			time.AfterFunc(2*time.Second, func() {
				ended.Store(true)
				o.show(playview.View{Entries: o.entries(0, 4)})
			})
			w := httptest.NewRecorder()
			o.handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/t/"+token+"/hls/news/240p.m3u8?_HLS_msn=3", nil))
			require.Equal(t, 403, w.Code)
		})
	}
}

func TestNothingOfADeletedChannelIsServedUnderItsNamesake(t *testing.T) {
	o := newOrigin()
	entries := o.entries(0, 3)
	o.show(playview.View{Entries: entries})
	require.Equal(t, 200, o.get(segmentPath(2, "240p")).Code)

	o.route.HasSuccessor = func(_ string, access playview.Access) bool { return access.IsOfNamesake(2, true) }
	o.show(playview.View{Entries: entries, Ended: true, Access: playview.Access{Version: 9, CreationID: 2, Recreated: true, FirstOwn: 3}})
	for _, file := range []string{segmentPath(2, "240p"), "2.proof", "240p.m3u8", "index.m3u8"} {
		require.Equal(t, 404, o.get(file).Code, file)
	}
}
