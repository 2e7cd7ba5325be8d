package ingest_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// keptOfALostUpload sends the second file into a fault of its gateway, which makes it a gap, and counts the sources that are kept.
func keptOfALostUpload(t *testing.T, kind faultKind) (kept int) {
	synctest.Test(t, func(t *testing.T) {
		n, k := newSimNetwork(t, 1), &keeper{began: time.Now()}
		defer n.close()
		for index := range simGateways {
			n.gateway(index).intake.Keeper = k
		}
		n.expectStatus(http.StatusOK, 0, 0)
		var faults sync.WaitGroup
		faults.Go(func() { n.inflict(kind, 0, 12*time.Second) })
		time.Sleep(3 * time.Second)
		n.expectStatus(http.StatusServiceUnavailable, 0, 1)
		faults.Wait()
		time.Sleep(time.Minute)
		require.Equal(t, "Lg", n.listings())
		k.mu.Lock()
		defer k.mu.Unlock()
		kept = len(k.kept)
	})
	return kept
}

func TestAnUploadThatBecomesAGapBeforeItIsCutIsKept(t *testing.T) {
	const symptom = "the gateway had the whole file, and did not keep it"
	require.Equal(t, 1, keptOfALostUpload(t, outage), "in an outage of the ledger")
	require.Equal(t, 1, keptOfALostUpload(t, cutFromPeers), symptom)
}

func TestUploadsThatAreCutAfterAnOutageAreDatedByWhenTheyCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 8
		n, k := newSimNetwork(t, 1), &keeper{began: time.Now()}
		defer n.close()
		n.gateway(1).intake.Keeper = k
		n.expectStatus(http.StatusOK, 0, 0)
		var background sync.WaitGroup
		background.Go(func() { n.inflict(outage, 0, files*2*time.Second) })
		background.Go(func() { n.inflict(kill, 0, time.Second) })
		began := time.Now()
		for number := 1; number < files; number++ {
			time.Sleep(2 * time.Second)
			background.Go(func() { n.putAt(1, fmt.Sprint(number, ".ts"), number) })
		}
		background.Wait()
		time.Sleep(time.Minute)
		k.mu.Lock()
		defer k.mu.Unlock()
		require.NotEmpty(t, k.kept)
		for _, kept := range k.kept {
			made := began.Add(time.Duration(kept.Source.Position-1) * 2 * time.Second)
			require.WithinDuration(t, made, time.UnixMilli(int64(kept.Source.Time)), time.Second/2, "position %d", kept.Source.Position)
		}
	})
}
