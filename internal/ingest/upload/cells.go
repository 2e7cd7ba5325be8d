package upload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
)

// This file gets a request to its channel's cell. The first gateway dates and holds it, just as for an owner in its own.

// maxRefusals is how many gateways of another cell are asked, if they have no room.
const maxRefusals = 3

var errNoCell = fmt.Errorf("%w: the channel is in another cell, and no answer came from there", ingest.ErrUnavailable)

// Cells are the network's other cells.
type Cells interface {
	// FindUploads returns the channel that a key is for, if that is in another cell. It fails if the key does not open it.
	FindUploads(ctx context.Context, key string) (channel string, err error)
	IsElsewhere(ctx context.Context, channel string) bool
	// ForwardUpload sends a request to the Server.Forwarded of a gateway of the channel's cell. After a failure, the next call tries another.
	ForwardUpload(channel string, r *http.Request) (*http.Response, error)
}

func (s *Server) isElsewhere(ctx context.Context, channel string) bool {
	return s.Cells != nil && s.Cells.IsElsewhere(ctx, channel)
}

// authorize checks a request's key. That of a channel in another cell is checked there too.
func (s *Server) authorize(r *request) (err error) {
	for range maxMoves {
		if r.role == direct && s.Cells != nil {
			if r.Channel, err = s.Cells.FindUploads(r.ctx, r.StreamKey); err != nil {
				return err
			} else if r.Channel != "" {
				r.StreamKey, r.hasGoodKey, r.isElsewhere = ingest.AsIssued(r.Channel, r.StreamKey), true, true
				return nil
			}
		}
		err = s.Authorize(r.ctx, &r.Request)
		isUndecided := r.Channel != "" && errors.Is(err, ingest.ErrUnavailable) // A suspension may have been lifted.
		if r.hasGoodKey = err == nil || errors.Is(err, ingest.ErrSentAway) || isUndecided; !s.followsMove(r, err) {
			break
		}
	}
	return err
}

// followsMove reports whether a request must go to another cell than it was thought to.
func (s *Server) followsMove(r *request, err error) bool {
	return r.role == direct && s.Cells != nil && errors.Is(err, ingest.ErrOtherCell)
}

// routeToCell has a request answered in its channel's cell, which may change meanwhile.
func (s *Server) routeToCell(w http.ResponseWriter, r *request) (err error) {
	c := s.holdChannel(r.Channel)
	defer c.release()
	defer c.noteTry(r)()
	for range maxMoves {
		if r.isElsewhere {
			err = s.sendToOtherCell(w, r)
		} else {
			err = s.route(w, r)
		}
		if !s.followsMove(r, err) {
			break
		}
		r.isElsewhere = s.isElsewhere(r.ctx, r.Channel)
	}
	return err
}

// sendToOtherCell fails with ingest.ErrOtherCell if the channel has come to this one.
func (s *Server) sendToOtherCell(w http.ResponseWriter, r *request) error {
	send := func(out *http.Request) (*http.Response, error) { return s.Cells.ForwardUpload(r.Channel, out) }
	for began, refusals := s.Awake(), 0; s.isElsewhere(r.ctx, r.Channel); time.Sleep(askEvery) {
		err := s.forward(r.ctx, w, r, send, heir)
		declined, ok := errors.AsType[*declinedError](err)
		if !ok {
			return err
		}
		go r.body.readAhead()
		switch {
		case ingest.Curable(declined.cause):
			if refusals++; refusals == maxRefusals {
				return declined.cause
			}
		case s.Awake().Sub(began) <= patience:
		case r.closing && !s.stopping():
			time.Sleep(askToCloseEvery)
		default:
			return errNoCell
		}
	}
	return ingest.ErrOtherCell
}
