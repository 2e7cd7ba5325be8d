package ingest

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

var errStopping = fmt.Errorf("%w: it is stopping; connect to another", ErrUnavailable)

// A Server takes broadcasts in by every protocol, for one Pipeline.
type Server struct {
	pipeline Pipeline
	limits   limits
	memory   *budget.Budget
	// run and began make up the clock that publishers are shown.
	run   string
	began time.Time

	// uploading ends when Drain is called. uploaded counts the broadcasts that came by upload.
	uploading     context.Context
	stopUploading context.CancelCauseFunc
	uploaded      sync.WaitGroup

	mu sync.Mutex
	// onAir has each channel's newest broadcast that is cut here.
	onAir     map[string]*broadcast
	uploaders map[string]*uploader // by stream key
}

// NewServer returns a server that feeds p, with a memory budget of its own.
func NewServer(p Pipeline) *Server { return NewServerWithin(p, budget.New(defaultMemory)) }

// NewServerWithin returns a server that feeds p, and counts all that it holds against memory.
func NewServerWithin(p Pipeline, memory *budget.Budget) *Server {
	s := &Server{pipeline: p, memory: memory, run: rand.Text()[:10], began: time.Now(), onAir: map[string]*broadcast{}, uploaders: map[string]*uploader{}}
	s.limits.seatStrangers(memory)
	s.uploading, s.stopUploading = context.WithCancelCause(context.Background())
	return s
}

// Handler serves /live/ and /push/. Paths under /live/ hold stream keys: do not log them.
func (s *Server) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+push.PathStart, s.pushStart)
	mux.HandleFunc("POST "+push.PathClock, s.pushClock)
	mux.HandleFunc("POST "+push.PathSegment, s.pushSegment)
	mux.HandleFunc("POST "+push.PathEnd, s.pushEnd)
	for _, method := range []string{http.MethodPut, http.MethodPost, http.MethodDelete} {
		mux.HandleFunc(method+" /live/{key}/{name...}", s.upload)
	}
	return mux
}

// Drain refuses further uploads to /live/, and waits until what they brought is decided.
// Their playlists stay open, for another gateway to go on with.
func (s *Server) Drain(ctx context.Context) error {
	s.mu.Lock()
	s.stopUploading(errStopping)
	s.mu.Unlock()
	done := make(chan struct{})
	go func() { s.uploaded.Wait(); close(done) }()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("waiting for uploaded segments: %w", ctx.Err())
	}
}
