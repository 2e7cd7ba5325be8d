package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
)

var news = &pb.Channel{Name: "news", CreationId: 7}

func newStore(t testing.TB) *Store {
	s := NewStore(filepath.Join(t.TempDir(), "broadcasts"))
	s.setWhole(true)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func started(number uint64, start *pb.BroadcastRecord_Start) *pb.BroadcastRecord {
	start.UnixMs = int64(number) * 1000
	return &pb.BroadcastRecord{Channel: "news", Number: number, Start: start, State: &pb.BroadcastRecord_State{AsOf: 1}}
}

func ended(number, asOf uint64, reason string) *pb.BroadcastRecord {
	return &pb.BroadcastRecord{Channel: "news", Number: number, State: &pb.BroadcastRecord_State{AsOf: asOf, EndReason: reason}}
}

func gapped(number, position, segments uint64) *pb.BroadcastRecord {
	return &pb.BroadcastRecord{Channel: "news", Number: number, Gaps: []*pb.BroadcastRecord_Gap{{Position: position, Segments: segments}}}
}

func finished(numbers ...uint64) (records []*pb.BroadcastRecord) {
	for _, n := range numbers {
		records = append(records, started(n, &pb.BroadcastRecord_Start{}), ended(n, 2, "finished"))
	}
	return records
}

func summary(t *testing.T, s *Store, c *pb.Channel, before uint64, limit int, now time.Time) (lines []string) {
	page, err := s.List(c, before, limit, now)
	require.NoError(t, err)
	for i, b := range page.Broadcasts {
		line := fmt.Sprintf("%d %s reconnects=%d peak=%d height=%d", b.Number, b.State.GetEndReason(), page.Reconnects[i], b.PeakViewers, b.Format.GetHeight())
		for _, gap := range b.Gaps {
			line += fmt.Sprintf(" %d+%d", gap.Position, gap.Segments)
		}
		lines = append(lines, line)
	}
	if page.Next != 0 {
		lines = append(lines, fmt.Sprint("next ", page.Next))
	}
	return lines
}

func TestRecordsGiveOneHistoryInAnyOrderAndHoweverOftenTheyCome(t *testing.T) {
	format := func(number uint64, segments, height uint32) *pb.BroadcastRecord {
		return &pb.BroadcastRecord{Channel: "news", Number: number, Format: &pb.BroadcastRecord_Format{Segments: segments, Height: height}}
	}
	records := []*pb.BroadcastRecord{
		started(1, &pb.BroadcastRecord_Start{}), ended(1, 5, "lost"), ended(1, 6, ""), ended(1, 6, "stopped"), format(1, 1, 360), format(1, 9, 720),
		gapped(1, 3, 1), gapped(1, 4, 1), gapped(1, 4, 3), gapped(1, 9, 1),
		started(2, &pb.BroadcastRecord_Start{}), ended(2, 7, "lost"), gapped(2, 20, 1), format(2, 5, 1080), {Channel: "news", Number: 2, PeakViewers: 40},
		started(3, &pb.BroadcastRecord_Start{Continues: 2}), ended(3, 9, "finished"), gapped(3, 30, 1), {Channel: "news", Number: 3, PeakViewers: 9},
		started(4, &pb.BroadcastRecord_Start{}), // Its end is lost.
		started(5, &pb.BroadcastRecord_Start{}), {Channel: "news", Number: 6, PeakViewers: 1},
		{Channel: "news-2", Number: 1, Start: &pb.BroadcastRecord_Start{}}, {Channel: "new", Number: 1, Start: &pb.BroadcastRecord_Start{}},
	}
	want := []string{
		"5  reconnects=0 peak=0 height=0", "4 lost reconnects=0 peak=0 height=0",
		"2 finished reconnects=1 peak=40 height=1080 20+1 30+1", "1 stopped reconnects=0 peak=0 height=720 3+4 9+1",
	}
	now := time.Now()
	for seed := range uint64(5) {
		s, random := newStore(t), rand.New(rand.NewPCG(seed, 1))
		for _, i := range random.Perm(2 * len(records)) {
			if s.Merge([]*pb.BroadcastRecord{proto.CloneOf(records[i/2])}, now); random.IntN(10) == 0 {
				require.NoError(t, s.Flush())
			}
		}
		require.Equal(t, want, summary(t, s, news, 0, 4, now))
		require.Equal(t, []string{want[0], want[1], "next 4"}, summary(t, s, news, 0, 2, now))
		require.Equal(t, []string{want[2], "next 2"}, summary(t, s, news, 4, 1, now))
		require.Equal(t, want[3:], summary(t, s, news, 2, 1, now))
		require.Equal(t, "5 lost reconnects=0 peak=0 height=0", summary(t, s, news, 0, 1, now.Add(time.Hour))[0])
	}
}

func TestARecordHasBoundedGaps(t *testing.T) {
	var r *pb.BroadcastRecord
	for n := range uint64(maxGapRuns + 1) {
		require.False(t, r.GetMoreGaps())
		r = merge(r, gapped(1, 2*n, 1))
	}
	require.Len(t, r.Gaps, maxGapRuns)
	require.True(t, r.MoreGaps)
}

func TestOldBroadcastsAndThoseOfDeletedChannelsAreGone(t *testing.T) {
	s, now := newStore(t), time.Now()
	count := func() int {
		page, err := s.Page("", 0)
		require.NoError(t, err)
		return len(page)
	}
	s.Merge(finished(1), now.Add(-KeptFor-time.Hour))
	s.Merge(finished(2), now.Add(-KeptFor+time.Hour))
	s.Merge([]*pb.BroadcastRecord{started(3, &pb.BroadcastRecord_Start{CreationId: 8})}, now)
	require.Equal(t, []string{"2 finished reconnects=0 peak=0 height=0"}, summary(t, s, news, 0, 10, now))
	namesake := &pb.Channel{Name: "news", CreationId: 8, Recreated: true}
	require.Equal(t, []string{"3  reconnects=0 peak=0 height=0"}, summary(t, s, namesake, 0, 10, now))

	for _, c := range []struct {
		channel *pb.Channel
		left    int
	}{{nil, 2}, {namesake, 1}, {&pb.Channel{Name: "news", CreationId: 8, Deleted: true}, 0}} {
		require.NoError(t, s.sweep(func(string) *pb.Channel { return c.channel }, now))
		require.Equal(t, c.left, count())
	}

	for n := range uint64(maxPerChannel + 5) {
		s.Merge(finished(n+1), now)
	}
	require.NoError(t, errors.Join(s.Flush(), s.sweep(func(string) *pb.Channel { return news }, now)))
	require.Equal(t, []string{"6 finished reconnects=0 peak=0 height=0"}, summary(t, s, news, 7, 10, now))
}

// A node answers for a store, unless it is down.
type node struct {
	tombolav1connect.AudienceServiceClient
	*Store
	down atomic.Bool
}

var errDown = errors.New("down")

func (n *node) MergeBroadcasts(_ context.Context, r *pb.BroadcastRecords) (*pb.MergeBroadcastsResponse, error) {
	if n.down.Load() {
		return nil, errDown
	}
	n.Merge(proto.CloneOf(r).Records, time.Now())
	return nil, nil
}

func (n *node) CopyBroadcasts(_ context.Context, r *pb.CopyBroadcastsRequest) (*pb.BroadcastRecords, error) {
	if n.down.Load() {
		return nil, errDown
	}
	records, err := n.Page(r.AfterChannel, r.AfterNumber)
	return &pb.BroadcastRecords{Records: records}, err
}

type nodes map[string]*node

func (nodes) MoneyNodes() []string { return []string{"a", "b"} }

func (n nodes) AudienceNode(address string) tombolav1connect.AudienceServiceClient { return n[address] }

func TestANodeCatchesUpAfterAnOutageAndAfterItsFileIsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := nodes{"a": {Store: newStore(t)}, "b": {Store: newStore(t)}}
		a, b := all["a"], all["b"]
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		var sender Sender
		go sender.Run(ctx, all)
		b.down.Store(true)
		for _, r := range finished(1, 2) {
			sender.Add(r)
		}
		time.Sleep(time.Minute)
		require.Len(t, summary(t, a.Store, news, 0, 10, time.Now()), 2)
		require.Empty(t, summary(t, b.Store, news, 0, 10, time.Now()))
		b.down.Store(false)
		time.Sleep(time.Second)
		require.Len(t, summary(t, b.Store, news, 0, 10, time.Now()), 2)

		// The first two pages describe the rest.
		for _, from := range []int{0, 2 * os.Getpagesize()} {
			file, err := os.ReadFile(b.path)
			require.NoError(t, err)
			for i := from; i < len(file); i++ {
				file[i] = 0xa5
			}
			restarted := NewStore(filepath.Join(t.TempDir(), "broadcasts"))
			require.NoError(t, os.WriteFile(restarted.path, file, 0o600))
			a.down.Store(true)
			go restarted.Copy(ctx, Upkeep{Date: time.Now, Nodes: all, Peers: func() ([]string, bool) { return []string{"a"}, true }})
			time.Sleep(time.Minute)
			_, err = restarted.List(news, 0, 10, time.Now())
			require.ErrorIs(t, err, ErrCopying)
			a.down.Store(false)
			time.Sleep(time.Minute)
			require.Len(t, summary(t, restarted, news, 0, 10, time.Now()), 2)
			require.FileExists(t, restarted.path+".damaged")
			require.NoError(t, restarted.Close())
		}
	})
}

// BenchmarkAPageOfAThousand reads one channel's, from a month of 6,000 channels.
func BenchmarkAPageOfAThousand(b *testing.B) {
	s, now := newStore(b), time.Now()
	for c := range 6000 {
		name, count := fmt.Sprint("channel-", c), uint64(90)
		if c == 0 {
			name, count = news.Name, 1000
		}
		for n := range count {
			r := merge(merge(started(n+1, &pb.BroadcastRecord_Start{}), ended(n+1, 2, "finished")), gapped(n+1, 1000*n, 2))
			r.Channel, r.Format = name, &pb.BroadcastRecord_Format{Codecs: "avc1.64002a,mp4a.40.2", Width: 1920, Height: 1080, FrameRate: 60, Kbps: 6000}
			s.Merge([]*pb.BroadcastRecord{r}, now)
		}
		if c%50 == 49 {
			require.NoError(b, s.Flush())
		}
	}
	for b.Loop() {
		page, err := s.List(news, 0, 1000, now)
		require.NoError(b, err)
		require.Len(b, page.Broadcasts, 1000)
	}
	file, err := os.Stat(s.path)
	require.NoError(b, err)
	b.ReportMetric(float64(file.Size())/1e6, "file-MB")
}
