package ingest_test

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/rtmp"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

// A write is one message of one connection, and when it is due.
type write struct {
	at   time.Duration
	conn int
	data []byte
}

// messages parts what an encoder sent at the end of each frame.
func messages(b *testing.B, sent []byte) (writes []write) {
	rest, from, at := bytes.NewReader(sent), 0, time.Duration(0)
	conn, _, err := rtmp.Open(struct {
		io.Reader
		io.Writer
	}{iotest.OneByteReader(rest), io.Discard})
	require.NoError(b, err)
	for err = conn.Accept(); err == nil; {
		var frame mpegts.Frame
		_, frame, err = conn.ReadFrame()
		at = max(at, time.Duration(cmp.Or(frame.DTS, frame.PTS))*time.Millisecond/mpegts.TicksPerMs)
		writes, from = append(writes, write{at: at, data: sent[from : len(sent)-rest.Len()]}), len(sent)-rest.Len()
	}
	return append(writes, write{at: at, data: sent[from:]})
}

const (
	benchSegments, benchConnections = 10, 100
	// sendTo tells the benchmark that it is the senders' process, and their server's address.
	sendTo = "TOMBOLA_BENCH_SEND_TO"
)

// sendAll replays what an encoder sent on many connections, which start over 2 s.
func sendAll(b *testing.B, sent []byte, address string) {
	var writes []write
	conns := make([]net.Conn, benchConnections)
	for _, w := range messages(b, sent) {
		for conn := range conns {
			writes = append(writes, write{w.at + time.Duration(conn)*2*time.Second/benchConnections, conn, w.data})
		}
	}
	slices.SortStableFunc(writes, func(a, b write) int { return cmp.Compare(a.at, b.at) })
	began := time.Now()
	for _, w := range writes {
		if time.Sleep(time.Until(began.Add(w.at))); conns[w.conn] == nil {
			conn, err := net.Dial("tcp", address)
			require.NoError(b, err)
			conns[w.conn] = conn
		}
		_, _ = conns[w.conn].Write(w.data)
	}
	for _, conn := range conns {
		_, _ = io.Copy(io.Discard, conn)
	}
}

// A pacedSink follows each segment as a worker would that transcodes 2 s in 500 ms, and sums how long that takes after the trailer.
type pacedSink struct {
	sink
	after, count atomic.Int64
}

func (s *pacedSink) Submit(_ context.Context, seg ingest.Segment) (ingest.Result, error) {
	seg.Opened()
	var free time.Time
	for had := uint32(0); ; {
		now := seg.Stream.Snapshot()
		free, had = time.Now().Add(max(time.Until(free), 0)+time.Duration(now.Ms-had)*time.Millisecond/4), now.Ms
		if now.Changed != nil {
			<-now.Changed
			continue
		}
		if seg.Header.Position > 0 && now.Trailer != nil {
			s.after.Add(int64(time.Until(free)))
			s.count.Add(1)
		}
		return ingest.Result{}, now.Err
	}
}

// Start numbers each broadcast's segments from 0.
func (*pacedSink) Start(context.Context, ingest.Start) (playview.Broadcast, error) {
	return playview.Broadcast{Number: 1}, nil
}

// BenchmarkRTMP replays 20 s of 720p at 5 Mbit/s on 100 loopback connections, each message at its own time.
// It reports what a segment costs from the socket to its trailer. The senders are in another process.
func BenchmarkRTMP(b *testing.B) {
	if address := os.Getenv(sendTo); address != "" {
		sent, _ := io.ReadAll(os.Stdin)
		sendAll(b, sent, address)
		return
	}
	s := &pacedSink{sink: sink{done: make(chan struct{}, benchConnections)}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	// Each connection is a new channel, whose reservation outlives it.
	go rtmp.Serve(b.Context(), ingest.NewServerWithin(s, budget.New(16<<30)), listener) //nolint:errcheck // It ends with the benchmark.
	loop := samples.Encode(b, "loop.flv", "-f lavfi -i testsrc2=s=1280x720:r=30,noise=alls=20:allf=t -t 2 -c:v libx264 -preset ultrafast -bf 2 -b:v 6M -maxrate 6M -bufsize 1M")
	sent := record(b, samples.Encode(b, "in.flv", "-stream_loop 9 -i "+loop+" -f lavfi -i sine=r=48000 -t 20 -c:v copy -c:a aac"), listener.Addr().String())
	<-s.done

	used := func() (cpu time.Duration, sleeps int64, allocated uint64) {
		var usage syscall.Rusage
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return cpuTime(), usage.Nvcsw, memory.TotalAlloc
	}
	s.after.Store(0)
	s.count.Store(0)
	cpuBefore, sleepsBefore, allocatedBefore := used()
	for b.Loop() {
		senders := exec.CommandContext(b.Context(), os.Args[0], "-test.run=-", "-test.bench=^BenchmarkRTMP$", "-test.benchtime=1x")
		senders.Stdin, senders.Env = bytes.NewReader(sent), append(os.Environ(), sendTo+"="+listener.Addr().String())
		require.NoError(b, senders.Run())
		for range benchConnections {
			<-s.done
		}
	}
	cpu, sleeps, allocated := used()
	count := float64(b.N * benchConnections * benchSegments)
	b.ReportMetric(float64((cpu-cpuBefore).Microseconds())/count, "cpu-µs/segment")
	b.ReportMetric(float64(s.after.Load()/s.count.Load())/1e6, "work-left-ms")
	b.ReportMetric(float64(sleeps-sleepsBefore)/count, "sleeps/segment")
	b.ReportMetric(float64(allocated-allocatedBefore)/1e6/count, "MB/segment")
}
