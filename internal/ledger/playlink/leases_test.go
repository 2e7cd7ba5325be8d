package playlink

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

type fakeLink struct {
	heard time.Time
	done  chan struct{}
}

func (l *fakeLink) Heard() time.Time      { return l.heard }
func (l *fakeLink) Done() <-chan struct{} { return l.done }

// ask puts a command for one position through the table, and reports whether its answer is held back.
func ask(ls *leases, now time.Time, by *fakeLink, id uint64, op playlist.Op) (wait bool, freed []caller) {
	cmd := &playlist.Command{Op: op, Channel: "c", Position: 7, DurationMs: 2000}
	var r playlist.Result
	if op == playlist.OpDecide {
		r.Entry = new(playlist.Entry)
	}
	ls.grant(now, by, cmd)
	return ls.note(now, by, caller{ref: ref{ID: id}}, cmd, &r)
}

func TestALeaseEnds(t *testing.T) {
	began := time.Now()
	for op, term := range map[playlist.Op]time.Duration{playlist.OpOpen: openTerm, playlist.OpLease: 2*time.Second + leaseTerm + slowGrace} {
		with := func(op playlist.Op) func(*leases, *fakeLink) []caller {
			return func(ls *leases, first *fakeLink) []caller {
				_, freed := ask(ls, began, first, 0, op)
				return freed
			}
		}
		ends := map[string]func(*leases, *fakeLink) []caller{
			"with the decision": with(playlist.OpDecide),
			"when its link closes": func(ls *leases, first *fakeLink) []caller {
				close(first.done)
				return ls.lapse(began)
			},
			"after its term": func(ls *leases, first *fakeLink) []caller {
				first.heard = began.Add(term)
				require.True(t, ls.held[place{"c", 7}].holds(began.Add(term-1)))
				return ls.lapse(began.Add(term))
			},
		}
		if op == playlist.OpLease {
			ends["when it is yielded"] = with(playlist.OpYield)
			ends["when its gateway goes quiet"] = func(ls *leases, _ *fakeLink) []caller { return ls.lapse(began.Add(leaseSilence)) }
		}
		for name, end := range ends {
			t.Run(fmt.Sprint(op, " ", name), func(t *testing.T) {
				ls := newLeases()
				links := []*fakeLink{{began, make(chan struct{})}, {heard: began}, {heard: began}}
				waits := func(i int) bool {
					wait, _ := ask(ls, began, links[i], uint64(i), op)
					return wait
				}
				require.Equal(t, []bool{false, true, true}, []bool{waits(0), waits(1), waits(2)})
				require.Empty(t, ls.lapse(began.Add(leaseSilence-1)))
				require.Equal(t, []caller{{ref: ref{ID: 1}}, {ref: ref{ID: 2}}}, end(ls, links[0]))
				require.Equal(t, []bool{false, true}, []bool{waits(2), waits(1)}, "only one takes over")
				ls.lapse(began.Add(time.Hour))
				require.Empty(t, ls.held)
				require.Empty(t, ls.waiting)
			})
		}
	}
}

func TestAHolderKeepsItsPositionOnlyWhileItMakesProgress(t *testing.T) {
	var ls *leases
	end := time.Now().Add(2 * time.Second)
	a, b := &fakeLink{heard: end.Add(time.Hour)}, &fakeLink{heard: end.Add(time.Hour)}
	waits := func(afterEnd time.Duration, by *fakeLink, op playlist.Op) bool {
		wait, _ := ask(ls, end.Add(afterEnd), by, 0, op)
		return wait
	}
	ls = newLeases()
	require.False(t, waits(-2*time.Second, a, playlist.OpLease))
	require.True(t, waits(leaseTerm-1, b, playlist.OpOpen), "a short pause costs no second purchase")
	require.False(t, waits(leaseTerm-1, a, playlist.OpOpen))
	require.False(t, waits(openTerm, a, playlist.OpOpen))
	require.True(t, waits(2*openTerm-1, b, playlist.OpOpen), "the holder has asked again")
	require.False(t, waits(2*openTerm, b, playlist.OpOpen))

	// A gateway that is cut off from its sender never opens the position, however often it asks to keep it.
	const term = leaseTerm + slowGrace
	ls = newLeases()
	require.False(t, waits(-2*time.Second, a, playlist.OpLease))
	require.True(t, waits(0, b, playlist.OpOpen))
	require.True(t, waits(term, a, playlist.OpLease))
	require.False(t, waits(term, b, playlist.OpOpen))
	require.False(t, waits(term, b, playlist.OpLease))
	require.False(t, waits(term, a, playlist.OpYield))
	require.True(t, waits(term, a, playlist.OpOpen))
	require.NotEmpty(t, ls.lapse(end.Add(term+askAgainAfter)), "a long wait must not look like an outage")
	require.True(t, waits(term, a, playlist.OpLease))
}

func TestALaterBroadcastWaitsForNoLease(t *testing.T) {
	ls, now := newLeases(), time.Now()
	waits := func(broadcast uint64) bool {
		cmd := &playlist.Command{Op: playlist.OpLease, Channel: "c", Broadcast: broadcast, Position: 7}
		ls.grant(now, &fakeLink{heard: now}, cmd)
		return cmd.Waits
	}
	require.Equal(t, []bool{false, false, true, true}, []bool{waits(1), waits(2), waits(1), waits(2)})
}

// pin keeps the lease on a position from lapsing, however busy the machine is, and returns whether a gateway waits for it.
func (c *cluster) pin(p proof.Position) (waiting func() bool) {
	ls := c.leader("c").run.Load().server.groups[groupOf("c", c.network.PlaylistGroups)].proposer.leases
	ls.mu.Lock()
	defer ls.mu.Unlock()
	later := time.Now().Add(time.Hour)
	pinned := ls.held[place{"c", p}]
	pinned.by, pinned.until = &fakeLink{heard: later}, later
	ls.held[place{"c", p}] = pinned
	return func() bool {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		return len(ls.waiting[place{"c", p}].callers) > 0
	}
}

// underOneLeader has a lone node, since an election on a busy machine would lose what pin has set.
func underOneLeader(t *testing.T) (c *cluster, a, b *gateway) {
	t.Parallel()
	c = newCluster(t, 1, 2)
	return c, c.gateway("a"), c.gateway("b")
}

func TestASecondGatewayWaitsForTheFirst(t *testing.T) {
	c, a, b := underOneLeader(t)
	a.start("c", 1)
	src, ingested := source("c", 1, 0), time.Now()
	a.open(src, ingested)
	waiting := c.pin(0)

	var second Opened
	opened := make(chan error)
	go func() {
		var err error
		second, err = b.Open(b.ctx(), src, ingested, 0)
		opened <- err
	}()
	c.until("the second open is held", waiting)
	first, err := a.decideUnchecked(src, ingested)
	require.NoError(t, err)
	require.NoError(t, <-opened)
	require.Equal(t, &first, second.Entry)

	a.open(source("c", 1, 1), time.Now())
	a.freeze(true, c.hosts...)
	b.open(source("c", 1, 1), time.Now())
	require.True(t, b.list(source("c", 1, 1), time.Now()), "a paused gateway's work is taken over")
}

func TestOnlyALongSilenceMovesAnOpenedPosition(t *testing.T) {
	ls, now := newLeases(), time.Now()
	ask(ls, now, &fakeLink{heard: now}, 0, playlist.OpOpen)
	late := now.Add(openSilence - 1)
	wait, freed := ask(ls, late, &fakeLink{heard: late}, 1, playlist.OpOpen)
	require.True(t, wait)
	require.Empty(t, freed)
	require.Len(t, ls.lapse(now.Add(openSilence)), 1)
}

func TestALeaseOutlastsASilenceOnlyIfItsHolderWasHeardAfterTheOtherCame(t *testing.T) {
	came := time.Now()
	for lastHeard, moves := range map[time.Duration]bool{-time.Millisecond: true, time.Millisecond: false} {
		ls, a, b := newLeases(), &fakeLink{heard: came.Add(lastHeard)}, &fakeLink{heard: came}
		ask(ls, came.Add(-2*time.Second), a, 0, playlist.OpLease)
		ask(ls, came, b, 1, playlist.OpOpen)
		wait, _ := ask(ls, came.Add(leaseTerm+slowGrace-1), b, 1, playlist.OpOpen)
		require.Equal(t, moves, !wait)
	}
}
