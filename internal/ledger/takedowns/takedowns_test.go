package takedowns

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

func takedown(id string, entry uint32, rendition string) *pb.CommitTakedownsRequest {
	key := KeyOf(id)
	return &pb.CommitTakedownsRequest{Takedowns: []*pb.Takedown{{Recording: key[:], Entry: entry, Rendition: rendition}}}
}

// fullLog has every batch full of deletions, of IDs that are their batch and their number in it.
func fullLog() *Log {
	l := new(Log)
	for batch := range keptBatches {
		var encoded []byte
		for i := 0; len(encoded) < batchBytes; i++ {
			encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded, takedown(fmt.Sprint(batch, i), 0, ""))
		}
		l.Batches = append(l.Batches, encoded)
	}
	return l
}

func (c *Copy) catchUp(t testing.TB, l *Log, epoch uint64) {
	for more := true; more; {
		feed := l.Feed(epoch, c.End())
		require.NoError(t, c.Apply(feed))
		more = HasMore(feed)
	}
}

func (c *Copy) hasDeleted(id string) bool {
	deleted, _ := c.Of(id)
	return deleted
}

func TestACopyFollowsReplicasThatLagAndBeginsAgainAfterARestore(t *testing.T) {
	var ahead, behind, restored Log
	var c Copy
	require.NoError(t, c.Apply(nil))
	require.False(t, c.State().Kept)
	for range 2 {
		ahead.Add(takedown("a", 0, ""))
	}
	require.Len(t, ahead.Batches[0], 16, "a repeat takes no room")
	c.catchUp(t, &ahead, 0)
	c.catchUp(t, &behind, 0)
	ahead.Add(takedown("b", 3, "720p"))
	c.catchUp(t, &ahead, 0)
	deleted, withdrawn := c.Of("b")
	require.Equal(t, []any{true, false, []proof.Withdrawn{{Entry: 3, Rendition: "720p"}}}, []any{c.hasDeleted("a"), deleted, withdrawn})

	restored.Add(takedown("c", 0, ""))
	c.catchUp(t, &restored, 1)
	require.True(t, c.hasDeleted("c"))
	require.False(t, c.hasDeleted("a"), "a recorder must see that the ledger has lost it, to commit it again")
	require.NoError(t, c.Apply(nil))
	require.False(t, c.State().Kept, "this ledger is from before version 8")
}

func TestAFullLogForgetsItsOldestBatchAndSoDoItsCopies(t *testing.T) {
	l := fullLog()
	var c Copy
	require.NoError(t, c.Apply(l.Feed(0, nil)))
	require.True(t, c.State().Loading)
	c.catchUp(t, l, 0)
	require.Equal(t, State{Kept: true, Newest: keptBatches - 1}, c.State())
	require.True(t, c.hasDeleted("0 0") && c.hasDeleted("31 65535"))

	l.Add(takedown("one more", 0, ""))
	require.Len(t, l.Batches, keptBatches)
	c.catchUp(t, l, 0)
	require.Equal(t, State{Kept: true, Oldest: 1, Newest: keptBatches}, c.State())
	require.True(t, c.hasDeleted("one more") && c.hasDeleted("1 0") && !c.hasDeleted("0 0"))
	require.EqualValues(t, 1, l.Feed(0, nil).From.Batch)
}

func TestARequestThatACopyCouldNotReadIsRefused(t *testing.T) {
	require.NoError(t, Check(takedown("a", 1, "720p")))
	require.Error(t, Check(new(pb.CommitTakedownsRequest)))
	require.Error(t, Check(&pb.CommitTakedownsRequest{Takedowns: []*pb.Takedown{{Recording: []byte("short")}}}))
}

func BenchmarkAFullLog(b *testing.B) {
	l := fullLog()
	b.Run("commit", func(b *testing.B) {
		growing := fullLog()
		for i := 0; b.Loop(); i++ {
			growing.Add(takedown(fmt.Sprint(i), 0, ""))
		}
	})
	var c *Copy
	b.Run("copy", func(b *testing.B) {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		for b.Loop() {
			c = new(Copy)
			c.catchUp(b, l, 0)
		}
		runtime.GC()
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/1e6, "MB")
	})
	b.Run("lookup", func(b *testing.B) {
		for b.Loop() {
			c.Of("not there")
		}
	})
}
