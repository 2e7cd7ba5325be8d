package e2e

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

func TestAnUploadWhosePositionGoesToAnotherEncoderIsNotAnsweredAsListed(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2})
	path, first, second := "/live/"+n.addAccount("news", plenty).StreamKey("news"), n.Gateways[0], n.Gateways[1]
	piece := func(i uint64) []byte { data, _ := filler.Source(1, i, 20<<10, 2000); return data }
	put(t, first.URL()+path, "0.ts", piece(0), "")

	paused, listed := slices.Concat(n.Workers, n.Referees), make(chan bool, 2)
	upload := func(url string, data []byte) {
		response, err := http.Post(url, "video/mp2t", bytes.NewReader(data))
		if err == nil {
			response.Body.Close()
		}
		listed <- err == nil && response.StatusCode == http.StatusOK
	}
	for _, w := range paused {
		w.Pause()
	}
	go upload(first.URL()+path+"/1.ts", piece(1))
	time.Sleep(300 * time.Millisecond) // If it has no position by then, the test only proves less.
	go upload(second.URL()+path+"/0.ts", piece(9))
	time.Sleep(300 * time.Millisecond)
	for _, w := range paused {
		w.Resume()
	}

	answered := 1
	for range 2 {
		if <-listed {
			answered++
		}
	}
	entries, err := n.viewer("news").read(second, "720p")
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(slices.DeleteFunc(entries, func(e entry) bool { return e.gap })), answered)
}
