// Package httppush takes the segments that a publisher has signed, under /push/, and those of ingest processes.
package httppush

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// A body that takes longer than this to arrive is a gap anyway.
const pushBodyTimeout = deadlines.Answer

type server struct {
	*ingest.Server
	gateway ingest.Gateway
	// encoders is nil for publishers.
	encoders Encoders
	// incarnation and began make up the clock that publishers are shown.
	incarnation string
	began       time.Time
}

func newServer(intake *ingest.Server, gateway ingest.Gateway) *server {
	return &server{Server: intake, gateway: gateway, incarnation: rand.Text()[:10], began: time.Now()}
}

// A Gateway can also take a channel back.
type Gateway interface {
	ingest.Gateway
	// Welcome keeps room for a channel that is doing well elsewhere, or says why it should stay there.
	Welcome(ctx context.Context, channel string) error
}

// New returns the handler of /push/. The gateway is the intake's pipeline.
func New(intake *ingest.Server, gateway Gateway) http.Handler {
	s := newServer(intake, gateway)
	mux := http.NewServeMux()
	for path, handler := range map[string]http.HandlerFunc{
		push.PathStart: s.pushStart, push.PathClock: s.pushClock, push.PathSegment: s.pushSegment, push.PathEnd: s.pushEnd,
		push.PathRoom: s.pushRoom, push.PathTracks: s.pushTracks, push.PathPreview: s.pushPreview, push.PathKeep: s.pushKeep,
		push.PathWelcome: s.pushWelcome(gateway),
	} {
		mux.HandleFunc("POST "+path, handler)
	}
	if intake.ReportEncoders != nil {
		mux.HandleFunc("POST "+push.PathEncoders, s.pushReports)
	}
	mux.HandleFunc("/push/v1/", func(w http.ResponseWriter, _ *http.Request) {
		ingest.Refuse(w, fmt.Errorf("%w request: this gateway takes only /push/v2; upgrade `tombola publish`", ingest.ErrMalformed))
	})
	return mux
}

func (s *server) authorizePush(w http.ResponseWriter, r *http.Request) (from sender, err error) {
	defer func() {
		if err == nil {
			from.terms = s.KeepTerms(from.Channel)
		}
	}()
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(pushBodyTimeout))
	if s.delegated() {
		return s.authorizeEncoder(r)
	}
	key, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !ok {
		return sender{}, fmt.Errorf("%w: send the stream key as a bearer token", ingest.ErrUnauthorized)
	}
	request := ingest.Request{StreamKey: key, Protocol: ingest.ProtocolPush, Remote: r.RemoteAddr}
	err = s.Authorize(r.Context(), &request)
	return sender{Request: request}, err
}

func (s *server) pushClock(w http.ResponseWriter, _ *http.Request) {
	s.showClock(w)
	w.WriteHeader(http.StatusNoContent)
}

func (s *server) pushRoom(w http.ResponseWriter, r *http.Request) {
	from, err := s.authorizePush(w, r)
	if err == nil {
		err = s.gateway.CheckRoom(&proof.Header{Channel: from.Channel})
		s.showKeepTerms(w, from, err) // In an overload, a sender asks nothing else.
	}
	if err != nil {
		s.refuse(w, err)
		return
	}
	if asked := r.Header.Get(push.HeaderBacklog); asked != "" {
		segments, err := strconv.ParseUint(asked, 10, 16)
		if err != nil {
			s.refuse(w, fmt.Errorf("%w request: %s must be a number of segments", ingest.ErrMalformed, push.HeaderBacklog))
			return
		}
		w.Header().Set(push.HeaderBacklog, strconv.Itoa(s.Pipeline.ReserveBacklog(r.Context(), from.Request, int(segments))))
	}
	s.pushClock(w, r)
}

func (s *server) pushWelcome(gateway Gateway) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		from, err := s.authorizePush(w, r)
		if err == nil {
			err = gateway.Welcome(r.Context(), from.Channel)
		}
		if err != nil {
			s.refuse(w, err)
			return
		}
		s.pushClock(w, r)
	}
}

func (s *server) pushTracks(w http.ResponseWriter, r *http.Request) {
	from, err := s.authorizePush(w, r)
	if err != nil {
		s.refuse(w, err)
		return
	}
	var tracks push.Tracks
	tracks.Video, tracks.Audio = s.TracksOnAir(r.Context(), from.Channel)
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(tracks) // It fails only if the publisher has left.
}

func (s *server) showClock(w http.ResponseWriter) {
	w.Header()[push.HeaderClock] = []string{push.Reading{Run: s.incarnation, Since: time.Since(s.began)}.String()}
	delete(w.Header(), push.HeaderGrace)
	if grace := s.gateway.Grace(); grace > 0 {
		w.Header()[push.HeaderGrace] = []string{strconv.FormatInt(grace.Milliseconds(), 10)}
	}
}
