// Package upload takes broadcasts that come as files of MPEG-TS under /live/: Livepeer's HTTP push, and ffmpeg's HLS upload.
//
// One gateway owns a channel's uploads, and any other forwards them to it (cells.go, route.go). The owner decides what each file is
// (rules.go), waits for its turn (queue.go), and cuts it (channel.go). The playlist group binds each position to its file,
// so that the next owner can answer a retry, or list it in the same position. A file that is not listed is kept (keep.go).
package upload

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/tombola-live/tombola/internal/ingest"
)

// Peers are the network's other gateways.
type Peers interface {
	// Heir returns the name and the base URL of one that can go on with a channel. They are empty if there is none.
	Heir(ctx context.Context, channel string) (name, url string)
	// Forward sends a request to that gateway's Server.Forwarded. It fails within about a second if the gateway is silent.
	Forward(name string, r *http.Request) (*http.Response, error)
}

// A Server is the handler of /live/. Its paths hold stream keys: do not log them.
type Server struct {
	*ingest.Server
	http.Handler
	// Forwarded takes the requests that other gateways forward. Nobody else may reach it.
	Forwarded http.Handler
	// Cells, if set before the server is used, takes the uploads of other cells' channels.
	Cells Cells

	name    string
	gateway ingest.Gateway
	peers   Peers

	// serving ends when Drain is called. broadcasts counts those that have not finished.
	serving    context.Context
	stop       context.CancelCauseFunc
	broadcasts sync.WaitGroup

	mu       sync.Mutex
	channels map[string]*channel
	// requests has a channel for each upload that is being served, which is closed when that is answered.
	requests map[*request]chan struct{}
}

// New returns the server of the gateway with this name, which is the intake's pipeline.
func New(intake *ingest.Server, gateway ingest.Gateway, name string, peers Peers) *Server {
	s := &Server{Server: intake, name: name, gateway: gateway, peers: peers, channels: map[string]*channel{}, requests: map[*request]chan struct{}{}}
	s.serving, s.stop = context.WithCancelCause(context.Background())
	intake.UploadFates = s
	s.Handler, s.Forwarded = s.routes(false), s.routes(true)
	return s
}

func (s *Server) routes(forwarded bool) http.Handler {
	mux := http.NewServeMux()
	for _, method := range []string{http.MethodPut, http.MethodPost, http.MethodDelete} {
		mux.HandleFunc(method+" /live/{key}/{name...}", func(w http.ResponseWriter, r *http.Request) { s.serve(w, r, forwarded) })
	}
	return mux
}

func (s *Server) stopping() bool { return s.serving.Err() != nil }

// Drain waits until the uploads that were taken here are decided. Their playlists stay open, and later uploads are passed on to another gateway.
func (s *Server) Drain(ctx context.Context) error {
	s.mu.Lock()
	s.stop(ingest.ErrStopping)
	s.mu.Unlock()
	done := make(chan struct{})
	go func() { s.broadcasts.Wait(); close(done) }()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("waiting for uploaded segments: %w", ctx.Err())
	}
}

// AwaitAnswers returns once the uploads that are being served now have been answered, or ctx has ended.
func (s *Server) AwaitAnswers(ctx context.Context) {
	s.mu.Lock()
	var open []chan struct{}
	for _, answered := range s.requests {
		open = append(open, answered)
	}
	s.mu.Unlock()
	for _, answered := range open {
		select {
		case <-answered:
		case <-ctx.Done():
		}
	}
}

// track counts a request for AwaitAnswers.
func (s *Server) track(r *request) (answered func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests[r] = make(chan struct{})
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		close(s.requests[r])
		delete(s.requests, r)
	}
}
