package ingest_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/ingest/rtmp"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/proof"
)

// A sink takes any key as a channel of its own, and lists every segment at once.
type sink struct {
	pipeline
	done chan struct{}
}

func (s *sink) Authorize(_ context.Context, r ingest.Request) (string, error) {
	if r.Protocol == ingest.ProtocolRTMP {
		return r.Remote, nil
	}
	return ingest.ChannelOf(r.StreamKey), nil
}

func (s *sink) Submit(ctx context.Context, seg ingest.Segment) (ingest.Result, error) {
	seg.Opened()
	_, err := seg.Await(ctx)
	return ingest.Result{}, err
}

func (s *sink) End(context.Context, string, uint64, proof.Position) error {
	s.done <- struct{}{}
	return nil
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// record returns what ffmpeg sends to publish a file.
func record(b testing.TB, path, server string) []byte {
	tap, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer tap.Close()
	recorded := make(chan []byte, 1)
	go func() {
		var sent bytes.Buffer
		defer func() { recorded <- sent.Bytes() }()
		near, err := tap.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		if far, err := net.Dial("tcp", server); err == nil {
			defer far.Close()
			go io.Copy(near, far) //nolint:errcheck // It ends with the connections.
			_, _ = io.Copy(io.MultiWriter(&sent, far), near)
		}
	}()
	samples.FFmpeg(b, "-i", path, "-c", "copy", "-f", "flv", "rtmp://"+tap.Addr().String()+"/live/"+key)
	return <-recorded
}

// BenchmarkRTMP replays 10 s of 720p at 6 Mbit/s on 100 loopback connections, from the socket
// to the segment. The CPU time includes the senders' writes. "paced" sends in real time, 30 writes a second.
func BenchmarkRTMP(b *testing.B) {
	const seconds, connections = 10, 100
	s := &sink{done: make(chan struct{}, connections)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	// Each connection is a new channel, whose reservation outlives it.
	go rtmp.Serve(b.Context(), ingest.NewServerWithin(s, budget.New(16<<30)), listener) //nolint:errcheck // It ends with the benchmark.
	sent := record(b, samples.Encode(b, "in.flv", "-f lavfi -i testsrc2=s=1280x720:r=30,noise=alls=20:allf=t -f lavfi -i sine=r=48000 -t 10 "+
		"-c:v libx264 -preset ultrafast -bf 2 -g 60 -b:v 6M -maxrate 6M -bufsize 3M -c:a aac"), listener.Addr().String())
	<-s.done

	for name, pause := range map[string]time.Duration{"flat-out": 0, "paced": time.Second / 30} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(connections * len(sent)))
			began := cpuTime()
			for b.Loop() {
				for range connections {
					conn, err := net.Dial("tcp", listener.Addr().String())
					require.NoError(b, err)
					go func() {
						defer conn.Close()
						for i := range 30 * seconds {
							_, _ = conn.Write(sent[i*len(sent)/(30*seconds) : (i+1)*len(sent)/(30*seconds)])
							time.Sleep(pause)
						}
						_, _ = io.Copy(io.Discard, conn)
					}()
				}
				for range connections {
					<-s.done
				}
			}
			b.ReportMetric(float64(b.N*connections*seconds)/(cpuTime()-began).Seconds(), "channels/core")
		})
	}
}

// BenchmarkPush times both ends of a signed push over loopback, for 50 channels at once. A streamed segment has nine chunks.
func BenchmarkPush(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	server := &http.Server{Handler: httppush.New(ingest.NewServer(&sink{}))}
	go server.Serve(listener) //nolint:errcheck // It returns when it is closed.
	defer server.Close()
	client, senders := publisher.NewHTTPClient(), make([]*publisher.Sender, 50)
	for i := range senders {
		senders[i], err = publisher.NewSender(publisher.SenderConfig{
			Client: client, Gateways: []string{"http://" + listener.Addr().String()}, StreamKey: fmt.Sprint("show-", i, ".secret"), Signer: proof.NewSigner(),
		})
		require.NoError(b, err)
	}
	for _, size := range []int{8 << 10, 1500_000} {
		for _, chunks := range []int{1, 9} {
			b.Run(fmt.Sprintf("bytes=%d/chunks=%d", size, chunks), func(b *testing.B) {
				data, began := make([]byte, size), cpuTime()
				for b.Loop() {
					var pushes sync.WaitGroup
					for _, sender := range senders {
						pushes.Go(func() { pushInChunks(b, sender, data, chunks) })
					}
					pushes.Wait()
				}
				b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(b.N*len(senders)), "cpu-µs/segment")
			})
		}
	}
}

func pushInChunks(b *testing.B, sender *publisher.Sender, data []byte, chunks int) {
	stream := segment.New(2000, 0)
	add := func(n int) {
		if stream.Adopt(data[:len(data)*n/chunks]); n < chunks {
			stream.Append(nil, uint32(n), uint32(n*250-125))
		} else {
			stream.End(nil, segment.Trailer{Source: proof.Source{Frames: uint32(n), DurationMs: 2000}, Ingested: time.Now()})
		}
	}
	add(1)
	go func() {
		for n := 2; n <= chunks; n++ {
			time.Sleep(25 * time.Millisecond)
			add(n)
		}
	}()
	_, err := sender.Stream(b.Context(), proof.Header{Time: 1, FrameRate: 4500, NominalMs: 2000}, stream, nil)
	assert.NoError(b, err)
}
