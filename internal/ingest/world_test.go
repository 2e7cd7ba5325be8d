package ingest_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/ingest/ingesttest"
	"github.com/tombola-live/tombola/internal/ingest/rtmp"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/internal/ingest/upload"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/proof"
)

const key, rotatedKey = "show.opensesame", "show.rotated"

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

type submitted struct {
	ingest.Segment
	ingest.Whole
}

// A pipeline has one channel. It fences as a playlist does, and keeps the segments that it lists.
type pipeline struct {
	ingesttest.Lenient
	// header and submit, if set, run at a segment's first frame and at its trailer, and may refuse.
	header func(ingest.Segment) error
	submit func(submitted) error
	// gap, if set, is why every segment becomes one.
	gap string
	// startTakes delays the start of a broadcast.
	startTakes time.Duration

	mu       sync.Mutex
	revoked  bool
	refusal  error
	current  playview.Broadcast
	sessions []uint64
	segments []submitted
	ends     []proof.Position
}

func (p *pipeline) Authorize(_ context.Context, r ingest.Request) (string, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.StreamKey != key && r.StreamKey != rotatedKey || p.revoked {
		return "", fmt.Errorf("%w: wrong stream key", ingest.ErrUnauthorized)
	}
	return ingest.ChannelOf(r.StreamKey), nil
}

func (p *pipeline) Start(_ context.Context, s ingest.Start) (playview.Broadcast, error) {
	time.Sleep(p.startTakes)
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.Session != 0 && slices.Contains(p.sessions, s.Session) {
		return playview.Broadcast{}, playview.ErrReplayed
	}
	p.sessions = append(p.sessions, s.Session)
	p.current.Number++
	return p.current, nil
}

func (p *pipeline) Submit(ctx context.Context, arriving ingest.Segment) (ingest.Result, error) {
	return p.submitWith(ctx, arriving, func() error { return nil })
}

// submitWith lists a segment only if decide agrees.
func (p *pipeline) submitWith(ctx context.Context, arriving ingest.Segment, decide func() error) (ingest.Result, error) {
	if p.header != nil {
		if err := p.header(arriving); err != nil {
			return ingest.Result{}, err
		}
	}
	whole, err := arriving.Await(ctx)
	if err != nil {
		return ingest.Result{}, err
	}
	s := submitted{arriving, whole}
	if p.submit != nil {
		if err := p.submit(s); err != nil {
			return ingest.Result{}, err
		}
	}
	p.mu.Lock()
	refusal := p.refusal
	p.mu.Unlock()
	if refusal == nil {
		refusal = decide()
	}
	if refusal != nil {
		return ingest.Result{}, refusal
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.Source.Broadcast != p.current.Number {
		return ingest.Result{}, playview.ErrFenced
	}
	p.current.Next = max(p.current.Next, s.Source.Position+1)
	if p.gap != "" {
		return ingest.Result{Gap: true, Cause: p.gap}, nil
	}
	p.segments = append(p.segments, s)
	name := fmt.Appendf(nil, "[%d]", s.Source.Position)
	return ingest.Result{Renditions: []ingest.Output{{Name: "source", Data: s.Data}, {Name: "name", Data: name}}}, nil
}

func (p *pipeline) End(_ context.Context, _ string, _ uint64, next proof.Position) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ends = append(p.ends, next)
	return nil
}

func (p *pipeline) listed() []submitted {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.SortedFunc(slices.Values(p.segments), func(a, b submitted) int { return int(a.Source.Position) - int(b.Source.Position) })
}

func (p *pipeline) ended() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.ends) > 0
}

func (p *pipeline) frames() (total int) {
	for _, s := range p.listed() {
		total += int(s.Source.Frames)
	}
	return total
}

// A world is a server on every protocol.
type world struct {
	*pipeline
	server          *ingest.Server
	http, rtmp, srt string
	// stop drains the server.
	stop func()
}

func newWorld(t testing.TB, p *pipeline) *world {
	tier.System(t)
	memory := budget.New(1 << 30)
	gateway := member{newGroup(p), 1}
	w := &world{pipeline: p, server: ingest.NewServerWithin(gateway, memory)}
	uploads := serveAt(w.server, gateway)
	web := httptest.NewServer(routes(uploads))
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	udp, err := srt.Listen("127.0.0.1:0")
	require.NoError(t, err)
	w.http, w.rtmp, w.srt = web.URL, tcp.Addr().String(), udp.Addr().String()

	ctx, cancel := context.WithCancel(context.Background())
	errs := make(chan error, 2)
	go func() { errs <- rtmp.Serve(ctx, w.server, tcp) }()
	go func() { errs <- srt.Serve(ctx, w.server, udp) }()
	w.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, uploads.Drain(context.Background()))
		require.NoError(t, <-errs)
		require.NoError(t, <-errs)
		web.Close()
		// Only an uploader's history, of 64 KiB, outlives its broadcast.
		await(t, "the memory to come back", func() bool { return memory.Used() == 0 || memory.Used() == 64<<10 })
	})
	t.Cleanup(w.stop)
	return w
}

func routes(uploads *upload.Server) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/live/", uploads)
	mux.Handle("/push/", httppush.New(uploads.Server, uploads.Pipeline.(httppush.Gateway)))
	return mux
}

func (w *world) rtmpURL(key string) string { return "rtmp://" + w.rtmp + "/live/" + key }

func await(t testing.TB, what string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 5*time.Millisecond, "waiting for %s", what)
}

// ffmpegFails runs ffmpeg, which must fail, and returns its complaints.
func ffmpegFails(t *testing.T, arguments ...string) string {
	t.Helper()
	tier.System(t)
	output, err := exec.CommandContext(t.Context(), "ffmpeg", append([]string{"-v", "warning", "-nostdin"}, arguments...)...).CombinedOutput()
	require.Error(t, err, "%s", output)
	return string(output)
}

func read(t testing.TB, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}
