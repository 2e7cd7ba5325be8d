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
	"github.com/tombola-live/tombola/proof"
)

func TestACachesCheckOfAComingPartIsJudgedOnceThatExists(t *testing.T) {
	for revokes, want := range map[bool]int{false: 200, true: 403} {
		synctest.Test(t, func(t *testing.T) {
			o, began := newOrigin(), time.Now()
			parts := o.parts(0, 6)
			o.show(playview.View{Parts: parts[:1]})
			var revoked atomic.Bool
			o.handler.Stamp = func(string) viewers.Stamp { return viewers.Stamp{Fresh: revoked.Load()} }
			o.handler.Authorise = func(context.Context, viewers.Subject, string) (string, error) {
				if revoked.Load() {
					return "", viewers.ErrNoToken
				}
				return "news.1", nil
			}
			time.AfterFunc(time.Second, func() {
				revoked.Store(revokes)
				o.show(playview.View{Parts: parts[:2]})
			})
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/t/token/hls/news/authorise", nil)
			r.Header.Set("Tombola-Await", "720p/0.1.ts")
			o.handler.ServeHTTP(w, r)
			require.Equal(t, want, w.Code)
			require.Equal(t, time.Second, time.Since(began))
			require.Equal(t, revokes, w.Body.Len() > 0)
		})
	}
}

func TestAChannelThatMayBeInAnotherCellIsNotCalledMissing(t *testing.T) {
	for mayBe, want := range map[bool]int{false: 404, true: 503} {
		o := newOrigin()
		o.err = playview.ErrUnknownChannel
		o.handler.MayBeElsewhere = func(context.Context, string) bool { return mayBe }
		require.Equal(t, want, o.get("index.m3u8").Code)
	}
}

func TestAChannelThatMayBeInAnotherCellIsNotSaidToHaveEnded(t *testing.T) {
	for mayBe, want := range map[bool]int{false: 200, true: 503} {
		o := newOrigin()
		o.view = &playview.View{Ended: true, Ladder: proof.DefaultLadder()}
		o.handler.MayBeElsewhere = func(context.Context, string) bool { return mayBe }
		require.Equal(t, want, o.get("240p.m3u8").Code)
	}
}
