package playlist

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// list decides one more segment of a channel's first broadcast.
func (l *leader) list(channel string, hold playview.Time) Outcome {
	cmd := l.openOf(channel, 1, l.machine.channels[channel].shown.next(), "source", 1, 400)
	cmd = decideOf(cmd, listingBy("gateway-1"), l.machine.Now()+hold)
	return l.apply(cmd)
}

// steady returns a group whose channels have been on air for longer than anything is kept.
func steady(channels int) *leader {
	l := newLeader()
	for i := range channels {
		l.apply(newStart(fmt.Sprint("channel-", i), "nonce"))
	}
	for range 30 {
		for i := range channels {
			l.list(fmt.Sprint("channel-", i), 30_000)
		}
		l.wait(2000)
		l.log = nil
	}
	return l
}

func TestASteadyChannelChangesOncePerSegment(t *testing.T) {
	l := steady(1)
	l.list("channel-0", 30_000)
	for _, interval := range []int64{2000, 1500, 2500, 2900, 1100, 2000} {
		require.Empty(t, l.wait(interval).Changed)
		require.Len(t, l.list("channel-0", 30_000).Changed, 1)
	}
	require.InDelta(t, 14, len(l.machine.View("channel-0").Entries), 1)
}

// RFC 8216, 6.2.2 counts three target durations, and not three segments.
func TestTheShortestWindowKeepsSixSeconds(t *testing.T) {
	for _, ms := range []uint32{1500, 1700, 1967, 2000, 2400} {
		l := newLeader()
		l.apply(newStart("c", "nonce"))
		for range 20 {
			cmd := l.openOf("c", 1, l.machine.View("c").Next(), "source", 1, 400)
			SegmentOf(cmd).DurationMs = ms
			l.apply(decideOf(cmd, listingBy("gateway-1"), l.machine.Now()+8000))
			if v := l.machine.View("c"); v.First > 0 {
				require.GreaterOrEqual(t, len(v.Entries)*int(ms), 6000, "segments of %d ms", ms)
			}
			l.wait(int64(ms))
		}
		require.Positive(t, l.machine.View("c").First)
	}
}

func TestAPlaylistIsBoundedHoweverLongItsBytesAreHeld(t *testing.T) {
	l := newLeader()
	l.apply(newStart("c", "nonce"))
	for range 2*MaxEntries + 10 {
		l.list("c", 1<<62)
	}
	l.restart(t)
	v := l.machine.View("c")
	require.Len(t, v.Entries, MaxEntries)
	require.Len(t, v.Removed, MaxEntries)
	require.EqualValues(t, MaxEntries+10, v.First)
}

func TestCommandsOverTheLimitsAreRefused(t *testing.T) {
	l := steady(1)
	long := strings.Repeat("x", MaxNameBytes+1)
	for name, spoil := range map[string]func(*pb.Command){
		"no operation": func(c *pb.Command) { c.Op = nil },
		"no channel":   func(c *pb.Command) { c.Channel = "" },
		"long channel": func(c *pb.Command) { c.Channel = long },
		"long holder":  func(c *pb.Command) { c.GetDecide().Listing.SecondHolder = long },
		"long codecs":  func(c *pb.Command) { c.GetDecide().Listing.Renditions = []*pb.Rendition{{Codecs: long}} },
		"long result ID": func(c *pb.Command) {
			c.GetDecide().Listing.Renditions[0].ResultId = make([]byte, playview.ResultIDBytes+1)
		},
		"its parts named": func(c *pb.Command) {
			c.GetDecide().Listing.Renditions[0].PartResultIds = make([]byte, playview.ResultIDBytes)
		},
		"many renditions": func(c *pb.Command) { c.GetDecide().Listing.Renditions = make([]*pb.Rendition, proof.MaxRenditions+1) },
		"no segment":      func(c *pb.Command) { c.GetDecide().Segment = nil },
		"no source":       func(c *pb.Command) { clear(SegmentOf(c).Digest) },
		"short source":    func(c *pb.Command) { SegmentOf(c).Digest = []byte{1} },
		"no duration":     func(c *pb.Command) { SegmentOf(c).DurationMs = 0 },
		"too long":        func(c *pb.Command) { SegmentOf(c).DurationMs = proof.MaxDurationMs + 1 },
		"no ladder":       func(c *pb.Command) { c.Op = newStart("", "").Op; c.GetStart().Ladder = nil },
		"no nonce":        func(c *pb.Command) { c.Op = newStart("", "").Op; c.GetStart().Nonce = nil },
	} {
		cmd := decideOf(l.openOf("channel-0", 1, 30, "source", 1, 0), listingBy("gateway-1"), l.machine.Now()+30_000)
		spoil(cmd)
		require.Equal(t, playview.ErrInvalid, l.apply(cmd).Results[0].Refusal, name)
	}
}

func TestMergeKeepsTheNewerViewAndNoticesAHole(t *testing.T) {
	l := steady(1)
	older, whole := l.machine.View("channel-0"), l.machine.change("channel-0", 0)
	l.list("channel-0", 30_000)
	l.list("channel-0", 30_000)
	newer := l.machine.View("channel-0")

	merged, ok := whole.Merge(newer)
	require.True(t, ok)
	require.Same(t, newer, merged)
	_, ok = l.machine.change("channel-0", older.Next()+1).Merge(older)
	require.False(t, ok)
}

func TestABadSnapshotChangesNothing(t *testing.T) {
	m := steady(2).machine
	good := m.Snapshot()
	require.ErrorContains(t, m.Restore(nil), "version")
	require.ErrorContains(t, m.Restore(append([]byte{protobufSnapshot + 1}, good[1:]...)), "version")
	require.ErrorContains(t, m.Restore(good[:len(good)-1]), "damaged")
	require.Equal(t, good, m.Snapshot())
}

func FuzzRestoreAndApply(f *testing.F) {
	l := newLeader()
	l.apply(newStart("c", "nonce"))
	l.list("c", 30_000)
	l.apply(l.openOf("c", 1, 3, "source", 1, 0))
	l.play(f, strings.Fields("lease 1 5 header"))
	l.play(f, strings.Fields("dispute 1 5 other"))
	snapshot := l.machine.Snapshot()
	for _, entry := range l.log {
		f.Add(snapshot, entry)
	}
	f.Fuzz(func(t *testing.T, snapshot, entry []byte) {
		m := NewMachine()
		if m.Restore(snapshot) != nil {
			return
		}
		again := NewMachine()
		require.NoError(t, again.Restore(m.Snapshot()))
		require.Equal(t, m.Snapshot(), again.Snapshot())
		_, _ = m.ApplyEntry(entry) // It may be refused, but must not panic.
	})
}

// BenchmarkSegment decodes and applies one segment's open and decide, in a group of 1,500 channels.
func BenchmarkSegment(b *testing.B) {
	const channels = 1500
	l := steady(channels)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		name := fmt.Sprint("channel-", i%channels)
		open := l.openOf(name, 1, l.machine.channels[name].shown.next(), "source", 1, 0)
		decide := decideOf(open, listingBy("gateway-1"), l.machine.Now()+30_000)
		elapsed := uint64(l.real-l.began) + uint64(i*2000/channels)
		entry := Encode(&pb.Batch{Epoch: l.epoch, Elapsed: elapsed, Hour: 1, Commands: []*pb.Command{open, decide}})
		b.StartTimer()
		if out, err := l.machine.ApplyEntry(entry); err != nil || out.Results[1].Entry.Gap() {
			b.Fatal("the segment was not listed")
		}
	}
}

func BenchmarkTickWithNothingDue(b *testing.B) {
	l := steady(1500)
	tick := pb.Batch{Epoch: l.epoch}
	for b.Loop() {
		l.machine.Apply(&tick)
	}
}

// BenchmarkFreeze is how long a snapshot holds up its group.
func BenchmarkFreeze(b *testing.B) {
	m := steady(1500).machine
	for b.Loop() {
		m.Freeze()
	}
}

func BenchmarkSnapshot(b *testing.B) {
	m := steady(1500).machine
	size := 0
	for b.Loop() {
		size = len(m.Snapshot())
	}
	b.ReportMetric(float64(size)/1e6, "MB")
}

func TestASessionStartsOneBroadcast(t *testing.T) {
	l := newLeader()
	start := func(nonce string, session uint64) Result {
		cmd := newStart("c", nonce)
		cmd.GetStart().Session = session
		return l.apply(cmd).Results[0]
	}
	first := start("first", 1)
	require.Zero(t, first.Refusal)
	require.Equal(t, first, start("first", 1), "asking again is no replay")
	for i := range rememberedSessions - 1 {
		require.Zero(t, start(fmt.Sprint("encrypted-", i), uint64(2+i)).Refusal)
		require.Zero(t, start(fmt.Sprint("plain-", i), 0).Refusal)
	}
	l.restart(t)
	before := l.machine.View("c")
	require.Equal(t, playview.ErrReplayed, start("recording", 1).Refusal)
	require.Equal(t, before, l.machine.View("c"))
	require.Zero(t, start("one more", 1<<60).Refusal)
	require.Len(t, l.machine.channels["c"].sessions.seen, rememberedSessions)
}
