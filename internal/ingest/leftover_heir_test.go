package ingest_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAFileThatACutOffGatewayRefusesIsListedByAnotherAtOnce(t *testing.T) {
	for owner := range 3 {
		synctest.Test(t, func(t *testing.T) {
			n := newSimNetwork(t, 1)
			defer n.close()
			n.hasHeirs = true
			n.expectStatus(http.StatusOK, owner, 0)
			var faults sync.WaitGroup
			n.sendAwayFor(&faults, 20*time.Second)
			for number := 1; number <= 8; number++ {
				n.expectStatus(http.StatusServiceUnavailable, 0, number)
				time.Sleep(2 * time.Second)
				assert.Equal(t, strings.Repeat("L", number+1), n.listings(), "gateway %d had the broadcast", owner)
			}
			faults.Wait()
		})
	}
}
