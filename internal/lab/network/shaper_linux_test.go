package network

import (
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/tier"
)

// A busy machine can only add delay and take away speed. So these tests try for up to a minute to see
// a link at its best, and are strict about what a link must never beat. The model's tests have the exact figures.

func quickest(t *testing.T, from, to net.Conn, goal time.Duration) time.Duration {
	var times []time.Duration
	for first := time.Now(); len(times) < 8 || slices.Min(times) >= goal && time.Since(first) < time.Minute; {
		began := time.Now()
		_, err := from.Write([]byte{1})
		require.NoError(t, err)
		require.True(t, arrives(to, 10*time.Second))
		times = append(times, time.Since(began))
	}
	return slices.Min(times)
}

func TestDelayIsInBothDirections(t *testing.T) {
	for name, c := range map[string]struct {
		from   Node
		port   int
		oneWay time.Duration
	}{
		"a distant client":    {distant, gateway.Link, 40 * time.Millisecond},
		"a distant server":    {worker, distant.Link, 40 * time.Millisecond},
		"another site":        {ledger, abroad.Link, 35 * time.Millisecond},
		"both":                {abroad, distant.Link, 75 * time.Millisecond},
		"neither":             {worker, gateway.Link, 0},
		"the lab's own calls": {Audience, distant.Link, 0},
	} {
		t.Run(name, func(t *testing.T) {
			client, server := connect(t, c.from, c.port)
			goal := c.oneWay + 20*time.Millisecond
			for _, took := range []time.Duration{quickest(t, client, server, goal), quickest(t, server, client, goal)} {
				t.Log(took)
				require.GreaterOrEqual(t, took, c.oneWay-tick)
				require.Less(t, took, goal)
			}
		})
	}
}

// flood writes to each sender until its socket has been full for a while. It returns the bits a second
// that the receivers got in all, and in their best stretch.
func flood(t *testing.T, senders, receivers []net.Conn) (overall, best float64) {
	const stretch, stretches = 500 * time.Millisecond, 4
	var got atomic.Int64
	var running sync.WaitGroup
	began := time.Now()
	errs := make([]error, len(senders))
	for i := range senders {
		_ = senders[i].SetWriteDeadline(began.Add(stretch * stretches))
		_ = receivers[i].SetReadDeadline(began.Add(stretch * stretches))
		running.Go(func() { _, errs[i] = senders[i].Write(make([]byte, 32<<20)) })
		running.Go(func() { _, _ = io.Copy(counter{&got}, receivers[i]) })
	}
	for range stretches {
		before, from := got.Load(), time.Now()
		time.Sleep(stretch)
		best = max(best, 8*float64(got.Load()-before)/time.Since(from).Seconds())
	}
	running.Wait()
	for _, err := range errs {
		require.ErrorIs(t, err, os.ErrDeadlineExceeded, "a full link holds its sender back")
	}
	return 8 * float64(got.Load()) / time.Since(began).Seconds(), best
}

type counter struct{ *atomic.Int64 }

func (c counter) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}

func TestBandwidthIsSharedByAllOfANodesConnections(t *testing.T) {
	for name, rate := range map[string]float64{"up": narrow.Shape.Up, "down": narrow.Shape.Down} {
		t.Run(name, func(t *testing.T) {
			opened, atLedger := connect(t, narrow, ledger.Link)
			atWorker, accepted := connect(t, worker, narrow.Link)
			senders, receivers := []net.Conn{opened, accepted}, []net.Conn{atLedger, atWorker}
			if name == "down" {
				senders, receivers = receivers, senders
			}
			overall, best := flood(t, senders, receivers)
			t.Logf("%.1f Mbit/s, and %.1f at best", overall/1e6, best/1e6)
			require.LessOrEqual(t, overall, rate)
			for first := time.Now(); best <= 0.7*rate && time.Since(first) < time.Minute; {
				_, best = flood(t, senders, receivers)
			}
			require.Greater(t, best, 0.7*rate)
		})
	}
}

func TestAnotherLinksCutLosesNoPacketInFlight(t *testing.T) {
	client, server := connect(t, distant, ledger.Link)
	stop, sent := make(chan struct{}), make(chan int)
	go func() {
		for n := 1; ; n++ {
			_, _ = client.Write([]byte{1}) // A failure shows as a missing byte.
			select {
			case <-stop:
				sent <- n
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	}()
	heal, err := loopback.Cut(t.Context(), []Node{worker}, []Node{gateway}, false)
	require.NoError(t, err)
	require.NoError(t, heal())
	close(stop)
	for range <-sent {
		require.True(t, arrives(server, 10*time.Second))
	}
	require.Zero(t, tcpInfo(t, server).Rcv_ooopack)
	shaper.mu.Lock()
	defer shaper.mu.Unlock()
	require.NoError(t, shaper.err)
}

// CUBIC slows down at each loss, which holds it near 1.22 packets a round trip over the root of the loss: 2 Mbit/s here.
func TestCongestionControlFeelsALossyLine(t *testing.T) {
	tier.System(t)
	if loopback == nil {
		t.Skip("a network namespace needs root")
	}
	before, err := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control")
	require.NoError(t, err)
	require.NoError(t, loopback.UseCongestion(t.Context(), "cubic"))
	defer func() { require.NoError(t, loopback.UseCongestion(t.Context(), strings.TrimSpace(string(before)))) }()
	require.ErrorContains(t, loopback.UseCongestion(t.Context(), "fastest"), "network.congestion")

	up, atGateway := connect(t, lossy, gateway.Link)
	atLossy, down := connect(t, lossy, ledger.Link)
	for _, ends := range [][2]*net.TCPConn{{up, atGateway}, {down, atLossy}} {
		overall, _ := flood(t, []net.Conn{ends[0]}, []net.Conn{ends[1]})
		t.Logf("%.1f Mbit/s", overall/1e6)
		require.Less(t, overall, 15e6)
		require.Positive(t, tcpInfo(t, ends[0]).Total_retrans)
	}
}
