package ingest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// A body that takes longer than this to arrive is a gap anyway.
const pushBodyTimeout = 10 * time.Second

func (s *Server) authorizePush(w http.ResponseWriter, r *http.Request) (Request, string, error) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(pushBodyTimeout))
	key, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !ok {
		return Request{}, "", fmt.Errorf("%w: send the stream key as a bearer token", ErrUnauthorized)
	}
	request := Request{StreamKey: key, Protocol: ProtocolPush, Remote: r.RemoteAddr}
	channel, err := s.pipeline.Authorize(r.Context(), request)
	return request, channel, err
}

func readJSON(r *http.Request, into any) error {
	if err := json.NewDecoder(io.LimitReader(r.Body, 1024)).Decode(into); err != nil {
		return fmt.Errorf("%w request body: %w", ErrMalformed, err)
	}
	return nil
}

func (s *Server) pushStart(w http.ResponseWriter, r *http.Request) {
	broadcast, err := s.startSigned(w, r)
	if err != nil {
		refuse(w, err)
		return
	}
	s.showClock(w)
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(broadcast)
}

func (s *Server) startSigned(w http.ResponseWriter, r *http.Request) (push.Broadcast, error) {
	request, channel, err := s.authorizePush(w, r)
	if err != nil {
		return push.Broadcast{}, err
	}
	var body push.Start
	if err := readJSON(r, &body); err != nil {
		return push.Broadcast{}, err
	}
	if len(body.Nonce) != len(Start{}.Nonce) {
		return push.Broadcast{}, fmt.Errorf("%w nonce: it must have 16 bytes", ErrMalformed)
	}
	if err := s.limits.allowStart(channel, time.Now()); err != nil {
		return push.Broadcast{}, err
	}
	b, err := s.pipeline.Start(r.Context(), Start{Request: request, Channel: channel, Nonce: [16]byte(body.Nonce)})
	return push.Broadcast{Number: b.Number, Next: b.Next}, err
}

func (s *Server) pushEnd(w http.ResponseWriter, r *http.Request) {
	if err := s.endSigned(w, r); err != nil {
		refuse(w, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (s *Server) endSigned(w http.ResponseWriter, r *http.Request) error {
	_, channel, err := s.authorizePush(w, r)
	if err != nil {
		return err
	}
	var body push.Broadcast
	if err := readJSON(r, &body); err != nil {
		return err
	}
	if err := s.limits.acquire(channel); err != nil {
		return err
	}
	defer s.limits.release(channel)
	return s.pipeline.End(r.Context(), channel, body.Number, body.Next)
}

func (s *Server) pushSegment(w http.ResponseWriter, r *http.Request) {
	result, err := s.submitSigned(w, r)
	s.showClock(w)
	if err != nil {
		refuse(w, err)
		return
	}
	w.Header()[push.HeaderOutcome] = []string{string(result.outcome())}
	w.WriteHeader(http.StatusNoContent)
}

func (r Result) outcome() push.Outcome {
	switch {
	case r.Gap:
		return push.Gap
	case r.Partial:
		return push.Partial
	}
	return push.Listed
}

func (s *Server) submitSigned(w http.ResponseWriter, r *http.Request) (Result, error) {
	var seg Segment
	_, channel, err := s.authorizePush(w, r)
	if err != nil {
		return Result{}, err
	}
	var timed bool
	if seg.Ingested, timed, err = s.ingestedAt(r.Header, time.Now()); err != nil {
		return Result{}, err
	}
	if err := push.ParseSource(r.Header.Get(push.HeaderSource), &seg.Source); err != nil {
		return Result{}, fmt.Errorf("%w request: %w", ErrMalformed, err)
	}
	overdue, err := strconv.ParseUint(cmp.Or(r.Header.Get(push.HeaderOverdue), "0"), 10, 64)
	seg.Overdue = proof.Position(overdue)
	switch {
	case err != nil || seg.Overdue > seg.Source.Position:
		return Result{}, fmt.Errorf("%w request: %s must be a position, no later than the segment's own", ErrMalformed, push.HeaderOverdue)
	case seg.Source.Channel != channel:
		return Result{}, fmt.Errorf("%w: the stream key is not for channel %q", ErrUnauthorized, seg.Source.Channel)
	case r.ContentLength <= 0:
		return Result{}, fmt.Errorf("%w request: a segment needs a body and a Content-Length", ErrMalformed)
	case r.ContentLength > proof.MaxSourceBytes:
		return Result{}, fmt.Errorf("%w: a segment may have %d MiB; lower the bitrate or the keyframe interval", ErrTooLarge, proof.MaxSourceBytes>>20)
	}
	if err := s.limits.acquire(channel); err != nil {
		return Result{}, err
	}
	defer s.limits.release(channel)
	seg.Memory = s.memory.Hold(channel)
	defer seg.Memory.Release()

	progress := startProgress(w, r.Body)
	defer progress.stop()
	seg.Opened = progress.open
	seg.Data, err = readBody(progress, int(r.ContentLength), seg.Memory)
	if progress.arrived.Store(false); outOfMemory(err) {
		return Result{}, err
	} else if err != nil {
		return Result{}, fmt.Errorf("%w: the segment's body did not arrive: %w", ErrUnavailable, err)
	}
	// This comes after the body, or the sender of a large one might never read the answer.
	if !timed {
		return Result{}, fmt.Errorf("%w: it cannot tell how long the request waited; send %s, from this reply's reading", ErrUnavailable, push.HeaderClock)
	}
	result, err := s.pipeline.Submit(r.Context(), seg)
	if err == nil {
		s.keepRoom(channel, len(seg.Data), 0)
	}
	return result, err
}

// ingestedAt takes the earlier of what the age and the publisher's reading of our clock say.
// Without such a reading the segment is not timed: its age stood still while the request lay in a socket.
func (s *Server) ingestedAt(h http.Header, now time.Time) (ingested time.Time, timed bool, err error) {
	ms, err := strconv.ParseUint(h.Get(push.HeaderAge), 10, 32)
	if err != nil {
		return now, false, fmt.Errorf("%w request: %s must be the segment's age in ms", ErrMalformed, push.HeaderAge)
	}
	ingested = now.Add(-time.Duration(ms) * time.Millisecond)
	reading, ok := push.ParseReading(h.Get(push.HeaderClock))
	if t := s.began.Add(reading.Since); t.Before(ingested) {
		ingested = t
	}
	return ingested, ok && reading.Run == s.run, nil
}

func (s *Server) pushClock(w http.ResponseWriter, _ *http.Request) {
	s.showClock(w)
	w.WriteHeader(http.StatusNoContent)
}

func (s *Server) showClock(w http.ResponseWriter) {
	w.Header()[push.HeaderClock] = []string{push.Reading{Run: s.run, Since: time.Since(s.began)}.String()}
}
