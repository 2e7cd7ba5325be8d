package whip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	// sessionBytes is a connection's memory, with its buffers full.
	sessionBytes = 3 << 20
	// lastPacketsWithin lets the packets come that a sender's word of its end has overtaken.
	lastPacketsWithin = 200 * time.Millisecond
	tickEvery         = 10 * time.Millisecond
)

var errNoMedia = fmt.Errorf("%w stream: the sender was answered, but no video or audio came; check that its UDP reaches the address in the answer", ingest.ErrMalformed)

// A session is one sender, from its answer until its broadcast has finished.
type session struct {
	server  *ingest.Server
	request ingest.Request
	offer   offer
	peer    *peer
	held    *budget.Hold
	// ctx ends with the cause for which it is over.
	ctx  context.Context
	stop context.CancelCauseFunc
}

// end is for a cause that the connection gives.
func (s *session) end(cause error) { time.AfterFunc(lastPacketsWithin, func() { s.stop(cause) }) }

// run returns once the segments in hand are decided. The broadcast's context is a child of serving, which ends only with the server.
func (s *session) run(serving context.Context) {
	first, err := s.awaitMedia()
	var b *ingest.Broadcast
	if err == nil {
		b, err = s.server.Begin(serving, s.request)
	}
	if err != nil {
		s.stop(err)
		_ = s.peer.Close()
		s.server.TurnAway(s.request, err)
		return
	}
	defer context.AfterFunc(b.Context(), func() { s.stop(context.Cause(b.Context())) })()
	b.Feed(func() error { return s.feed(b, first) })
	s.stop(context.Cause(b.Context()))
	_ = s.peer.Close()
	_ = b.Finish() // It has reported its cause.
}

// awaitMedia returns what has come, up to the first packet.
func (s *session) awaitMedia() (first []arrival, _ error) {
	limit := time.NewTimer(2 * lostAfter)
	defer limit.Stop()
	for {
		select {
		case a := <-s.peer.arrivals:
			if first = append(first[max(0, len(first)-1):], a); a.packet != nil {
				return first, nil
			}
		case <-limit.C:
			return nil, errNoMedia
		case <-s.ctx.Done():
			if cause := context.Cause(s.ctx); errors.Is(cause, ingest.ErrStopping) {
				return nil, cause
			}
			return nil, errNoMedia
		}
	}
}

// feed returns the cause for which the broadcast must stop, unless it has.
func (s *session) feed(b *ingest.Broadcast, first []arrival) error {
	b.Expect(s.offer.video != nil, s.offer.audio != nil)
	b.ExpectAskedKeyframes()
	added := false
	r := newReceiver(
		func(codec mpegts.Codec, f mpegts.Frame) error { added = true; return b.Add(codec, f) },
		func(what, cause string) { s.server.Troubles.Frames.Drop(s.request.Channel, what, cause, 1) },
	)
	if s.offer.video != nil {
		r.video.sets = setsIn(s.offer.video[0].SDPFmtpLine)
	}
	for arrivals := first; b.Context().Err() == nil; arrivals = s.await(b, arrivals[:0], r.waits()) {
		if err := s.take(r, arrivals); err != nil {
			return ingest.Malformed(err)
		}
		if s.ctx.Err() != nil && len(s.peer.arrivals) == 0 {
			return cmp.Or(ingest.Malformed(r.flush()), context.Cause(s.ctx))
		}
		if added || r.video.keyframeBegun() {
			if err := b.Advance(r.video.keyframeBegun()); err != nil {
				return ingest.Malformed(err)
			}
		}
		added = false
	}
	return nil
}

func (s *session) take(r *receiver, arrivals []arrival) error {
	for _, a := range arrivals {
		if err := r.take(a); err != nil {
			return err
		}
	}
	if len(s.peer.arrivals) == 0 { // Otherwise what seems overdue may be waiting there.
		feedback, err := r.tick(time.Now())
		if err != nil {
			return err
		}
		for i := range feedback { // ffmpeg reads no request for packets that shares its datagram.
			_ = s.peer.WriteRTCP(feedback[i : i+1]) // It is sent again if it is still wanted.
		}
	}
	return s.held.Resize(sessionBytes + r.buffered()/ingest.PieceBytes*ingest.PieceBytes)
}

// await returns all that has come, once anything has or the session is over. If the receiver waits, it returns soon in any case.
func (s *session) await(b *ingest.Broadcast, arrivals []arrival, waits bool) []arrival {
	var tick <-chan time.Time
	if waits {
		tick = time.After(tickEvery)
	}
	b.Await(func() {
		select {
		case a := <-s.peer.arrivals:
			arrivals = append(arrivals, a)
		case <-tick:
		case <-s.ctx.Done():
		}
	})
	for range len(s.peer.arrivals) {
		arrivals = append(arrivals, <-s.peer.arrivals)
	}
	return arrivals
}
