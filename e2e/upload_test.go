package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

func TestAnUploadIsNotAnsweredWhileItWaitsBehindAnother(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 1})
	key := n.addAccount("news", plenty).StreamKey("news")
	first, second := n.Gateways[0], n.Gateways[1]
	piece := func(i uint64) []byte { data, _ := filler.Source(1, i, 400<<10, 2000); return data }
	put(t, first.URL()+"/live/"+key, "0.ts", piece(0), "")

	// The first gateway dies with the next position open, which then stays undecided for its 6 s.
	n.Workers[0].Pause()
	client := http.Client{Timeout: time.Second}
	if response, err := client.Post(first.URL()+"/live/"+key+"/1.ts", "video/mp2t", bytes.NewReader(piece(1))); err == nil {
		response.Body.Close()
	}
	first.Kill()
	n.Workers[0].Resume()

	put(t, second.URL()+"/live/"+key, "2.ts", piece(2), "")
	entries, err := n.viewer("news").read(second, "720p")
	require.NoError(t, err)
	require.Len(t, slices.DeleteFunc(entries, func(e entry) bool { return e.gap }), 2, "200 came before the listing")
}

func TestAnUploadThatIsRetriedAtAnotherGatewayIsListedOnce(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 1})
	key := n.addAccount("news", plenty).StreamKey("news")
	for _, step := range []struct{ gateway, upload, status, listed int }{
		{0, 0, http.StatusOK, 1},
		{0, 1, http.StatusOK, 2},
		{1, 1, http.StatusOK, 2},
		{0, 3, http.StatusOK, 4}, // The retry fenced nothing. The missing file is a gap.
		{1, 2, http.StatusGone, 4},
		{1, 4, http.StatusOK, 5},
		{2, 3, http.StatusOK, 5},
		{2, 4, http.StatusOK, 5},
		{2, 5, http.StatusOK, 6},
	} {
		g := n.Gateways[step.gateway]
		piece, _ := filler.Source(1, uint64(step.upload), 20<<10, 2000)
		response, err := http.Post(fmt.Sprintf("%s/live/%s/%d.ts", g.URL(), key, step.upload), "video/mp2t", bytes.NewReader(piece))
		require.NoError(t, err)
		response.Body.Close()
		entries, err := n.viewer("news").read(g, "720p")
		require.NoError(t, err)
		require.Len(t, entries, step.listed, "%+v", step)
		for position, e := range entries {
			require.Equal(t, position == 2, e.gap, "%+v", step)
		}
		require.Equal(t, step.status, response.StatusCode, "%+v", step)
	}
}

func TestAnUploaderMayReturnToAGatewayUnlessItWasReplaced(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 1})
	const ours, rivals, publishers = 1, 2, 3
	type step struct{ film, gateway, upload, status, listed int }
	for name, steps := range map[string][]step{
		"new":       {{ours, 1, 2, 200, 3}, {ours, 0, 3, 200, 4}, {ours, 1, 4, 200, 5}, {ours, 0, 5, 200, 6}},
		"retry":     {{ours, 1, 2, 200, 3}, {ours, 1, 3, 200, 4}, {ours, 0, 3, 200, 4}, {ours, 1, 4, 200, 5}, {ours, 0, 5, 200, 6}},
		"next":      {{ours, 1, 2, 200, 3}, {ours, 0, 2, 200, 3}, {ours, 0, 3, 200, 4}},
		"restart":   {{ours, 1, 2, 200, 3}, {rivals, 0, 0, 200, 4}},
		"rival":     {{rivals, 1, 0, 200, 3}, {ours, 0, 2, 409, 3}, {rivals, 1, 1, 200, 4}},
		"in-step":   {{rivals, 1, 2, 200, 3}, {ours, 0, 2, 409, 3}},
		"publisher": {{ours, 1, 2, 200, 3}, {film: publishers}, {ours, 0, 3, 409, 3}},
	} {
		account := n.addAccount(name, plenty)
		for _, s := range append([]step{{ours, 0, 0, 200, 1}, {ours, 0, 1, 200, 2}}, steps...) {
			g := n.Gateways[s.gateway]
			if s.film == publishers {
				n.broadcasterOf(account, g)
				continue
			}
			piece, _ := filler.Source(uint64(s.film), uint64(s.upload), 20<<10, 2000)
			response, err := http.Post(fmt.Sprintf("%s/live/%s/%d.ts", g.URL(), account.StreamKey(name), s.upload), "video/mp2t", bytes.NewReader(piece))
			require.NoError(t, err)
			response.Body.Close()
			entries, err := n.viewer(name).read(g, "720p")
			require.NoError(t, err)
			if !assert.Equal(t, []int{s.status, s.listed}, []int{response.StatusCode, len(entries)}, "%s: %+v", name, s) {
				break
			}
		}
	}
}
