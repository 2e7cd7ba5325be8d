package pushclient_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// A script is what one gateway says, by the time since the segment's first frame.
type script struct {
	// opened has the times of its signs that say so. The first promises the early sign.
	opened []time.Duration
	// lateSign says that one more is read just after the request has been cancelled, as one that was on its way is.
	lateSign bool
	// lists says that it answers, once it has the trailer.
	lists bool
}

// scripted is a transport whose gateways follow scripts, by their hosts.
type scripted struct {
	began   time.Time
	scripts map[string]script

	mu sync.Mutex
	// cancelled has when each gateway's request was, if that was before the segment's end.
	cancelled map[string]time.Duration
}

const earlySignAt, segmentEndsAt = (frames-1)*frameTime - push.EarlySign, (frames - 1) * frameTime

func (s *scripted) RoundTrip(r *http.Request) (*http.Response, error) {
	reply := &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody, Header: http.Header{}}
	reply.Header.Set(push.HeaderClock, push.Reading{Run: "run", Since: time.Hour}.String())
	if r.URL.Path != push.PathSegment {
		return reply, nil
	}
	ctx, script := r.Context(), s.scripts[r.URL.Host]
	sayOpened := func(next time.Duration) {
		_ = httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, textproto.MIMEHeader{
			push.HeaderProgress: {push.Opened}, push.HeaderNextSign: {strconv.FormatInt(max(next.Milliseconds(), 0), 10)},
		})
	}
	for _, at := range script.opened {
		if s.waitUntil(ctx, at) {
			sayOpened(earlySignAt - at)
		}
	}
	if s.waitUntil(ctx, segmentEndsAt+lastChunkWork) && script.lists {
		reply.Header.Set(push.HeaderOutcome, string(push.Listed))
		return reply, nil
	}
	<-ctx.Done()
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := time.Since(s.began); at < segmentEndsAt {
		s.cancelled[r.URL.Host] = at
	}
	if script.lateSign {
		time.AfterFunc(time.Millisecond, func() { sayOpened(0) })
	}
	return nil, io.ErrUnexpectedEOF
}

func (s *scripted) waitUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(at - time.Since(s.began)):
		return true
	case <-ctx.Done():
		return false
	}
}

// play sends one segment, first to the gateway "first", and returns the requests that were cancelled before its end.
func play(t *testing.T, first, second script) (cancelled map[string]time.Duration, current string) {
	gateways := &scripted{began: time.Now(), scripts: map[string]script{"first": first, "second": second}, cancelled: map[string]time.Duration{}}
	s := pushclient.NewForwarder(&http.Client{Transport: gateways}, "show", []pushclient.Target{{Base: "http://first"}, {Base: "http://second"}}, nil, nil)
	stream, _, end := film(100)
	outcome, err := s.Stream(t.Context(), header, stream, nil)
	require.NoError(t, err)
	assert.Equal(t, push.Listed, outcome)
	assert.Equal(t, lastChunkWork, time.Since(end), "the wait for the answer")
	time.Sleep(time.Second)
	gateways.mu.Lock()
	defer gateways.mu.Unlock()
	return gateways.cancelled, s.Current()
}

// The first gateway freezes before its early sign, and is left. It wakes just as the playlist group gives its position to the second.
func TestTheGatewayThatTookOverIsKeptThoughTheFirstWakes(t *testing.T) {
	const left = earlySignAt + push.SignMargin
	for _, takesOverIn := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(fmt.Sprint(takesOverIn), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				woke := left + 10*time.Millisecond
				cancelled, current := play(t, script{opened: []time.Duration{0, woke}}, script{opened: []time.Duration{woke + takesOverIn}, lists: true})
				assert.Equal(t, map[string]time.Duration{"first": woke + takesOverIn}, cancelled)
				assert.Equal(t, "http://second", current)
			})
		})
	}
}

// The first gateway freezes before its first sign, so even that may be out of date.
func TestAFirstSignThatComesAfterASilenceDoesNotCancelTheNextGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const woke = push.Quiet + 10*time.Millisecond
		cancelled, _ := play(t, script{opened: []time.Duration{woke}}, script{opened: []time.Duration{woke + frameTime, earlySignAt}, lists: true})
		assert.Equal(t, map[string]time.Duration{"first": woke + frameTime}, cancelled)
	})
}

func TestAGatewayThatOnlyWaitsForThePositionIsDroppedSoonAfterItsHolderSpeaks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const woke = push.Quiet + 10*time.Millisecond
		cancelled, current := play(t, script{opened: []time.Duration{woke, earlySignAt}, lists: true}, script{})
		assert.Equal(t, map[string]time.Duration{"second": woke + 600*time.Millisecond}, cancelled)
		assert.Equal(t, "http://first", current)
	})
}

func TestASignFromACancelledRequestDoesNotCancelTheOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tookOver = earlySignAt + push.SignMargin + 10*time.Millisecond
		cancelled, _ := play(t, script{opened: []time.Duration{0}, lateSign: true}, script{opened: []time.Duration{tookOver}, lists: true})
		assert.Equal(t, map[string]time.Duration{"first": tookOver}, cancelled)
	})
}

func TestAnOverdueSegmentHasOneLastTry(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		g := f.gateways[0]
		g.set(behaviour{refusal: ingest.ErrUnavailable})
		_, _, err := f.send(f.sender("show.secret"), 100)
		require.ErrorIs(f.t, err, ingest.ErrUnavailable)
		overdue := slices.DeleteFunc(g.ages, func(age time.Duration) bool { return age < deadlines.Gap })
		assert.Len(f.t, overdue, 1)
	})
}
