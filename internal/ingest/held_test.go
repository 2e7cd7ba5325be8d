package ingest_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/gapreports"
)

// This file has uploads that a gateway holds, since it cannot get them to their channel's owner.

// expectStatus uploads a piece of 2 s to a gateway.
func (n *simNetwork) expectStatus(status, gateway, number int) {
	g, w := n.gateway(gateway), httptest.NewRecorder()
	g.serve(g.uploads, w, httptest.NewRequest(http.MethodPut, fmt.Sprintf("/live/%s/%d.ts", key, number), bytes.NewReader(piece(number, 2000))))
	assert.Equal(n.t, status, w.Code, "upload %d at gateway %d: %s", number, gateway, w.Body)
}

func TestAnUploadIsHeldWhileItsOwnerAndTheLedgerAreBothDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newSimNetwork(t, 1)
		defer n.close()
		n.callPatience = time.Millisecond // The ledger's nodes are dead, so a call fails at once.
		n.expectStatus(http.StatusOK, 0, 0)
		n.expectStatus(http.StatusOK, 1, 1)
		var faults sync.WaitGroup
		faults.Go(func() { n.inflict(outage, 0, 5*time.Second) })
		faults.Go(func() { n.inflict(kill, 0, 9*time.Second) })
		time.Sleep(2 * time.Second)
		n.expectStatus(http.StatusOK, 1, 2)
		faults.Wait()
		assert.Len(t, n.shown, 3)
	})
}

func TestARetryThatOvertakesItsFirstTryHasThatOnesDeadline(t *testing.T) {
	const retriedAfter = 2500 * time.Millisecond
	for work, status := range map[time.Duration]int{3100 * time.Millisecond: http.StatusOK, 3700 * time.Millisecond: http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			n := newSimNetwork(t, 1)
			defer n.close()
			n.leastWork = work
			n.expectStatus(http.StatusOK, 0, 0)
			var held sync.WaitGroup
			held.Go(func() { n.inflict(cutFromLedger, 1, 2900*time.Millisecond) })
			synctest.Wait()
			held.Go(func() { n.expectStatus(status, 1, 1) })
			time.Sleep(retriedAfter)
			n.expectStatus(status, 0, 1)
			held.Wait()
		})
	}
}

// loseAPosition has gateway 0 list file 0, and then take two more while it is cut off. Only the newest is reported, so position 1 has no file.
func (n *simNetwork) loseAPosition(background *sync.WaitGroup) {
	n.callPatience = time.Millisecond
	n.losesGapReport = func(report *gapreports.Report) bool { return report.Header.Position == 1 }
	n.expectStatus(http.StatusOK, 0, 0)
	time.Sleep(2 * time.Second)
	background.Go(func() { n.inflict(outage, 0, 2300*time.Millisecond) })
	background.Go(func() { n.inflict(cutFromLedger, 0, 20*time.Second) })
	synctest.Wait()
	for number := 1; number <= 2; number++ {
		background.Go(func() { n.expectStatus(http.StatusServiceUnavailable, 0, number) })
		time.Sleep(1600 * time.Millisecond)
	}
}

func TestPositionsThatAnEarlierOwnerNeverReportedHoldNoLaterFileBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newSimNetwork(t, 1)
		defer n.close()
		var background sync.WaitGroup
		defer background.Wait()
		n.loseAPosition(&background)
		sent := time.Now()
		n.expectStatus(http.StatusOK, 1, 2)
		assert.Less(t, time.Since(sent), time.Second)
		assert.Equal(t, "LgL", n.listings())
	})
}

func TestANewOwnerGivesUpOnlyThePositionsThatHaveNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newSimNetwork(t, 1)
		defer n.close()
		var background sync.WaitGroup
		defer background.Wait()
		n.loseAPosition(&background)
		background.Go(func() { n.expectStatus(http.StatusOK, 1, 3) })
		time.Sleep(time.Second)
		assert.Equal(t, "Lg", n.listings())
		n.expectStatus(http.StatusOK, 1, 2)
	})
}

// A gateway that wakes takes seconds to accept the connections that have queued up. A new file on an open connection overtakes those.
func TestAFileThatIsStillInAWokenGatewaysBacklogIsNotPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newSimNetwork(t, 1)
		defer n.close()
		var background sync.WaitGroup
		n.expectStatus(http.StatusOK, 0, 0)
		background.Go(func() { n.inflict(pause, 1, 2500*time.Millisecond) })
		time.Sleep(2 * time.Second)
		background.Go(func() { n.expectStatus(http.StatusOK, 1, 1) })
		time.Sleep(3000 * time.Millisecond)
		background.Go(func() { n.expectStatus(http.StatusOK, 1, 3) })
		time.Sleep(1500 * time.Millisecond)
		n.expectStatus(http.StatusOK, 1, 2)
		background.Wait()
		assert.Equal(t, "LLLL", n.listings())
	})
}

func TestAnUploadIsAGapInTimeThoughOwnerAfterOwnerLacksWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newSimNetwork(t, 1)
		defer n.close()
		n.expectStatus(http.StatusOK, 0, 0)
		n.lacksWorkers.Store(true)
		var background sync.WaitGroup
		background.Go(func() { n.inflict(kill, 0, time.Second) })
		for number := 1; number < 10; number++ {
			time.Sleep(2 * time.Second)
			background.Go(func() { n.putAt(number%simGateways, fmt.Sprint(number, ".ts"), number) })
			background.Go(func() {
				time.Sleep(deadlines.Gap + reachedFor)
				assert.Greater(t, len(n.listings()), number, "upload %d has no gap", number)
			})
		}
		background.Wait()
	})
}
