// Package httppush takes the segments that a publisher has signed, under /push/.
package httppush

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// A body that takes longer than this to arrive is a gap anyway.
const pushBodyTimeout = 10 * time.Second

type server struct {
	*ingest.Server
	// incarnation and began make up the clock that publishers are shown.
	incarnation string
	began       time.Time
}

// New returns the handler of /push/.
func New(intake *ingest.Server) http.Handler {
	s := &server{Server: intake, incarnation: rand.Text()[:10], began: time.Now()}
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+push.PathStart, s.pushStart)
	mux.HandleFunc("POST "+push.PathClock, s.pushClock)
	mux.HandleFunc("POST "+push.PathSegment, s.pushSegment)
	mux.HandleFunc("POST "+push.PathEnd, s.pushEnd)
	return mux
}

func (s *server) authorizePush(w http.ResponseWriter, r *http.Request) (ingest.Request, string, error) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(pushBodyTimeout))
	key, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !ok {
		return ingest.Request{}, "", fmt.Errorf("%w: send the stream key as a bearer token", ingest.ErrUnauthorized)
	}
	request := ingest.Request{StreamKey: key, Protocol: ingest.ProtocolPush, Remote: r.RemoteAddr}
	channel, err := s.Pipeline.Authorize(r.Context(), request)
	return request, channel, err
}

func readJSON(r *http.Request, into any) error {
	if err := json.NewDecoder(io.LimitReader(r.Body, 1024)).Decode(into); err != nil {
		return fmt.Errorf("%w request body: %w", ingest.ErrMalformed, err)
	}
	return nil
}

func (s *server) pushStart(w http.ResponseWriter, r *http.Request) {
	broadcast, err := s.startSigned(w, r)
	if err != nil {
		ingest.Refuse(w, err)
		return
	}
	s.showClock(w)
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(broadcast)
}

func (s *server) startSigned(w http.ResponseWriter, r *http.Request) (push.Broadcast, error) {
	request, channel, err := s.authorizePush(w, r)
	if err != nil {
		return push.Broadcast{}, err
	}
	var body push.Start
	if err := readJSON(r, &body); err != nil {
		return push.Broadcast{}, err
	}
	if len(body.Nonce) != len(ingest.Start{}.Nonce) {
		return push.Broadcast{}, fmt.Errorf("%w nonce: it must have 16 bytes", ingest.ErrMalformed)
	}
	if err := s.Limits.AllowStart(channel, time.Now()); err != nil {
		return push.Broadcast{}, err
	}
	b, err := s.Pipeline.Start(r.Context(), ingest.Start{Request: request, Channel: channel, Nonce: [16]byte(body.Nonce)})
	return push.Broadcast{Number: b.Number, Next: b.Next}, err
}

func (s *server) pushEnd(w http.ResponseWriter, r *http.Request) {
	if err := s.endSigned(w, r); err != nil {
		ingest.Refuse(w, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (s *server) endSigned(w http.ResponseWriter, r *http.Request) error {
	_, channel, err := s.authorizePush(w, r)
	if err != nil {
		return err
	}
	var body push.Broadcast
	if err := readJSON(r, &body); err != nil {
		return err
	}
	if err := s.Limits.Acquire(channel); err != nil {
		return err
	}
	defer s.Limits.Release(channel)
	return s.Pipeline.End(r.Context(), channel, body.Number, body.Next)
}

func (s *server) pushSegment(w http.ResponseWriter, r *http.Request) {
	result, err := s.submitSigned(w, r)
	s.showClock(w)
	if err != nil {
		ingest.Refuse(w, err)
		return
	}
	w.Header()[push.HeaderOutcome] = []string{string(result.Outcome())}
	w.WriteHeader(http.StatusNoContent)
}

func (s *server) submitSigned(w http.ResponseWriter, r *http.Request) (ingest.Result, error) {
	var seg ingest.Segment
	_, channel, err := s.authorizePush(w, r)
	if err != nil {
		return ingest.Result{}, err
	}
	var trailer segment.Trailer
	var timed bool
	if trailer.Ingested, timed, err = s.ingestedAt(r.Header, time.Now()); err != nil {
		return ingest.Result{}, err
	}
	if err := push.ParseSource(r.Header.Get(push.HeaderSource), &trailer.Source); err != nil {
		return ingest.Result{}, fmt.Errorf("%w request: %w", ingest.ErrMalformed, err)
	}
	overdue, err := strconv.ParseUint(cmp.Or(r.Header.Get(push.HeaderOverdue), "0"), 10, 64)
	seg.Overdue = proof.Position(overdue)
	switch {
	case err != nil || seg.Overdue > trailer.Source.Position:
		return ingest.Result{}, fmt.Errorf("%w request: %s must be a position, no later than the segment's own", ingest.ErrMalformed, push.HeaderOverdue)
	case trailer.Source.Channel != channel:
		return ingest.Result{}, fmt.Errorf("%w: the stream key is not for channel %q", ingest.ErrUnauthorized, trailer.Source.Channel)
	case r.ContentLength <= 0:
		return ingest.Result{}, fmt.Errorf("%w request: a segment needs a body and a Content-Length", ingest.ErrMalformed)
	case r.ContentLength > proof.MaxSourceBytes:
		return ingest.Result{}, fmt.Errorf("%w: a segment may have %d MiB; lower the bitrate or the keyframe interval", ingest.ErrTooLarge, proof.MaxSourceBytes>>20)
	}
	if err := s.Limits.Acquire(channel); err != nil {
		return ingest.Result{}, err
	}
	defer s.Limits.Release(channel)
	seg.Memory = s.Memory.Hold(channel)
	defer seg.Memory.Release()

	progress := startProgress(w, r.Body)
	defer progress.stop()
	seg.Opened = progress.open
	data, err := readBody(progress, int(r.ContentLength), seg.Memory)
	if progress.arrived.Store(false); ingest.OutOfMemory(err) {
		return ingest.Result{}, err
	} else if err != nil {
		return ingest.Result{}, fmt.Errorf("%w: the segment's body did not arrive: %w", ingest.ErrUnavailable, err)
	}
	// This comes after the body, or the sender of a large one might never read the answer.
	if !timed {
		return ingest.Result{}, fmt.Errorf("%w: it cannot tell how long the request waited; send %s, from this reply's reading", ingest.ErrUnavailable, push.HeaderClock)
	}
	seg.Header, seg.Stream = trailer.Source.Header(), segment.Whole(data, trailer)
	result, err := s.Pipeline.Submit(r.Context(), seg)
	if err == nil {
		s.Reserve(channel, len(data), 0)
	}
	return result, err
}

// ingestedAt takes the earlier of what the age and the publisher's reading of our clock say.
// Without such a reading the segment is not timed: its age stood still while the request lay in a socket.
func (s *server) ingestedAt(h http.Header, now time.Time) (ingested time.Time, timed bool, err error) {
	ms, err := strconv.ParseUint(h.Get(push.HeaderAge), 10, 32)
	if err != nil {
		return now, false, fmt.Errorf("%w request: %s must be the segment's age in ms", ingest.ErrMalformed, push.HeaderAge)
	}
	ingested = now.Add(-time.Duration(ms) * time.Millisecond)
	reading, ok := push.ParseReading(h.Get(push.HeaderClock))
	if t := s.began.Add(reading.Since); t.Before(ingested) {
		ingested = t
	}
	return ingested, ok && reading.Run == s.incarnation, nil
}

func (s *server) pushClock(w http.ResponseWriter, _ *http.Request) {
	s.showClock(w)
	w.WriteHeader(http.StatusNoContent)
}

func (s *server) showClock(w http.ResponseWriter) {
	w.Header()[push.HeaderClock] = []string{push.Reading{Run: s.incarnation, Since: time.Since(s.began)}.String()}
}
