package sim

import (
	"slices"
	"testing"
	"time"
)

func (h *host) stall(d time.Duration) {
	h.paused = true
	h.world.runFor(d)
	h.resume()
}

func leaderOf(hosts []*host) *host {
	if i := slices.IndexFunc(hosts, func(h *host) bool { return h.up() && h.status[1].Leading }); i >= 0 {
		return hosts[i]
	}
	return nil
}

func TestScriptRepeatedStallsCostOneElection(t *testing.T) {
	for name, stall := range map[string]func(*world, []*host){
		"of the process": func(_ *world, hosts []*host) { hosts[0].stall(800 * time.Millisecond) },
		"of its packets": func(w *world, hosts []*host) {
			w.connect(hosts[1:])
			w.runFor(800 * time.Millisecond)
			w.connect(hosts)
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, 5, func(w *world, hosts []*host) {
				stall(w, hosts)
				w.runFor(3 * time.Second)
				require(leaderOf(hosts) == hosts[0], "the group did not go back")
				term := hosts[0].status[1].Term
				for range 20 {
					stall(w, hosts)
					w.runFor(2 * time.Second)
				}
				require(hosts[0].status[1].Term == term, "the term rose from %d to %d", term, hosts[0].status[1].Term)
			})
		})
	}
}

func TestScriptOnlyALapseSlowsElections(t *testing.T) {
	for name, before := range map[string]func(*world, []*host){
		"a restart":    func(w *world, hosts []*host) { hosts[2].crash(); w.runFor(time.Second); hosts[2].start() },
		"a long pause": func(_ *world, hosts []*host) { hosts[2].stall(5 * time.Second) },
		"an old lapse": func(w *world, hosts []*host) { hosts[2].stall(time.Second); w.runFor(30 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, 5, func(w *world, hosts []*host) {
				before(w, hosts)
				w.runFor(2 * time.Second)
				require(!slices.ContainsFunc(hosts, func(h *host) bool { return h.core.Wary() }), "a node is wary")
			})
		})
	}
}

func TestScriptWaryNodesReplaceADeadLeader(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		hosts[2].stall(time.Second)
		w.runFor(2 * time.Second)
		require(hosts[1].core.Wary(), "the node is not wary")
		hosts[0].crash()
		w.runFor(2 * time.Second)
		require(leaderOf(hosts) != nil, "there is no leader, and gateways are about to give up")
	})
}

func TestScriptTheMoneyGroupGoesBack(t *testing.T) {
	script(t, 5, func(w *world, hosts []*host) {
		home := hosts[1]
		home.stall(5 * time.Second)
		w.runFor(3 * time.Second)
		require(home.status[0].Leading, "the money group stayed with a node that has playlists to lead")
	})
}
