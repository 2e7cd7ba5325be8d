package httppush

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// pushKeep takes the source of a segment that was not listed. Its refusals are not counted as a segment's.
func (s *server) pushKeep(w http.ResponseWriter, r *http.Request) {
	err := s.takeKeptSource(w, r)
	if s.showClockFor(w, err); err != nil {
		ingest.WriteRefusal(w, err, "")
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

// showKeepTerms sends KeepNothing only with a refusal, since a sender of the last release would take that for terms.
// Terms name a stream key, so a sender gets those of the key that it showed, even if that has just been replaced.
func (s *server) showKeepTerms(w http.ResponseWriter, from sender, refusal error) {
	if terms := s.KeepTerms(from.Channel); terms != "" {
		w.Header().Set(push.HeaderKeep, cmp.Or(from.terms, terms))
	} else if refusal != nil {
		w.Header().Set(push.HeaderKeep, push.KeepNothing)
	}
}

func (s *server) takeKeptSource(w http.ResponseWriter, r *http.Request) (err error) {
	kept := ingest.KeptSource{Delegated: s.delegated(), Terms: r.Header.Get(push.HeaderKeep)}
	if err := s.readAges(r, &kept); err != nil {
		return err
	}
	if s.Keeper == nil {
		return fmt.Errorf("%w: it keeps no sources", ingest.ErrUnavailable)
	}
	from, err := s.authorizePush(w, r)
	switch kept.Encoder = from.Request; {
	case err == nil:
		defer func() { s.showKeepTerms(w, from, err) }()
	case !errors.Is(err, ingest.ErrUnauthorized) && !errors.Is(err, playview.ErrFenced):
		return err
	case !s.hadRight(&kept):
		return ingest.Reword(ingest.ErrUnauthorized, err.Error())
	}
	channel := kept.Encoder.Channel
	if err := s.Limits.Acquire(channel); err != nil {
		return err
	}
	defer s.Limits.Release(channel)
	b := &body{server: s, records: push.Reader{Body: r.Body}, memory: s.HoldForKeeping(channel), stream: segment.New(0, 0)}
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
	kept.Source, kept.Data = trailer.Source, b.data
	return s.KeepForAnother(r.Context(), kept)
}

// hadRight reports whether a sender that an order has stopped may still hand in what it cut before. If so, it sets the encoder's channel.
func (s *server) hadRight(kept *ingest.KeptSource) bool {
	judge, ok := s.Keeper.(ingest.FormerSenders)
	kept.Encoder.Channel = ingest.ChannelOf(kept.Encoder.StreamKey)
	return ok && judge.WasSender(kept)
}

// readAges dates a source on this process's clock. Its ages are as of when the request was sent, which a pause or a cut link can make long ago.
func (s *server) readAges(r *http.Request, kept *ingest.KeptSource) error {
	ages := r.Header.Get(push.HeaderKeepAges)
	if ages == "" {
		kept.Came, kept.Allowed, kept.Undated = time.Now(), time.Now(), true
		return nil
	}
	waited, err := s.sinceSent(r)
	if err != nil || r.Header.Get(push.HeaderClock) == "" {
		return errOtherClock
	}
	var came, allowed uint32
	if _, err := fmt.Sscanf(ages, "%d %d", &came, &allowed); err != nil {
		return fmt.Errorf("%w request: %s must be two numbers of milliseconds", ingest.ErrMalformed, push.HeaderKeepAges)
	}
	sent := time.Now().Add(-waited)
	kept.Came, kept.Allowed = sent.Add(-time.Duration(came)*time.Millisecond), sent.Add(-time.Duration(allowed)*time.Millisecond)
	kept.Upload, _ = strconv.ParseUint(r.Header.Get(push.HeaderKeepUpload), 10, 64) // A stream's has none.
	return nil
}
