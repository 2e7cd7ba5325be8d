package ingest_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/media/segment"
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

// BenchmarkPush times both ends of a signed push over loopback, for 50 channels at once. A streamed segment has nine chunks.
func BenchmarkPush(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	gateway := new(sink)
	server := &http.Server{Handler: httppush.New(ingest.NewServer(gateway), gateway)}
	go server.Serve(listener) //nolint:errcheck // It returns when it is closed.
	defer server.Close()
	client, senders := pushclient.NewHTTPClient(), make([]*pushclient.Sender, 50)
	for i := range senders {
		senders[i], err = pushclient.NewSender(pushclient.SenderConfig{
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

func pushInChunks(b *testing.B, sender *pushclient.Sender, data []byte, chunks int) {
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
