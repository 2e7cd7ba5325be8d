// Package upload takes broadcasts that come as files of MPEG-TS under /live/: Livepeer's HTTP push, and ffmpeg's HLS upload.
package upload

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/tombola-live/tombola/internal/ingest"
)

// A Server is the handler of /live/. Its paths hold stream keys: do not log them.
type Server struct {
	*ingest.Server
	*http.ServeMux

	// uploading ends when Drain is called. uploaded counts the broadcasts.
	uploading     context.Context
	stopUploading context.CancelCauseFunc
	uploaded      sync.WaitGroup

	mu        sync.Mutex
	uploaders map[string]*uploader // by stream key
}

// New returns a server that begins its broadcasts at intake.
func New(intake *ingest.Server) *Server {
	s := &Server{Server: intake, ServeMux: http.NewServeMux(), uploaders: map[string]*uploader{}}
	s.uploading, s.stopUploading = context.WithCancelCause(context.Background())
	for _, method := range []string{http.MethodPut, http.MethodPost, http.MethodDelete} {
		s.HandleFunc(method+" /live/{key}/{name...}", s.upload)
	}
	return s
}

// Drain refuses further uploads, and waits until what they brought is decided.
// Their playlists stay open, for another gateway to go on with.
func (s *Server) Drain(ctx context.Context) error {
	s.mu.Lock()
	s.stopUploading(ingest.ErrStopping)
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
