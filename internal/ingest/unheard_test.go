package ingest_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/deadlines"
)

// This file has a segment of which only a frozen gateway knows, and holds that limit to its bounds. See journal/bugs/ingest/segments-that-nobody-can-report.md.

func (n *simNetwork) putAt(gateway int, path string, number int) *httptest.ResponseRecorder {
	g, w := n.gateway(gateway), httptest.NewRecorder()
	g.serve(g.uploads, w, httptest.NewRequest(http.MethodPut, "/live/"+key+"/"+path, bytes.NewReader(piece(number, 2000))))
	return w
}

// withAFileInAFrozenGateway calls meanwhile once that file is overdue, and returns the playlist from after the gateway has woken.
func withAFileInAFrozenGateway(t *testing.T, meanwhile func(*simNetwork)) (listings string) {
	synctest.Test(t, func(t *testing.T) {
		n := newSimNetwork(t, 1)
		defer n.close()
		n.expectStatus(http.StatusOK, 0, 0)
		var background sync.WaitGroup
		background.Go(func() { n.inflict(pause, 1, 15*time.Second) })
		time.Sleep(2 * time.Second)
		background.Go(func() { n.putAt(1, "1.ts", 1) })
		time.Sleep(deadlines.Gap + time.Second)
		meanwhile(n)
		background.Wait()
		listings = n.listings()
	})
	return listings
}

func TestASegmentInAFrozenGatewayIsAGapOnceThatWakes(t *testing.T) {
	assert.Equal(t, "Lg", withAFileInAFrozenGateway(t, func(*simNetwork) {}), "it is never listed late")
}

func TestASegmentInAFrozenGatewayIsAGapOnceItsSendersNextGoesElsewhere(t *testing.T) {
	assert.Equal(t, "LgL", withAFileInAFrozenGateway(t, func(n *simNetwork) {
		n.putAt(0, "2.ts", 2)
		time.Sleep(deadlines.Gap)
		assert.Equal(n.t, "LgL", n.listings(), "its gap waits for the gateway")
	}))
}

func TestARetryWhoseFirstTryIsInAFrozenGatewayIsListedOnceWithinItsOwnSixSeconds(t *testing.T) {
	assert.Equal(t, "LL", withAFileInAFrozenGateway(t, func(n *simNetwork) {
		sent := time.Now()
		assert.Equal(n.t, http.StatusOK, n.putAt(0, "1.ts", 1).Code)
		assert.Less(n.t, time.Since(sent), deadlines.Gap)
		assert.Equal(n.t, "LL", n.listings())
	}))
}

func TestASegmentInAFrozenGatewayIsNeverInsertedOnceItsSenderHasStartedAgain(t *testing.T) {
	assert.Equal(t, "LL", withAFileInAFrozenGateway(t, func(n *simNetwork) {
		n.putAt(0, "@again/0.ts", 5)
		assert.Equal(n.t, "LL", n.listings())
	}))
}
