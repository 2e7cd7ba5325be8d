package audience

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

func TestPlayerHasTheWebPlayersSettings(t *testing.T) {
	var source string
	for _, name := range []string{"pace", "gateways", "arrivals", "channel"} {
		text, err := os.ReadFile("../../../web/player/" + name + ".js")
		require.NoError(t, err)
		source += string(text)
	}
	for _, want := range []string{
		fmt.Sprintf("const heldSilenceMs = %d;", requestSilence.Milliseconds()),
		fmt.Sprintf("const hedgeMs = %d;", hedgeAfter.Milliseconds()),
		fmt.Sprintf("const slowestHedgeMs = %d;", slowestHedge.Milliseconds()),
		fmt.Sprintf("const overdueMs = %d;", overdueAfter.Milliseconds()),
		"expectedMs + attempt.hedgeMs / 2", `response.headers.get("Tombola-Avoid")`,
		fmt.Sprintf("const maxAttempts = %d;", maxAttempts),
		fmt.Sprintf("faster: %v }", catchUpRate),
		fmt.Sprintf("interval: %v,\n  margin: %v,", targetDuration.Seconds(), (liveSync - targetDuration).Seconds()),
		fmt.Sprintf("added: [0, %v, %v],", stallIncrease.Seconds(), targetDuration.Seconds()),
		fmt.Sprintf("margin: %v - partSeconds,", partsInHand.Seconds()),
		fmt.Sprintf("added: [0, 0, %v, %v],", addedAfterStalls[2].Seconds(), addedAfterStalls[3].Seconds()),
		fmt.Sprintf("tolerance: %v,\n  jumpAfter: %v,", partTolerance.Seconds(), partJumpAfter.Seconds()),
		fmt.Sprintf("enough: %v,\n  stallMs: %v,", resumeWith.Seconds(), noticedStall.Milliseconds()),
		fmt.Sprintf("slower: %v,", slowDownRate),
		fmt.Sprintf("const withoutPartsMs = %v_000;", withoutPartsFor.Seconds()),
		fmt.Sprintf("const remembered = %d;", rememberedParts),
		fmt.Sprintf("const memoryMs = %v_000;", calmAfter.Seconds()),
	} {
		require.True(t, strings.Contains(source, want), "web/player no longer has %q: change the lab's player with it", want)
	}
}

func TestBufferStallsWhenDryAndCatchesUpWhenLong(t *testing.T) {
	const s = time.Second
	var b buffer
	require.Zero(t, b.add(10*s, 2*s), "starting is no stall")
	require.Zero(t, b.add(12*s, 2*s))
	require.Equal(t, 3*s, b.add(17*s, 2*s))
	require.Zero(t, b.add(17*s, 2800*time.Millisecond))
	require.Equal(t, 17*s+liveSync+stallIncrease, b.dry, "after a stall it stays further back")
	b.add(17*s, 2200*time.Millisecond)
	require.InDelta(t, 23800*time.Millisecond, b.dry, 1000, "2.2 s of media last 2 s")

	i, offset := syncPoint([]record.Entry{{DurationMs: 2000}, {DurationMs: 2500}, {DurationMs: 2000}, {DurationMs: 2000}})
	require.Equal(t, []any{2, s / 5}, []any{i, offset})
}

// twoGateways serve a channel that has some segments at first, and one more every 2 s.
// The first pauses after half a second, and the second takes 300 ms for a segment.
func twoGateways(t *testing.T, listed int) (a *audience, dir string) {
	t.Helper()
	dir = t.TempDir()
	w, err := record.Create(dir, "audience")
	require.NoError(t, err)
	a = &audience{Config: Config{Plan: &scenario.Plan{Scenario: new(scenario.Scenario)}, Clock: record.NewClock(time.Now()), Record: w}, ladder: proof.DefaultLadder()}
	for _, pause := range []record.Time{time.Second / 2, record.Never} {
		address := simnet.Serve(t, func(w http.ResponseWriter, r *http.Request) {
			wait, _ := strconv.Atoi(r.FormValue("_HLS_msn"))
			if a.Clock.Sleep(r.Context(), time.Duration(wait+1-listed)*targetDuration); a.Clock.Now() > pause {
				<-r.Context().Done()
			}
			if pause == record.Never && strings.HasSuffix(r.URL.Path, ".ts") {
				time.Sleep(300 * time.Millisecond)
			}
			fmt.Fprintln(w, "#EXTM3U")
			for i := range listed + int(a.Clock.Now()/targetDuration) {
				fmt.Fprintf(w, "#EXTINF:2,\n720p/%d-%s.ts\n", i, hash)
			}
		})
		a.gateways = append(a.gateways, &origin{address: address, dialer: &dialer{standIn: transport.DialContext}})
	}
	return a, dir
}

func TestPlayerSitsOutAPausedGatewayOnItsBuffer(t *testing.T) {
	for _, listed := range []int{2, 5} {
		simnet.Run(t, fmt.Sprint(listed, " listed"), func(t *testing.T) {
			a, dir := twoGateways(t, listed)
			p := newPlayer(a.newReader(record.Player|1, &scenario.Channel{Name: "c"}, 0), rand.New(rand.NewPCG(1, 1)))
			p.order = []int{0, 1}
			ctx, cancel := context.WithTimeout(t.Context(), 5500*time.Millisecond)
			defer cancel()
			p.play(ctx)
			require.NoError(t, a.Record.Close())

			seen := map[record.PlaybackKind][]*record.Playback{}
			require.NoError(t, record.Read(dir, func(e record.Event) {
				if e, ok := e.(*record.Playback); ok && e.To > time.Second {
					seen[e.Kind] = append(seen[e.Kind], e)
				}
			}))
			silence := seen[record.Silence][0]
			require.InDelta(t, targetDuration+overdueAfter+hedgeAfter/2, silence.To-silence.From, float64(10*time.Millisecond))
			require.Empty(t, seen[record.Stall])
		})
	}
}

func TestPlayerLeavesAGatewayThatAcceptsNoConnectionAsSoonAsAFrozenOne(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		a, _ := twoGateways(t, 2)
		a.gateways = append(a.gateways, &origin{dialer: &dialer{standIn: func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}}})
		r := a.newReader(record.Player|1, &scenario.Channel{Name: "c"}, 0)
		r.moves, r.gateway, r.frozen.due = true, 2, time.Now().Add(-time.Second)
		require.Zero(t, r.playlist(new(proof.Position(2)), requestSilence))
		require.Equal(t, hedgeAfter/2, a.Clock.Now())
		require.NoError(t, a.Record.Close())
	})
}

func TestWitnessSeesAListingWhileTheObserverWaitsAtAPausedGateway(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		a, dir := twoGateways(t, 1)
		a.gateways[0].faults = []scenario.Span{{From: time.Second / 2, To: time.Minute}}
		o := a.newObserver(&scenario.Channel{Name: "c", Gateway: 1}, 0)
		require.Zero(t, o.await(1, 3500*time.Millisecond))
		a.witnesses.Wait()
		require.NoError(t, a.Record.Close())

		var reads []*record.Playlist
		require.NoError(t, record.Read(dir, func(e record.Event) { reads = append(reads, e.(*record.Playlist)) }))
		require.Equal(t, []any{record.Witness, uint16(1), uint32(2)}, []any{reads[0].Viewer, reads[0].Gateway, reads[0].Count})
	})
}

func TestFadingConnSendsItsBudgetAndNoEnd(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	var budget atomic.Int64
	budget.Store(5)
	c := &fadingConn{near, &budget}
	go func() {
		_, _ = io.WriteString(c, "abc")
		_, _ = io.WriteString(c, "defg")
		c.Close()
		_ = far.SetDeadline(time.Now().Add(50 * time.Millisecond))
	}()
	got, err := io.ReadAll(far)
	require.Equal(t, "abcde", string(got))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestPlayerBlocksAgainOnALateSegment(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		a, _ := twoGateways(t, 2)
		var asked []bool
		var mu sync.Mutex
		address := simnet.Serve(t, func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			asked = append(asked, r.FormValue("_HLS_msn") != "")
			turn := len(asked)
			mu.Unlock()
			if turn == 1 {
				<-r.Context().Done()
			}
			fmt.Fprintf(w, "#EXTM3U\n#EXTINF:2,\n720p/0-%s.ts\n", hash)
		})
		a.gateways[0].address = address
		p := newPlayer(a.newReader(record.Player|1, &scenario.Channel{Name: "c"}, 0), rand.New(rand.NewPCG(1, 1)))
		require.Equal(t, http.StatusOK, p.reload(new(proof.Position(1))))
		mu.Lock()
		defer mu.Unlock()
		require.Equal(t, []bool{true, false, true}, asked)
	})
}

func TestPlayerStepsDownPastATrimmedRenditionAndSkipsOnlyAWholeGap(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		a, dir := twoGateways(t, 0)
		address := simnet.Serve(t, func(w http.ResponseWriter, r *http.Request) {
			rendition := strings.TrimSuffix(path.Base(r.URL.Path), ".m3u8")
			fmt.Fprintln(w, "#EXTM3U")
			for i, lacking := range []string{"", "720p 480p", "720p 480p 360p 240p", ""} {
				if strings.Contains(lacking, rendition) {
					fmt.Fprintln(w, "#EXT-X-GAP")
				}
				fmt.Fprintf(w, "#EXTINF:0.5,\n%s/%d-%s.ts\n", rendition, i, hash)
			}
			if r.FormValue("_HLS_msn") != "" {
				fmt.Fprintln(w, "#EXT-X-ENDLIST")
			}
		})
		a.gateways = []*origin{{address: address, dialer: &dialer{standIn: transport.DialContext}}}
		newPlayer(a.newReader(record.Player|1, &scenario.Channel{Name: "c"}, 0), rand.New(rand.NewPCG(1, 1))).play(t.Context())
		require.NoError(t, a.Record.Close())

		var played []string
		require.NoError(t, record.Read(dir, func(e record.Event) {
			if fetch, ok := e.(*record.Fetch); ok {
				played = append(played, a.ladder[fetch.Rendition].Name)
			} else if p, ok := e.(*record.Playback); ok && p.Kind == record.Skip {
				played = append(played, "skip")
			}
		}))
		require.Equal(t, []string{"720p", "360p", "skip", "720p"}, played)
	})
}
