package hls

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestAReloadAfterARestoreWaitsForTheFirstSegment(t *testing.T) {
	for _, file := range []string{"240p.m3u8", "240p.m3u8?_HLS_msn=7"} {
		synctest.Test(t, func(t *testing.T) {
			o := newOrigin()
			o.route.MaxHeld = 1
			o.show(playview.View{First: 900, Discontinuities: 900})
			time.AfterFunc(leapPatience+5*time.Second, func() { o.show(playview.View{First: 900, Discontinuities: 900, Entries: o.entries(900, 1)}) })
			require.NotContains(t, o.do(http.MethodGet, file).Body.String(), "#EXTINF")
			require.Contains(t, o.do(http.MethodGet, file).Body.String(), "240p/900-")
		})
	}
}
