package hls

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// An outage stands for a playlist group that no gateway reaches, after the origin has served a playlist of three segments.
type outage struct {
	*origin
	over   chan struct{}
	cutOff bool
}

func newOutage(t *testing.T, maxHeld int) *outage {
	o := &outage{origin: newOrigin(), over: make(chan struct{})}
	h := o.route
	h.MaxHeld, h.AwaitGroup = maxHeld, func(ctx context.Context, _ string) bool {
		select {
		case <-o.over:
			return !o.cutOff
		case <-ctx.Done():
			return false
		}
	}
	o.show(playview.View{Entries: o.entries(0, 3)})
	require.Equal(t, http.StatusOK, o.do(http.MethodGet, "240p.m3u8").Code)
	o.err = errors.New("no leader")
	return o
}

func (o *outage) ask(file string) chan *httptest.ResponseRecorder {
	answer := make(chan *httptest.ResponseRecorder, 1)
	go func() { answer <- o.do(http.MethodGet, file) }()
	synctest.Wait()
	return answer
}

func TestReadsWaitOutAnOutageAndGetWhatWasListedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, 3)
		media, index, segment := o.ask("240p.m3u8"), o.ask("index.m3u8"), o.ask(segmentPath(3, "240p"))
		require.Equal(t, http.StatusServiceUnavailable, (<-o.ask("360p.m3u8")).Code, "one more than may be held")
		require.Equal(t, http.StatusOK, (<-o.ask(segmentPath(2, "240p"))).Code, "a listed segment needs no ledger")
		reads := o.reads
		time.Sleep(time.Hour)
		require.Zero(t, len(media)+len(index)+len(segment))
		require.Equal(t, reads, o.reads, "a held read costs nothing")

		o.err = nil
		o.show(playview.View{Entries: o.entries(0, 4)})
		close(o.over)
		require.Contains(t, (<-media).Body.String(), segmentPath(3, "240p"))
		require.Equal(t, http.StatusOK, (<-index).Code)
		require.Equal(t, content(3, "240p"), (<-segment).Body.Bytes())
		require.Zero(t, o.route.held.Load())
	})
}

func TestAHeldReadIsRefusedOnceAnotherGatewayWouldDoBetter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, 1)
		answer := o.ask("240p.m3u8")
		require.Empty(t, answer)
		o.cutOff = true
		close(o.over)
		require.Equal(t, http.StatusServiceUnavailable, (<-answer).Code)
	})
}

func TestABlockingReloadIsNotHeldThroughAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, 1)
		for _, query := range []string{"?_HLS_msn=3", "?_HLS_msn=30"} {
			began := time.Now()
			require.Equal(t, http.StatusServiceUnavailable, (<-o.ask("240p.m3u8" + query)).Code)
			require.Equal(t, briefLimit, time.Since(began), "its reader would ask again at once")
		}
	})
}

func TestABlockingReloadGoesOnAsSoonAsItsOutageIsOverOrAnotherGatewayWouldDoBetter(t *testing.T) {
	for cutOff, want := range map[bool]int{false: http.StatusOK, true: http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			o, began := newOutage(t, 1), time.Now()
			answer := o.ask("240p.m3u8?_HLS_msn=3")
			o.err, o.cutOff = nil, cutOff
			o.show(playview.View{Entries: o.entries(0, 4)})
			close(o.over)
			require.Equal(t, want, (<-answer).Code)
			require.Zero(t, time.Since(began))
		})
	}
}
