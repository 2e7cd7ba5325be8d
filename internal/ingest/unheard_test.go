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
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// This file has a segment of which only a frozen gateway knows. See journal/bugs/ingest/segments-that-nobody-can-report.md.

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

func TestASegmentInAFrozenGatewayIsAGapInTime(t *testing.T) {
	const symptom = "its gap waits for the gateway"
	if !knownbug.Fails(t, symptom) {
		withAFileInAFrozenGateway(t, func(n *simNetwork) { assert.Equal(n.t, "Lg", n.listings(), symptom) })
	}
}

func TestARetryIsAGapIfItsFirstTryIsOverdueInAFrozenGateway(t *testing.T) {
	const symptom = "the retry has a new 6 s"
	if !knownbug.Fails(t, symptom) {
		assert.Equal(t, "Lg", withAFileInAFrozenGateway(t, func(n *simNetwork) { n.putAt(0, "1.ts", 1) }), symptom)
	}
}

func TestASegmentInAFrozenGatewayIsAGapThoughItsSenderStartsAgain(t *testing.T) {
	const symptom = "it has no position"
	if !knownbug.Fails(t, symptom) {
		assert.Equal(t, "LgL", withAFileInAFrozenGateway(t, func(n *simNetwork) { n.putAt(0, "@again/0.ts", 5) }), symptom)
	}
}
