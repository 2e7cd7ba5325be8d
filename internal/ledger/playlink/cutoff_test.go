package playlink

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/cutoff"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/rank"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

func (g *gateway) leaseAs(channel string, p proof.Position, priority int32) (Opened, error) {
	claim := g.Claim(g.ctx(), new(source(channel, 1, p).Header()), time.Now().Add(time.Second), nil)
	defer claim.Close()
	claim.Priority = priority
	return claim.Take(g.ctx())
}

// underCutOff has a new leader inherit one that refuses the channel "new", whose first segment has begun, and keeps "old".
func underCutOff(t *testing.T) *gateway {
	c := newCluster(t, 3, 1)
	g := c.gateway("gateway")
	g.start("old", 1)
	time.Sleep(time.Second)
	g.start("new", 1)
	opened, err := g.leaseAs("new", 0, 0)
	require.NoError(t, err)

	first, set := c.leader("new"), rank.From(rank.Of("new", 0, opened.SinceMs))
	c.until("the gateway has the cut-off, and has echoed it", func() bool {
		first.run.Load().server.shedder.current.Store(&set)
		for _, h := range c.hosts {
			if orNone(&h.run.Load().server.shedder.heard) != set {
				return false
			}
		}
		return true
	})
	first.kill()
	c.until("the next leader has said so", func() bool {
		return c.leader("new").run.Load().server.shedder.cutOff() == set && g.group("new").following.Load() != nil && g.CutOff() == set
	})
	return g
}

func TestALeaderRefusesOnlyNewWorkPastTheCutOff(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		g := underCutOff(t)
		opened, err := g.leaseAs("new", 1, 0)
		require.ErrorIs(t, err, playview.ErrLedgerFull)
		require.True(t, g.CutOff().Refuses(rank.Of("new", 0, opened.SinceMs)))
		_, err = g.Open(g.ctx(), source("new", 1, 1), time.Now())
		require.ErrorIs(t, err, playview.ErrLedgerFull)

		_, err = g.leaseAs("old", 0, 0)
		require.NoError(t, err)
		_, err = g.leaseAs("old", 1, -1)
		require.ErrorIs(t, err, playview.ErrLedgerFull)
		_, err = g.leaseAs("new", 0, 0)
		require.NoError(t, err, "its workers may have been paid")
		require.True(t, g.list(source("new", 1, 0), time.Now()))
		_, err = g.leaseAs("new", 1, 1)
		require.NoError(t, err)
	})
}

func TestADecisionThatEndsAsAGapIsNotCountedAsListed(t *testing.T) {
	var sh shedder
	decide := &pb.Command{Op: &pb.Command_Decide{Decide: new(pb.Decide)}}
	listed, gap := &playview.Entry{DurationMs: 2000, Listing: listingBy("a")}, &playview.Entry{DurationMs: 2000}
	sh.noteEntry(time.Second, []*pb.Command{decide, decide}, []playlist.Result{{Entry: listed}, {Entry: gap}})
	require.Equal(t, 2*time.Second, sh.reading.Listed)
}

// A lockedNode leads, and keeps whoever asks how busy it is waiting.
type lockedNode struct {
	Node
	unlocked <-chan struct{}
}

func (n lockedNode) Busy() float64 { <-n.unlocked; return 1 }

func (lockedNode) BeforeBatch(func() int) {}

func (lockedNode) SetReach(int) {}

func (lockedNode) Status(raft.GroupID) (s raft.Status) {
	s.Leading, s.Serving, s.Term = true, true, 1
	return s
}

func TestHeartbeatsDoNotWaitForTheCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(&identity.Network{PlaylistGroups: 1})
		var polls atomic.Int64
		s.LastRestore = func() *Restore { polls.Add(1); return new(Restore) }
		s.Attach(lockedNode{unlocked: t.Context().Done()})
		go func() { _ = s.Run(t.Context()) }()
		time.Sleep(500*pollInterval + time.Millisecond)
		require.EqualValues(t, 500, polls.Load())
	})
}

func TestALeaderWithCPUToSpareDropsTheCutOffThatItInherits(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		g := underCutOff(t)
		time.Sleep(2 * cutoff.Interval)
		require.False(t, g.CutOff().IsSet())
		_, err := g.leaseAs("new", 1, 0)
		require.NoError(t, err)
	})
}
