package audience

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

var hash = proof.Sum(nil)

var sample = fmt.Sprintf("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:7\n#EXT-X-DISCONTINUITY-SEQUENCE:2\n"+
	"#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:01.002Z\n#EXTINF:2.000,\n720p/7-%s.ts\n#EXT-X-DISCONTINUITY\n#EXT-X-GAP\n#EXTINF:1.5,\ngap.ts\n", hash)

func TestParse(t *testing.T) {
	var p record.Playlist
	entries, err := parse([]byte(sample+"#EXT-X-ENDLIST\n"), &p, nil)
	require.NoError(t, err)
	require.Equal(t, record.Playlist{First: 7, Discontinuities: 2, Ended: true}, p)
	require.Equal(t, []record.Entry{
		{Position: 7, Named: 7, Hash: hash, DurationMs: 2000, Date: 1002},
		{Position: 8, Named: 8, DurationMs: 1500, Gap: true, Discontinuity: true},
	}, entries)

	_, err = parse([]byte(sample+"#EXTINF:2,\n720p/9-short.ts\n"), &p, nil)
	require.ErrorContains(t, err, "9-short.ts")
}

func TestChangesKeepARewrittenEntry(t *testing.T) {
	before := []record.Entry{{Position: 4, Gap: true}, {Position: 5}}
	after := []record.Entry{{Position: 3}, {Position: 4}, {Position: 5}, {Position: 6}}
	require.Equal(t, []record.Entry{{Position: 3}, {Position: 4}, {Position: 6}}, changes(before, after))
}

func TestObserverLeavesASilentGatewayAndAFailingOne(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		w, err := record.Create(dir, "observer")
		require.NoError(t, err)
		plan := &scenario.Plan{Scenario: &scenario.Scenario{Service: scenario.Service{Ms: []float64{1}}}}
		a := &audience{Config: Config{Plan: plan, Clock: record.NewClock(time.Now()), Record: w}, ladder: proof.DefaultLadder()}
		for _, handler := range []http.HandlerFunc{
			func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, sample) },
			func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
			func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		} {
			address := simnet.Serve(t, handler)
			a.gateways = append(a.gateways, &origin{address: address, dialer: &dialer{standIn: transport.DialContext}})
		}
		schedule := newSchedule()
		schedule.add(7, 0)
		schedule.close()
		a.observe(t.Context(), &scenario.Channel{Name: "c", Cost: 1, Period: time.Second}, 0, schedule)
		require.NoError(t, w.Close())

		var reads []*record.Playlist
		require.NoError(t, record.Read(dir, func(e record.Event) { reads = append(reads, e.(*record.Playlist)) }))
		require.NotZero(t, reads[0].Gateway, "it starts away from the entry gateway")
		last := reads[len(reads)-1]
		require.Equal(t, []int{0, http.StatusOK, 2}, []int{int(last.Gateway), int(last.Status), len(last.Changes)})
	})
}
