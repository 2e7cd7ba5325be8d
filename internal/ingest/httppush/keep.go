package httppush

import (
	"fmt"
	"net/http"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// pushKeep takes the source of a segment that was not listed. Its refusals are not counted as a segment's.
func (s *server) pushKeep(w http.ResponseWriter, r *http.Request) {
	if err := s.takeKeptSource(w, r); err != nil {
		ingest.WriteRefusal(w, err, "")
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (s *server) takeKeptSource(w http.ResponseWriter, r *http.Request) error {
	from, err := s.authorizePush(w, r)
	if err != nil {
		return err
	}
	if s.Keeper == nil {
		return fmt.Errorf("%w: it keeps no sources", ingest.ErrUnavailable)
	}
	if err := s.Limits.Acquire(from.Channel); err != nil {
		return err
	}
	defer s.Limits.Release(from.Channel)
	memory := s.Memory.Hold("/kept/" + from.Channel) // It must not take the room that is reserved for the channel's live video.
	b := &body{server: s, records: push.Reader{Body: r.Body}, memory: memory, stream: segment.New(0, 0)}
	defer b.memory.Release()
	trailer, mediaBytes, err := b.begin()
	switch {
	case err != nil:
		return err
	case trailer == nil:
		return malformed("a source that is to be kept must come as a trailer alone")
	}
	if err := b.readMedia(mediaBytes, 0, int(mediaBytes)); err != nil {
		return err
	}
	return s.Keeper.KeepSource(r.Context(), ingest.KeptSource{
		Source: trailer.Source, Data: b.data, Delegated: s.delegated(), Terms: r.Header.Get(push.HeaderKeep), Encoder: from.Request,
	})
}
