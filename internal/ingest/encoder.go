package ingest

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// An encoder is what all parts of a broadcast know of its sender: who it is, and how to stop it or tell it of trouble.
type encoder struct {
	server *Server
	// Only the goroutine that feeds the broadcast uses request. A flight has a copy.
	request Request
	channel string
	log     *slog.Logger

	// ctx ends when no more input is wanted. Segments in flight outlive it.
	ctx  context.Context
	stop context.CancelCauseFunc
	// trouble is the newest cause that it has not been told of.
	trouble atomic.Pointer[error]
	// standing is nil until it has been on air.
	standing atomic.Pointer[standing]
	// lastListed is nil until a segment has been.
	lastListed atomic.Pointer[time.Time]
	// fileTerms are the KeepTerms with which the file that is being cut came.
	fileTerms atomic.Pointer[string]
	// heldForMemory is how long its input has lain unread for want of that, since its last chunk.
	heldForMemory atomic.Int64
	// nonce, if not zero, is that of a start that failed, but may have taken effect. Under a new one, the connection would look like a replay.
	nonce [16]byte
}

// start asks for a new broadcast, in place of any other on the channel. Calls must not overlap.
func (e *encoder) start(ctx context.Context, start Start) (started playview.Broadcast, err error) {
	if err := e.server.Limits.AllowStart(e.channel, time.Now()); err != nil {
		return started, err
	}
	start.Channel, start.Delegated = e.channel, true
	began, unread := e.server.present(), start.Unread
	if e.nonce == [16]byte{} {
		rand.Read(e.nonce[:])
	}
	start.Nonce = e.nonce
	err = Persist(ctx, func(ctx context.Context) (err error) {
		start.Unread = unread + e.server.Unread(began)
		started, err = e.server.Pipeline.Start(ctx, start)
		return err
	})
	// The playlist group fences a nonce for good once its broadcast has been replaced.
	if err == nil || errors.Is(err, playview.ErrFenced) {
		e.nonce = [16]byte{}
	}
	return started, err
}

// tell leaves a cause for TakeTrouble. Only a refusal takes the place of another.
func (e *encoder) tell(cause error) {
	if IsRefusal(cause) {
		e.trouble.Store(&cause)
	} else {
		e.trouble.CompareAndSwap(nil, &cause)
	}
}

// logFields describe its connection.
func (e *encoder) logFields() []any {
	return []any{"protocol", e.request.Protocol, "remote", e.request.Remote}
}

// reportEnd gives the log and the channel's status the cause for which it has gone, which is nil if nothing was amiss.
func (e *encoder) reportEnd(cause error, wasOnAir bool) {
	switch {
	case cause == nil:
		e.log.Info("broadcast ended")
	case !wasOnAir:
		e.server.TurnAway(e.request, cause)
	case LostPosition(cause):
		e.log.Warn("broadcast broke off", "cause", cause) // The status is now its successor's.
	default:
		if errors.Is(cause, ErrMalformed) || OutOfMemory(cause) {
			countRefusal(cause)
		}
		e.server.Troubles.note(e.channel, cause, "broadcast broke off", e.logFields()...)
	}
}
