package upload

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file keeps a file whose sender was told to use another gateway, and offers it to any gateway that can serve. ffmpeg reads
// no answer, so that file would be neither listed nor a gap. If its sender did go elsewhere, the leftover is a late first try.

// maxLeftovers is for one channel. It is 6 s of short files, and the newest make gaps of any that were let go.
const maxLeftovers = 6

var errStaleLeftover = errors.New("the broadcast of a file that was kept is over")

// holdRefused reads the rest of a file that this gateway refuses, if there is more to do with it. If it reports true, it has taken the body over.
func (s *Server) holdRefused(w http.ResponseWriter, refused *request, cause error) bool {
	sentAway, isOwnCells := errors.Is(cause, ingest.ErrSentAway), !refused.isElsewhere
	unable := isOwnCells && (errors.Is(cause, ingest.ErrUnavailable) || errors.Is(cause, ingest.ErrNoWorkers))
	isLeftover, isKept := sentAway || unable && refused.body != nil, s.mustKeep(refused, cause)
	if !isLeftover && !isKept || refused.leftover || refused.http.Method == http.MethodDelete || !s.readWholeFile(w, refused, isLeftover) {
		return false
	}
	r := *refused
	r.ctx, r.leftover = context.Background(), true
	answered := s.track(&r)
	go func() {
		defer answered()
		defer r.body.release()
		c := s.holdChannel(r.Channel)
		defer c.release()
		c.streamKey.Store(&r.StreamKey)
		if unable && isLeftover {
			c.watchUnplaced(r)
		}
		if sentAway {
			s.keepOffering(c, &r)
		}
		if isKept && !r.wasCut {
			c.keepFile(&r, cause)
		}
	}()
	return true
}

// readWholeFile reports whether a request is a file, and all of it is in memory. Its refusal waits for that, so a leftover is given little time.
func (s *Server) readWholeFile(w http.ResponseWriter, r *request, isLeftover bool) bool {
	r.Channel = ingest.ChannelOf(r.StreamKey) // Only a good key is sent away.
	if s.Limits.Acquire(r.Channel) != nil {
		return false
	}
	defer s.Limits.Release(r.Channel)
	held := s.HoldForKeeping(r.Channel)
	if isLeftover {
		held = s.Memory.Hold(r.Channel)
		defer s.AfterAwake(deadlines.Gap, func() { _ = http.NewResponseController(w).SetReadDeadline(time.Now()) })()
	}
	if unread := r.body == nil; unread {
		s.openBody(r, held)
		if matters, err := r.identify(); err != nil || !matters {
			return false
		}
	}
	return !r.closing && r.body.keepWhole()
}

// keepOffering offers a leftover until some gateway has judged it, or it is of no more use.
func (s *Server) keepOffering(c *channel, r *request) {
	number, began := c.leftovers.Add(1), s.Awake()
	for pace.Sleep(s.serving, askEvery) {
		newerLeftovers := c.leftovers.Load() - number
		if s.Awake().Sub(began) >= patience || newerLeftovers >= maxLeftovers {
			return
		}
		if !errors.Is(s.offer(r), errDeclined) {
			return
		}
	}
}

// offer serves a leftover here if this gateway has recovered, and otherwise passes it to one with room.
func (s *Server) offer(r *request) error {
	switch _, err := s.Pipeline.Authorize(r.ctx, r.Request); {
	case err == nil:
		return s.route(noAnswer{}, r)
	case !errors.Is(err, ingest.ErrSentAway):
		return err
	}
	name, _ := s.peers.Heir(r.ctx, r.Channel)
	if name == "" {
		return errDeclined
	}
	return s.forward(r.ctx, noAnswer{}, r, s.toPeer(name), heir)
}

// wantsLeftover reports whether one belongs to the broadcast on air. It must never begin another, since its sender may have finished or restarted meanwhile.
func (h *history) wantsLeftover(v verdict, arrived time.Time) bool {
	if v.joins() {
		return h.run()[0].arrived.Before(arrived)
	}
	return v == repeat
}

func refuseLeftover(confirmed bool) error {
	if !confirmed {
		return errUnconfirmed
	}
	return errStaleLeftover
}

// noAnswer discards the answer to a leftover.
type noAnswer struct{}

func (noAnswer) Header() http.Header         { return http.Header{} }
func (noAnswer) WriteHeader(int)             {}
func (noAnswer) Write(p []byte) (int, error) { return len(p), nil }
