package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// Frames are numbered by their timestamps. A channel's n-th sender begins at n times runSegments of the clip.
const (
	runSegments = 500
	runTicks    = runSegments * clip.SegmentMs * mpegts.TicksPerMs
	clipPace    = clip.SegmentMs * time.Millisecond
)

var waysSeed = flag.Uint64("ways-seed", 0, "the seed of the senders and the faults in the test of every way in")

var waysIn = []string{"upload", "rtmp", "srt", "publisher"}

// A stage is a channel, its senders in turn, and all that a viewer has seen of it.
type stage struct {
	channel
	*viewer
	// ways has each sender's.
	ways []string

	mu           sync.Mutex
	shown        []shownSegment // by position
	acknowledged []mpegts.Time
}

// A shownSegment has no pictures if it is a gap in every rendition.
type shownSegment struct {
	pictures []mpegts.Time
	seconds  float64
}

// look fetches what is new at a gateway, and reports whether that was all.
func (s *stage) look(g *cluster.Node) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if status := getStatus(beside(g.PlaylistURL(s.Name), "240p.m3u8")); status != http.StatusOK {
		return status == http.StatusNotFound && len(s.shown) == 0
	}
	var renditions [][]entry
	for _, rung := range proof.DefaultLadder() {
		entries, err := s.read(g, rung.Name)
		if err != nil {
			return false
		}
		renditions = append(renditions, entries)
	}
	for _, e := range renditions[0] {
		if int(e.position) != len(s.shown) {
			continue
		}
		for _, entries := range renditions {
			if other := entries[e.position-entries[0].position]; e.gap {
				e = other
			}
		}
		var segment shownSegment
		if !e.gap {
			data, err := s.get(g, e.uri)
			if err != nil {
				return false
			}
			segment.pictures = pictureTimes(s.n.t, data)
			segment.seconds, _ = strconv.ParseFloat(e.duration[:len(e.duration)-1], 64)
		}
		s.shown = append(s.shown, segment)
	}
	return true
}

func getStatus(url string) int {
	response, err := (&http.Client{Timeout: time.Second}).Head(url) //nolint:noctx // The client has a timeout.
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// segmentsOf counts those that are listed of a sender's.
func (s *stage) segmentsOf(run int) (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, segment := range s.shown {
		if len(segment.pictures) > 0 && int(segment.pictures[0]/runTicks) == run {
			count++
		}
	}
	return count
}

// send starts the channel's next sender.
func (s *stage) send(way string, gateway int) (stop func()) {
	t, g, first := s.n.t, s.n.Gateways[gateway], uint64(len(s.ways))*runSegments+1
	s.ways = append(s.ways, way)
	ctx, cancel := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	if way == "upload" {
		sending.Go(func() { s.upload(ctx, first, gateway) })
		return func() { cancel(); sending.Wait() }
	}
	cmd := s.n.publisher(s.channel)
	if output := map[string][]string{"rtmp": {"flv", g.RTMPURL(s.StreamKey)}, "srt": {"mpegts", g.SRTURL(s.StreamKey)}}[way]; output != nil {
		cmd = exec.Command("ffmpeg", append([]string{"-v", "error", "-analyzeduration", "500000", "-copyts", "-f", "mpegts", "-i", "-", "-c", "copy", "-f"}, output...)...)
	}
	input, feed, err := os.Pipe()
	require.NoError(t, err)
	cmd.Stdin = input
	process := background(t, cmd)
	input.Close()
	sending.Go(func() { feedClip(ctx, feed, first) })
	return func() { cancel(); process.Kill(); sending.Wait(); feed.Close() }
}

func sleepUntil(ctx context.Context, at time.Time) bool {
	select {
	case <-time.After(time.Until(at)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func feedClip(ctx context.Context, w io.Writer, first uint64) {
	const pieces = 10
	for at, i := time.Now(), first; ; i++ {
		data := clip.Segment(i)
		for piece := range pieces {
			at = at.Add(clipPace / pieces)
			if _, err := w.Write(data[len(data)*piece/pieces : len(data)*(piece+1)/pieces]); err != nil || !sleepUntil(ctx, at) {
				return
			}
		}
	}
}

// upload sends each file up to three times, and turns to the next gateway after a failure. It takes no refusal as a cause to stop.
func (s *stage) upload(ctx context.Context, first uint64, gateway int) {
	client := &http.Client{Timeout: 2500 * time.Millisecond, Transport: &http.Transport{DisableKeepAlives: true}}
	for began, i := time.Now(), uint64(0); sleepUntil(ctx, began.Add(time.Duration(i)*clipPace)); i++ {
		data := clip.Segment(first + i)
		for try := 0; try < 3 && ctx.Err() == nil; try++ {
			status, url := 0, fmt.Sprintf("%s/live/%s/%d.ts", s.n.Gateways[gateway].URL(), s.StreamKey, i)
			request, _ := http.NewRequestWithContext(ctx, http.MethodPut, url, bytes.NewReader(data))
			var cause []byte
			if response, err := client.Do(request); err == nil {
				status = response.StatusCode
				cause, _ = io.ReadAll(response.Body)
				response.Body.Close()
			}
			s.n.t.Logf("%s %s: sender %d's file %d got %d at %s %s", time.Now().Format("04:05.000"), s.Name, first/runSegments, i, status, s.n.Gateways[gateway].Name, bytes.TrimSpace(cause))
			if status == http.StatusOK {
				s.mu.Lock()
				s.acknowledged = append(s.acknowledged, pictureTimes(s.n.t, data)...)
				s.mu.Unlock()
			}
			if status != 0 && status != http.StatusServiceUnavailable {
				break
			}
			gateway = (gateway + 1) % len(s.n.Gateways)
		}
	}
}

// perform replaces the sender again and again, and at last keeps one until it is listed. Half of those that were on air go on beside their successors for a while.
func (s *stage) perform(faults context.Context, dice *rand.Rand, ways []string) {
	next := func() func() { return s.send(ways[dice.IntN(len(ways))], dice.IntN(len(s.n.Gateways))) }
	stop := next()
	for sleepUntil(faults, time.Now().Add(time.Duration(3+dice.IntN(10))*time.Second)) {
		// An uploader's files 0 and 1 are a new encoder's, and so is a connection that was held up.
		if stopOld := stop; dice.IntN(2) == 0 && s.segmentsOf(len(s.ways)-1) >= 3 {
			stop = next()
			time.Sleep(5 * time.Second)
			stopOld()
		} else {
			stopOld()
			time.Sleep(clipPace)
			stop = next()
		}
	}
	defer func() { stop() }()
	// ffmpeg gives up if a gateway that has only just come back refuses it, so it is started again.
	for range 5 {
		stop()
		time.Sleep(clipPace)
		stop = next()
		for until := time.Now().Add(20 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
			if s.segmentsOf(len(s.ways)-1) >= 2 {
				return
			}
		}
	}
	s.n.t.Errorf("%s lists no sender, though the faults are over; its senders were %v", s.Name, s.ways)
}

func (s *stage) check() {
	t, last, seconds, hasGap, listed := s.n.t, mpegts.Time(0), 0.0, false, map[mpegts.Time]bool{}
	for position, segment := range s.shown {
		hasGap = hasGap || len(segment.pictures) == 0
		for _, at := range segment.pictures {
			require.Greater(t, at, last, "%s/%d has a frame again, or after a later one; its senders were %v", s.Name, position, s.ways)
			// These lose nothing on their way in, but the last B-frames of one that is killed. An uploader is told what it has lost.
			if way := s.ways[at/runTicks]; (way == "rtmp" || way == "publisher") && last > 0 && at/runTicks == last/runTicks && !hasGap {
				require.Less(t, at.Sub(last), int64(500*mpegts.TicksPerMs), "%s/%d lacks frames by %s, and has no gap", s.Name, position, way)
			}
			last, hasGap, listed[at] = at, false, true
		}
		seconds += segment.seconds
	}
	for _, at := range s.acknowledged {
		require.True(t, listed[at], "%s's frame at %d got 200, and is not listed", s.Name, at)
	}
	var usage struct{ Seconds float64 }
	eventually(t, s.Name+"'s usage to be as much as was listed", func() bool {
		s.n.tombola("channel", "usage", s.Name, "--json").into(&usage)
		return usage.Seconds > seconds-0.01
	})
	require.InDelta(t, seconds, usage.Seconds, 0.01, s.Name)
	t.Logf("%s: %d frames of %v are listed, and %d were acknowledged", s.Name, len(listed), s.ways, len(s.acknowledged))
}

func TestEveryWayInListsEachFrameOnceAndInOrderThroughFaults(t *testing.T) {
	t.Parallel()
	seed := *waysSeed
	n := startNetwork(t, cluster.Spec{Gateways: 3, Settings: map[cluster.Role]cluster.Settings{cluster.Gateway: {"window": "10m"}}})
	faults, endFaults := context.WithCancel(t.Context())
	var stages []*stage
	var senders sync.WaitGroup
	defer senders.Wait()
	defer endFaults()
	var healthy atomic.Pointer[cluster.Node]
	healthy.Store(n.Gateways[0])
	for i, ways := range [][]string{waysIn[:1], waysIn[:1], waysIn[1:2], waysIn[2:3], waysIn[3:], waysIn, waysIn} {
		name := fmt.Sprint("stage-", i)
		s := &stage{channel: n.createChannel(name), viewer: n.viewer(name)}
		stages = append(stages, s)
		defer repeat(t, 500*time.Millisecond, func() { s.look(healthy.Load()) })()
		senders.Go(func() { s.perform(faults, rand.New(rand.NewPCG(seed, uint64(i+1))), ways) })
	}
	seeAll := func() {
		for _, s := range stages {
			eventually(t, "all of "+s.Name+" to be seen", func() bool { return s.look(healthy.Load()) })
		}
	}

	dice := rand.New(rand.NewPCG(seed, 0))
	for _, fault := range dice.Perm(6) {
		time.Sleep(time.Duration(2+dice.IntN(4)) * time.Second)
		i := dice.IntN(len(n.Gateways))
		g := n.Gateways[i]
		healthy.Store(n.Gateways[(i+1)%len(n.Gateways)])
		seeAll() // Older segments may be short of a copy since the last fault.
		t.Logf("%s: fault %d at %s", time.Now().Format("04:05.000"), fault, g.Name)
		switch fault {
		case 0:
			require.NoError(t, g.Stop(bounded(t)))
			require.NoError(t, cluster.Start(bounded(t), g))
		case 1:
			g.Kill()
			time.Sleep(time.Second)
			require.NoError(t, cluster.Start(bounded(t), g))
		default:
			g.Pause()
			time.Sleep(time.Duration(fault-2)*2*time.Second + time.Duration(500+dice.IntN(1500))*time.Millisecond)
			g.Resume()
		}
	}
	endFaults()
	senders.Wait()
	for _, s := range stages {
		n.tombola("channel", "end", s.Name).ok()
	}
	seeAll()
	for _, s := range stages {
		s.mu.Lock()
		s.check()
		s.mu.Unlock()
	}
}
