package httppush

import (
	"io"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

func (s *server) pushPreview(w http.ResponseWriter, r *http.Request) {
	progress := s.startProgress(w, r)
	defer progress.stop()
	err := s.preview(w, r, progress)
	if progress.stop(); err != nil {
		ingest.Refuse(w, err)
	}
}

func (s *server) preview(w http.ResponseWriter, r *http.Request, content io.Reader) error {
	from, err := s.authorizePush(w, r)
	if err != nil {
		return err
	}
	if err := s.Limits.AllowStart("previews of "+from.Channel, time.Now()); err != nil {
		return err
	}
	var body push.Preview
	media, err := readJSON(content, &body)
	if err != nil {
		return err
	}
	first, release, err := s.readPreview(from.Channel, &body, media)
	defer release()
	if err != nil {
		return err
	}
	return s.Preview(r.Context(), &from.Request, *first)
}
