package viewcount

import (
	"context"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func viewer(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)})
}

func countOf(c *Counter, position proof.Position, now time.Time) *pb.SegmentAudience {
	for _, s := range c.Segments(now) {
		if s.Position == uint64(position) {
			return s
		}
	}
	return nil
}

// watch has an audience report one segment through a cache, and returns how many reports reach the gateway.
func watch(c *Counter, random *rand.Rand, position proof.Position, audience int, now time.Time) (reached int) {
	var cached [topLevel + 1]bool
	for n := range audience {
		if level := bits.TrailingZeros32(random.Uint32() | 1<<topLevel); !cached[level] {
			reached++
			cached[level] = !c.count(fetch{channel: "news", position: position, from: viewer(n), level: uint8(level)}, now)
		}
	}
	return reached
}

func TestAnyAudienceIsCountedWithinATenthFromABoundedSample(t *testing.T) {
	for _, audience := range []int{1, 50, 2000, 5000, 30_000, 1_000_000} {
		c, random, now := new(Counter), rand.New(rand.NewPCG(1, uint64(audience))), time.Now()
		for position := proof.Position(0); position < 50; position += countEvery {
			reached := watch(c, random, position, audience, now)
			require.InEpsilon(t, audience, countOf(c, position, now).Downloads, 0.1)
			if audience < 2*fewestTaken {
				require.EqualValues(t, audience, countOf(c, position, now).Downloads)
			} else if position > 0 {
				require.Less(t, reached, 2*fewestTaken+200, "of %d viewers", audience)
			}
		}
		require.Empty(t, c.Segments(now.Add(36*time.Second)))
		require.Empty(t, c.channels)
	}
}

func TestOneClientCannotInflateACountWithoutBound(t *testing.T) {
	for audience, most := range map[int]float64{0: perAddress, 1_000_000: 1024} {
		c, now := new(Counter), time.Now()
		watch(c, rand.New(rand.NewPCG(1, 2)), 0, audience, now)
		honest := countOf(c, 0, now).GetDownloads()
		for n := range 100_000 {
			from := netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 0, 0, byte(n >> 8), byte(n), 15: 1}) // It has a whole /48.
			c.count(fetch{channel: "news", from: from, level: topLevel}, now)
		}
		require.Greater(t, countOf(c, 0, now).Downloads, honest)
		require.InDelta(t, honest, countOf(c, 0, now).Downloads, most)
	}
}

// playlist is a live route whose one channel has reached position 100.
type playlist struct{}

func (playlist) Subject(_ context.Context, name string) (viewers.Subject, error) {
	return viewers.Subject{Channel: name}, nil
}

func (playlist) Serve(r *viewers.Request) error {
	return r.Send(viewers.Answer{Kind: viewers.Segment, Public: true})
}

func (playlist) LastSeen(string) (*playview.View, playview.Time) { return nil, 0 }

func (playlist) TryCurrent(context.Context, string) (*playview.View, error) {
	return &playview.View{First: 100, Broadcast: 7}, nil
}

func TestAGatewayCountsItsOwnViewersAndTakesReports(t *testing.T) {
	reports, began := Reports{playlist{}, new(Counter)}, time.Now()
	router := &viewers.Router{
		Routes:    map[string]viewers.Route{"hls": reports.Counting(playlist{}), "audience": reports},
		Authorise: func(context.Context, viewers.Subject, string) (string, error) { return "", nil },
		Stamp:     func(string) viewers.Stamp { return viewers.Stamp{} },
		Turn:      func(*http.Request, string, int) error { return nil },
	}
	ask := func(method, path string, header http.Header) *httptest.ResponseRecorder {
		request, answer := httptest.NewRequestWithContext(t.Context(), method, path, nil), httptest.NewRecorder()
		request.Header = header
		router.ServeHTTP(answer, request)
		return answer
	}
	for _, path := range []string{
		"/hls/news/720p/95-ab.ts", "/hls/news/240p/95.0.ts", "/audience/news/95.0.cache", // These three count.
		"/hls/news/240p/95.1.ts", "/hls/news/720p/96-ab.ts", "/hls/news/95.proof", "/hls/news/95-low.m3u8", "/audience/news/105.0.cache", "/audience/news/5.0.cache",
		"/audience/news/95.3.player?start_ms=400&stall_ms=999999999", "/audience/news/95.0.player?start_ms=800&stall_ms=x",
	} {
		require.Equal(t, http.StatusOK, ask("GET", path, nil).Code, path)
	}
	ask("HEAD", "/hls/news/720p/95-ab.ts", nil)
	ask("GET", "/hls/news/720p/95-ab.ts", http.Header{cacheHeader: {"1"}})
	ask("GET", "/hls/news/720p/95-ab.ts", http.Header{"Accept": {playerAccepts}})
	for _, file := range []string{"96.0.cache", "95.15.cache", "95.0.other", "95"} {
		require.Equal(t, http.StatusNotFound, ask("GET", "/audience/news/"+file, nil).Code, file)
	}
	counted := reports.Counter.Segments(time.Now())
	require.Len(t, counted, 1)
	require.LessOrEqual(t, int64(counted[0].AgeMs), time.Since(began).Milliseconds())
	require.EqualExportedValues(t, &pb.SegmentAudience{
		AgeMs: counted[0].AgeMs, Channel: "news", Broadcast: 7, Position: 95, Downloads: 3, Players: 2,
		Quality: &pb.PlaybackQuality{Reports: 2, Starts: 2, StartMs: 1200, Stalled: 1, StallMs: longestStallMs},
	}, counted[0])

	watch(reports.Counter, rand.New(rand.NewPCG(1, 2)), 100, 10_000, time.Now())
	for level, caching := range map[int]string{0: "public, max-age=60", topLevel: "no-store"} {
		require.Equal(t, caching, ask("GET", fmt.Sprintf("/audience/news/100.%d.cache", level), nil).Header().Get("Cache-Control"))
	}
}
