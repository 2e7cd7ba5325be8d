package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

type fakeLink struct {
	heard time.Time
	done  chan struct{}
}

func (l *fakeLink) Heard() time.Time      { return l.heard }
func (l *fakeLink) Done() <-chan struct{} { return l.done }

func TestALeaseEnds(t *testing.T) {
	began := time.Now()
	open := &playlist.Command{Op: playlist.OpOpen, Channel: "c", Position: 7}
	for name, end := range map[string]func(*leases, *fakeLink) []caller{
		"with the decision": func(cs *leases, first *fakeLink) []caller {
			decide := &playlist.Command{Op: playlist.OpDecide, Channel: "c", Position: 7}
			_, freed := cs.note(began, first, caller{}, decide, &playlist.Result{Entry: new(playlist.Entry)})
			return freed
		},
		"when its link closes": func(cs *leases, first *fakeLink) []caller {
			close(first.done)
			return cs.lapse(began)
		},
		"when its gateway goes quiet": func(cs *leases, _ *fakeLink) []caller { return cs.lapse(began.Add(leaseSilence)) },
		"after its term, though repeated": func(cs *leases, first *fakeLink) []caller {
			first.heard = began.Add(leaseTerm)
			cs.note(began.Add(leaseTerm/2), first, caller{}, open, new(playlist.Result))
			return cs.lapse(began.Add(leaseTerm))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cs := newLeases()
			links := []*fakeLink{{began, make(chan struct{})}, {heard: began}, {heard: began}}
			waits := func(i int) bool {
				wait, _ := cs.note(began, links[i], caller{ref: ref{ID: uint64(i)}}, open, new(playlist.Result))
				return wait
			}
			require.Equal(t, []bool{false, true, true}, []bool{waits(0), waits(1), waits(2)})
			require.Empty(t, cs.lapse(began.Add(leaseSilence-1)))
			require.Equal(t, []caller{{ref: ref{ID: 1}}, {ref: ref{ID: 2}}}, end(cs, links[0]))
			require.Equal(t, []bool{false, true}, []bool{waits(2), waits(1)}, "only one takes over")
			cs.lapse(began.Add(time.Hour))
			require.Empty(t, cs.held)
			require.Empty(t, cs.waiting)
		})
	}
}

func TestASecondGatewayWaitsForTheFirst(t *testing.T) {
	c, a, b := twoGateways(t)
	a.start("c", 1)
	leases := c.leader("c").run.Load().server.groups[groupOf("c", c.network.PlaylistGroups)].proposer.leases
	src, ingested := source("c", 1, 0), time.Now()
	a.open(src, ingested)
	// So that a busy machine cannot make the lease lapse.
	leases.mu.Lock()
	later := ingested.Add(time.Hour)
	leases.held[place{"c", 0}] = lease{&fakeLink{heard: later}, later}
	leases.mu.Unlock()

	var second playlist.Result
	opened := make(chan error)
	go func() {
		var err error
		second, err = b.Open(b.ctx(), src, ingested)
		opened <- err
	}()
	c.until("the second open is held", func() bool {
		leases.mu.Lock()
		defer leases.mu.Unlock()
		return len(leases.waiting) == 1
	})
	first, err := a.decide(a.ctx(), src, ingested)
	require.NoError(t, err)
	require.NoError(t, <-opened)
	require.Equal(t, &first, second.Entry)

	a.open(source("c", 1, 1), time.Now())
	a.freeze(true, c.hosts...)
	b.open(source("c", 1, 1), time.Now())
	require.True(t, b.list(source("c", 1, 1), time.Now()), "a paused gateway's work is taken over")
}
