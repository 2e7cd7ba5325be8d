package ingest_test

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/rtmp"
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

// BenchmarkRTMP replays 20 s of 720p at 6 Mbit/s on 100 loopback connections, each message at its own time.
// It reports what a segment costs from the socket to its trailer. The thread that sends is not counted.
func BenchmarkRTMP(b *testing.B) {
	const segments, connections = 10, 100
	s := &sink{done: make(chan struct{}, connections)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	// Each connection is a new channel, whose reservation outlives it.
	go rtmp.Serve(b.Context(), ingest.NewServerWithin(s, budget.New(16<<30)), listener) //nolint:errcheck // It ends with the benchmark.
	loop := samples.Encode(b, "loop.flv", "-f lavfi -i testsrc2=s=1280x720:r=30,noise=alls=20:allf=t -t 2 -c:v libx264 -preset ultrafast -bf 2 -b:v 6M -maxrate 6M -bufsize 1M")
	file := samples.Encode(b, "in.flv", "-stream_loop 9 -i "+loop+" -f lavfi -i sine=r=48000 -t 20 -c:v copy -c:a aac")
	var writes []write
	for _, w := range messages(b, record(b, file, listener.Addr().String())) {
		for conn := range connections {
			writes = append(writes, write{w.at + time.Duration(conn)*2*time.Second/connections, conn, w.data})
		}
	}
	slices.SortStableFunc(writes, func(a, b write) int { return cmp.Compare(a.at, b.at) })
	<-s.done

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	used := func() (cpu time.Duration, sleeps int64, allocated uint64) {
		var all, own syscall.Rusage
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		_, _ = syscall.Getrusage(syscall.RUSAGE_SELF, &all), syscall.Getrusage(syscall.RUSAGE_THREAD, &own)
		return time.Duration(all.Utime.Nano() + all.Stime.Nano() - own.Utime.Nano() - own.Stime.Nano()), all.Nvcsw - own.Nvcsw, memory.TotalAlloc
	}
	cpuBefore, sleepsBefore, allocatedBefore := used()
	for b.Loop() {
		sockets := make([]int, connections)
		for i := range sockets {
			sockets[i], err = syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
			require.NoError(b, err)
			require.NoError(b, syscall.SetsockoptInt(sockets[i], syscall.IPPROTO_TCP, syscall.TCP_NODELAY, 1))
			require.NoError(b, syscall.Connect(sockets[i], &syscall.SockaddrInet4{Port: listener.Addr().(*net.TCPAddr).Port, Addr: [4]byte{127, 0, 0, 1}}))
		}
		// It sleeps and writes in the kernel, so that it causes the Go scheduler no work.
		began := time.Now()
		for _, w := range writes {
			if wait := time.Until(began.Add(w.at)); wait > 0 {
				_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(wait))), nil)
			}
			_, _ = syscall.Write(sockets[w.conn], w.data)
		}
		for range connections {
			<-s.done
		}
		for _, socket := range sockets {
			_ = syscall.Close(socket)
		}
	}
	cpu, sleeps, allocated := used()
	count := float64(b.N * connections * segments)
	b.ReportMetric(float64((cpu-cpuBefore).Microseconds())/count, "cpu-µs/segment")
	b.ReportMetric(float64(sleeps-sleepsBefore)/count, "sleeps/segment")
	b.ReportMetric(float64(allocated-allocatedBefore)/1e6/count, "MB/segment")
}
