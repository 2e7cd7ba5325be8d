package playlink

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pause"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

// fakeHolders stands for one gateway, whose clock is 1.
type fakeHolders struct {
	isGone bool
	asked  int
}

func (h *fakeHolders) gone(uint64) bool  { return h.isGone }
func (h *fakeHolders) ask(uint64, place) { h.asked++ }

func TestAWaitForAPositionEnds(t *testing.T) {
	began, at, second := time.Now(), place{"c", 7}, caller{ref: ref{ID: 2}}
	cmd := &pb.Command{Channel: "c"}
	for name, test := range map[string]struct {
		end       func(*leases, *fakeHolders) []caller
		takesOver bool
	}{
		"with the decision": {func(ls *leases, _ *fakeHolders) []caller {
			_, freed := ls.note(began, caller{}, cmd, &playlist.Result{Entry: &playview.Entry{Position: 7}})
			return freed
		}, false},
		"before it looks like an outage": {func(ls *leases, _ *fakeHolders) []caller { return ls.poll(began.Add(askAgainAfter)) }, false},
		"when the holder is gone": {func(ls *leases, h *fakeHolders) []caller {
			h.isGone = true
			return ls.poll(began)
		}, true},
		"when the holder lets go": {func(ls *leases, _ *fakeHolders) []caller {
			ls.release(1, at)
			return nil
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			var displaced []uint64
			h := new(fakeHolders)
			ls := &leases{holders: h, waiting: map[place][]*waiter{}, submit: func(_ caller, cmd *pb.Command) { displaced = append(displaced, cmd.Displaces) }}
			wait, _ := ls.note(began, second, cmd, &playlist.Result{Behind: 1, At: 7})
			require.True(t, wait)
			require.Empty(t, ls.poll(began.Add(askHolderEvery)))
			ls.release(3, at)
			require.Empty(t, displaced, "only the holder can let go")
			require.Equal(t, 2, h.asked)

			if freed := test.end(ls, h); test.takesOver {
				require.Equal(t, []uint64{1}, displaced)
				require.Empty(t, freed)
			} else {
				require.Empty(t, displaced)
				require.Equal(t, []caller{second}, freed)
			}
			require.Empty(t, ls.waiting)
		})
	}
}

func TestANodeBlamesNoGatewayForItsOwnPause(t *testing.T) {
	heard := time.Now()
	clock, now := pause.NewClock(pollInterval+ownPause), heard.Add(time.Minute)
	clock.Tick(heard)
	clock.Tick(now)
	for range leastPatience / pollInterval {
		now = now.Add(pollInterval)
		clock.Tick(now)
		require.LessOrEqual(t, clock.Watched(heard), leastPatience)
	}
	clock.Tick(now.Add(pollInterval))
	require.Greater(t, clock.Watched(heard), leastPatience)
}

// pin keeps a gateway from being taken for gone, however busy the machine is, and returns whether another waits for position 0.
func (c *cluster) pin(g *gateway) (waiting func() bool) {
	g.lag.Store(int64(time.Hour))
	c.until("the gateway has asked for patience", func() bool { return c.grace(g) == mostGrace })
	ls := c.leader("c").run.Load().server.groups[groupOf("c", c.network.PlaylistGroups)].proposer.leases
	return func() bool {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		return len(ls.waiting[place{"c", 0}]) > 0
	}
}

func (c *cluster) grace(g *gateway) time.Duration {
	s := c.leader("c").run.Load().server
	s.mu.Lock()
	defer s.mu.Unlock()
	if links := s.byClock[g.clock]; len(links) > 0 {
		return links[0].grace()
	}
	return 0
}

// underOneLeader has a lone node, so that a busy machine causes no election.
func underOneLeader(t *testing.T) (c *cluster, a, b *gateway) {
	c = newCluster(t, 1, 2)
	return c, c.gateway("a"), c.gateway("b")
}

func TestASecondGatewayWaitsForTheFirst(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := underOneLeader(t)
		a.start("c", 1)
		src, ingested := source("c", 1, 0), time.Now()
		a.open(src, ingested)
		waiting := c.pin(a)

		var second Opened
		opened := make(chan error)
		go func() {
			var err error
			second, err = b.Open(b.ctx(), src, ingested)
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
	})
}

func TestALinkThatHoldsEchoesUpEarnsPatience(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, _ := underOneLeader(t)
		a.mute.Store(true)
		time.AfterFunc(time.Second, func() { a.mute.Store(false) })
		c.until("both sides allow for it", func() bool { return a.Grace() > time.Second && c.grace(a) > time.Second })
	})
}

func TestAGatewayThatLagsKeepsItsPositionThroughASilenceUntilItLetsGo(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a, b := underOneLeader(t)
		a.start("c", 1)
		var asked atomic.Int32
		var yields atomic.Bool
		src, ended := source("c", 1, 0), time.Now().Add(time.Hour)
		claim := a.Claim(a.ctx(), new(src.Header()), ended, func() error {
			if asked.Add(1); yields.Load() {
				return io.EOF
			}
			return nil
		})
		_, err := claim.Take(a.ctx())
		require.NoError(t, err)
		c.pin(a)

		a.freeze(true, c.hosts...)
		time.AfterFunc(2*leastPatience, func() { a.freeze(false, c.hosts...) })
		tookOver := make(chan bool, 1)
		go func() {
			opened, _ := b.Lease(b.ctx(), new(src.Header()), ended)
			tookOver <- opened.Reopened
		}()
		c.until("the holder is asked again and again", func() bool { return asked.Load() > 5 || len(tookOver) > 0 })
		require.Empty(t, tookOver)

		yields.Store(true)
		require.True(t, <-tookOver)
		require.False(t, claim.Sure(), "it buys nothing more")
	})
}

// A gateway also dials the address that a leader gives for itself, if it has not yet reached that node by a listed one.
func TestAGatewayIsNotGoneWhileOneOfItsLinksIsAlive(t *testing.T) {
	for name, ends := range map[string]bool{"the other closes": true, "the other falls silent": false} {
		t.Run(name, func(t *testing.T) {
			simnet.Test(t, func(t *testing.T) {
				c, a, b := underOneLeader(t)
				a.start("c", 1)
				var yields, frozen atomic.Bool
				src, ended := source("c", 1, 0), time.Now().Add(time.Hour)
				claim := a.Claim(a.ctx(), new(src.Header()), ended, func() error {
					if yields.Load() {
						return io.EOF
					}
					return nil
				})
				_, err := claim.Take(a.ctx())
				require.NoError(t, err)

				var running sync.WaitGroup
				defer running.Wait()
				second, end := context.WithCancel(t.Context())
				defer end()
				listener := simnet.Listen(t)
				go relay(t.Context(), listener, c.hosts[0].Address, &frozen, new(atomic.Bool))
				a.connect(second, &running, listener.Addr().String())
				time.Sleep(time.Second)
				if frozen.Store(!ends); ends {
					end()
				}

				tookOver := make(chan bool, 1)
				go func() {
					opened, _ := b.Lease(b.ctx(), new(src.Header()), ended)
					tookOver <- opened.Reopened
				}()
				time.Sleep(2 * time.Second)
				require.Empty(t, tookOver, "two gateways are sure of one position")
				require.True(t, claim.Sure())
				yields.Store(true)
				require.True(t, <-tookOver)
			})
		})
	}
}
