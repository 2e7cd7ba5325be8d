package httppush

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// usualAge is the most that a source has waited when it is first offered. It stands in for the age that a sender of the last release does not give.
const usualAge = deadlines.Answer

// pushKeep takes the source of a segment that was not listed. Its refusals are not counted as a segment's.
func (s *server) pushKeep(w http.ResponseWriter, r *http.Request) {
	if err := s.takeKeptSource(w, r); err != nil {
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

// readAges dates a source on this process's clock.
func (s *server) readAges(r *http.Request, kept *ingest.KeptSource) error {
	now, paused := time.Now(), s.Unread(s.Arrival())
	ages := r.Header.Get(push.HeaderKeepAges)
	if ages == "" {
		kept.Came, kept.Doubt, kept.Allowed = now, paused+usualAge, now.Add(-paused-usualAge)
		return nil
	}
	var came, allowed uint32
	if _, err := fmt.Sscanf(ages, "%d %d", &came, &allowed); err != nil {
		return fmt.Errorf("%w request: %s must be two numbers of milliseconds", ingest.ErrMalformed, push.HeaderKeepAges)
	}
	kept.Came, kept.Doubt, kept.Allowed = now.Add(-time.Duration(came)*time.Millisecond), paused, now.Add(-time.Duration(allowed)*time.Millisecond)
	kept.Upload, _ = strconv.ParseUint(r.Header.Get(push.HeaderKeepUpload), 10, 64) // A stream's has none.
	return nil
}
