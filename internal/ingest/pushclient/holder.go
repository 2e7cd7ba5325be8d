package pushclient

import (
	"context"
	"time"
)

// This file follows which gateway has a segment's position, and stops sending to the others.
// A gateway that loses its sender after it has the position must close the source, and its workers are paid for nothing.

// takeOverNotice is how long a gateway may take to say that it has a position, beside a round trip.
// The playlist group moves none once it hears the holder again, so it covers one commit on a busy machine.
const takeOverNotice = 300 * time.Millisecond

// hear takes a sign of life.
func (r *race) hear(ctx context.Context, a *attempt, s sign) {
	if s.kind != connected {
		r.suspicion.hear(a)
	}
	if s.kind == opened && a.openedIn == 0 && a.state != cancelled {
		r.noteHolder(a)
	}
	if !a.isWanted() {
		return
	}
	if s.kind != connected {
		a.state = max(a.state, waiting)
	}
	if s.kind == opened {
		r.sender.patience.noteTaken()
	}
	if s.kind != opened || r.arriving == nil || a != r.holder {
		r.silence.awaitSign()
		return
	}
	r.latest = a.gateway
	r.silence.awaitPromise(s.next)
	r.dropAllBut(ctx, a)
}

// noteHolder takes an attempt's first word that it has the position. A gateway repeats that word as its sign of life, even after it has lost the position.
func (r *race) noteHolder(a *attempt) {
	r.holder, a.state, a.openedIn = a, holding, max(time.Since(a.began), 1)
	r.request.noteOpened()
}

// dropAllBut ends the other attempts. If the holder has been silent, the playlist group may have just given the position to one of them, so they get notice.
func (r *race) dropAllBut(ctx context.Context, holder *attempt) {
	for _, l := range r.lanes {
		switch other := l.attempt; {
		case other == nil, other == holder, other.state == cancelled:
			continue
		case !holder.doubted:
			other.cancel()
		case other.state != dismissed:
			other.dismiss(ctx, takeOverNotice+min(holder.openedIn, takeOverNotice))
		}
		r.sender.route.settle(holder.gateway)
	}
}
