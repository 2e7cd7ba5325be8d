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

func TestAClaimEnds(t *testing.T) {
	began := time.Now()
	open := &playlist.Command{Op: playlist.OpOpen, Channel: "c", Position: 7}
	for name, end := range map[string]func(*claims, *fakeLink) []caller{
		"with the decision": func(cs *claims, first *fakeLink) []caller {
			decide := &playlist.Command{Op: playlist.OpDecide, Channel: "c", Position: 7}
			_, freed := cs.note(began, first, caller{}, decide, &playlist.Result{Entry: new(playlist.Entry)})
			return freed
		},
		"when its link closes": func(cs *claims, first *fakeLink) []caller {
			close(first.done)
			return cs.lapse(began)
		},
		"when its gateway goes quiet": func(cs *claims, _ *fakeLink) []caller { return cs.lapse(began.Add(claimSilence)) },
		"after its term, though repeated": func(cs *claims, first *fakeLink) []caller {
			first.heard = began.Add(claimTerm)
			cs.note(began.Add(claimTerm/2), first, caller{}, open, new(playlist.Result))
			return cs.lapse(began.Add(claimTerm))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cs := newClaims()
			links := []*fakeLink{{began, make(chan struct{})}, {heard: began}, {heard: began}}
			waits := func(i int) bool {
				wait, _ := cs.note(began, links[i], caller{ref: ref{ID: uint64(i)}}, open, new(playlist.Result))
				return wait
			}
			require.Equal(t, []bool{false, true, true}, []bool{waits(0), waits(1), waits(2)})
			require.Empty(t, cs.lapse(began.Add(claimSilence-1)))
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
	claims := c.leader("c").run.Load().server.groups[groupOf("c", c.network.PlaylistGroups)].proposer.claims
	src, ingested := source("c", 1, 0), time.Now()
	a.open(src, ingested)
	// So that a busy machine cannot make the claim lapse.
	claims.mu.Lock()
	later := ingested.Add(time.Hour)
	claims.held[place{"c", 0}] = claim{&fakeLink{heard: later}, later}
	claims.mu.Unlock()

	var second playlist.Result
	opened := make(chan error)
	go func() {
		var err error
		second, err = b.Open(b.ctx(), src, ingested)
		opened <- err
	}()
	c.until("the second open is held", func() bool {
		claims.mu.Lock()
		defer claims.mu.Unlock()
		return len(claims.waiting) == 1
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
