package playlink

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

func newPost(id int) *pb.Post {
	return &pb.Post{Id: uint64(id + 1), Cue: playview.CueProto(proof.Cue{Kind: proof.Metadata, Data: []byte("x")})}
}

// Five posts fill the limit, and leave its span one by one while those of a flood are on their way to distant nodes.
func TestAPostIsTakenOnlyIfItsCallerIsToldSo(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newDistantCluster(t, 3, 1, 40*time.Millisecond)
		c.gateway("g").start("c", 1)
		server := c.leader("c").run.Load().server
		var callers sync.WaitGroup
		answers := make([]error, 400)
		for i := range answers {
			callers.Go(func() { answers[i] = server.Post(t.Context(), "c", newPost(i)) })
			if time.Sleep(10 * time.Millisecond); i < 5 {
				time.Sleep(140 * time.Millisecond)
			}
		}
		callers.Wait()
		time.Sleep(time.Second)
		require.Contains(t, answers, nil)
		require.Contains(t, answers, playview.ErrTooManyPosts)
		for i, answer := range answers {
			taken := server.groups[0].ask(func(m *playlist.Machine) bool { return m.HasPost("c", newPost(i).Id) })
			assert.Equal(t, answer == nil, taken, "post %d got %v", i, answer)
		}
	})
}

// A caller that has given up may try again while its first command still waits for the leader's disk.
func TestASecondTryIsNotJudgedWhileTheFirstIsOnItsWay(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		server := c.leader("c").run.Load().server
		done, err := server.groups[0].awaitEarlierTry(t.Context(), &pb.Command{Channel: "c", Op: &pb.Command_Post{Post: newPost(1)}})
		require.NoError(t, err)
		require.Equal(t, errNotCommitted, server.Post(t.Context(), "c", newPost(1)))
		require.Equal(t, playview.ErrOffAir, server.Post(t.Context(), "c", newPost(2)))
		done()
		require.Equal(t, playview.ErrOffAir, server.Post(t.Context(), "c", newPost(1)))
	})
}

func TestOnlyAGapPassesOnTheItemsThatAnOutageHasHeldUp(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		c.activeVersion = version.V9
		c.hosts[0].kill()
		c.hosts[0].start()
		g := c.gateway("g")
		b := g.start("c", 1)
		require.True(t, g.list(source("c", b.Number, 0), time.Now()))
		g.freeze(true, c.hosts...)
		var passing sync.WaitGroup
		for _, p := range []proof.Position{2, 1, 0} {
			passing.Go(func() {
				g.PassOnCues(source("c", b.Number, p), OfferedCues{UnlistedItems: []*pb.Post{newPost(int(p))}})
			})
		}
		time.Sleep(8 * time.Second)
		g.freeze(false, c.hosts...)
		time.Sleep(2 * time.Second)
		require.Equal(t, "0", g.playlist(nil), "it decides no position")
		require.False(t, g.list(source("c", b.Number, 2), time.Now().Add(-7*time.Second)))
		passing.Wait()
		claim := g.whole(g.ctx(), source("c", b.Number, 3), time.Now())
		_, err := claim.Take(g.ctx())
		require.NoError(t, err)
		require.Equal(t, []uint64{newPost(1).Id, newPost(2).Id}, claim.DueCues().ItemIDs)
	})
}
