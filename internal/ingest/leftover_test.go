package ingest_test

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// This file has uploads whose gateway tells their sender to use another.

// listings has a letter for each position: L if it is listed, and g for a gap.
func (n *simNetwork) listings() (letters string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range n.shown {
		letters += map[bool]string{true: "L", false: "g"}[len(p.frames) > 0]
	}
	return letters
}

// sendAwayFor returns once gateway 0 sends its uploaders away, which it then does for so long.
func (n *simNetwork) sendAwayFor(faults *sync.WaitGroup, lasting time.Duration) {
	faults.Go(func() { n.inflict(cutFromLedger, 0, sentAwayAfter+lasting) })
	time.Sleep(sentAwayAfter + time.Millisecond)
}

func TestAFileWhoseSenderIsSentAwayAndStaysIsListedOrAGap(t *testing.T) {
	for name, c := range map[string]struct {
		owner int
		want  string
	}{
		"at the owner":       {0, "LgLL"},
		"at another gateway": {1, "LgLL"},
		"more than are kept": {0, "LggggggggggLL"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, refused := newSimNetwork(t, 1), len(c.want)-1
				defer n.close()
				n.expectStatus(http.StatusOK, c.owner, 0)
				var faults sync.WaitGroup
				n.sendAwayFor(&faults, time.Duration(refused)*2*time.Second+50*time.Millisecond)
				for number := 1; number <= refused; number++ {
					n.expectStatus(http.StatusServiceUnavailable, 0, number)
					time.Sleep(2 * time.Second)
				}
				faults.Wait()
				time.Sleep(2 * time.Second)
				assert.Equal(t, c.want, n.listings(), "no later file is needed")
			})
		})
	}
}

func withAndWithoutHeirs(t *testing.T, test func(*testing.T, *simNetwork)) {
	for _, hasHeirs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n := newSimNetwork(t, 1)
			defer n.close()
			n.hasHeirs = hasHeirs
			test(t, n)
		})
	}
}

func TestAFileWhoseSenderIsSentAwayAndMovesIsListedOnce(t *testing.T) {
	withAndWithoutHeirs(t, func(t *testing.T, n *simNetwork) {
		n.expectStatus(http.StatusOK, 0, 0)
		var faults sync.WaitGroup
		n.sendAwayFor(&faults, 3*time.Second)
		n.expectStatus(http.StatusServiceUnavailable, 0, 1)
		for number := 1; number <= 4; number++ {
			n.expectStatus(http.StatusOK, 1, number)
			time.Sleep(2 * time.Second)
		}
		faults.Wait()
		assert.Equal(t, "LLLLL", n.listings())
		assert.Equal(t, 1, n.owner(-1))
	})
}

func TestAFileWhoseSenderWasSentAwayBeginsNoBroadcast(t *testing.T) {
	withAndWithoutHeirs(t, func(t *testing.T, n *simNetwork) {
		var faults sync.WaitGroup
		n.sendAwayFor(&faults, time.Second)
		n.expectStatus(http.StatusServiceUnavailable, 0, 0)
		faults.Wait()
		time.Sleep(10 * time.Second)
		assert.Empty(t, n.listings())
	})
}

func TestAFileWhoseSenderWasSentAwayIsNotListedInThatSendersNextFilm(t *testing.T) {
	withAndWithoutHeirs(t, func(t *testing.T, n *simNetwork) {
		var faults sync.WaitGroup
		n.sendAwayFor(&faults, 3*time.Second)
		n.expectStatus(http.StatusServiceUnavailable, 0, 1)
		time.Sleep(2 * time.Second)
		n.expectStatus(http.StatusOK, 1, 0)
		faults.Wait()
		time.Sleep(10 * time.Second)
		assert.Equal(t, "L", n.listings())
	})
}
