package sim

import (
	"testing"
	"time"
)

// stutter freezes the hosts together for 100 to 800 ms at a time, and returns how many of the freezes found one of them leading.
func (w *world) stutter(lasts time.Duration, hosts ...*host) (led int) {
	for end := w.now + lasts; w.now < end; {
		for _, h := range hosts {
			if h.paused = true; h.status[1].Leading {
				led++
			}
		}
		w.runFor(130*time.Millisecond + w.upTo(670*time.Millisecond))
		for _, h := range hosts {
			h.resume()
		}
		w.keepWriting(200*time.Millisecond + w.upTo(1400*time.Millisecond))
	}
	return led
}

func TestScriptANodeThatStuttersLeadsThroughOnlyItsFirstFreeze(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		led := w.stutter(time.Minute, hosts[0])
		require(led == 1, "it led through %d freezes", led)
		require(hosts[0].core.PassedOver() != "" && hosts[1].core.PassedOver() == "", "the wrong node is named")
		w.runFor(25 * time.Second)
		require(hosts[1].leadsAll(), "the groups went back too soon")
		w.runFor(8 * time.Second)
		require(hosts[0].leadsAll(), "the groups did not go back")
	})
}

func TestScriptOneFreezeIsSoonForgotten(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		hosts[0].stall(200 * time.Millisecond)
		w.runFor(300 * time.Millisecond)
		require(hosts[1].leadsAll(), "the next member has not taken every group")
		w.runFor(6 * time.Second)
		require(hosts[0].leadsAll(), "the groups did not go back")
	})
}

func TestScriptALeaderThatGetsHalfOfItsCPUHandsOver(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		for range 30 {
			hosts[0].stall(50 * time.Millisecond)
			w.runFor(50 * time.Millisecond)
		}
		require(hosts[1].leadsAll(), "the next member has not taken every group")
	})
}

func TestScriptNothingMovesIfAllNodesFreezeTogether(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		term := hosts[0].status[1].Term
		w.stutter(time.Minute, hosts...)
		w.runFor(time.Minute)
		require(hosts[0].leadsAll() && hosts[0].status[1].Term == term, "the groups moved")
	})
}

func TestScriptALeaderThatStopsHandsOverThoughAllHaveFrozen(t *testing.T) {
	script(t, 3, func(w *world, hosts []*host) {
		w.stutter(5*time.Second, hosts...)
		hosts[0].core.Retire()
		w.runFor(300 * time.Millisecond)
		require(hosts[1].leadsAll(), "the next member has not taken every group")
		hosts[0].crash()
	})
}
