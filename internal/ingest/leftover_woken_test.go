package ingest_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// passOnAfter has a gateway refuse the second file 0.6 s before the other two recover from a fault. Its sender retries after 2.5 s.
func passOnAfter(t *testing.T, kind faultKind) (listings string) {
	synctest.Test(t, func(t *testing.T) {
		n := newSimNetwork(t, 1)
		defer n.close()
		n.hasHeirs, n.leastWork = true, 500*time.Millisecond
		n.expectStatus(http.StatusOK, 0, 0)
		var faults sync.WaitGroup
		for _, other := range []int{1, 2} {
			faults.Go(func() { n.inflict(kind, other, 5100*time.Millisecond) })
		}
		n.sendAwayFor(&faults, 10*time.Second)
		time.Sleep(4500*time.Millisecond - sentAwayAfter)
		n.expectStatus(http.StatusServiceUnavailable, 0, 1)
		time.Sleep(2500 * time.Millisecond)
		n.putAt(1, "1.ts", 1)
		faults.Wait()
		listings = n.listings()
		n.mu.Lock()
		defer n.mu.Unlock()
		t.Log(strings.Join(n.events, "\n"))
	})
	return listings
}

func TestAFileThatIsPassedToAJustWokenGatewayKeepsItsSixSeconds(t *testing.T) {
	const symptom = "the file became a gap before its 6 s were over"
	require.Equal(t, "LL", passOnAfter(t, cutFromPeers), "with no pause")
	require.Equal(t, "LL", passOnAfter(t, pause), symptom)
}
