package pushclient

import (
	"context"
	"errors"
	"net/url"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
)

// This file decides what follows an attempt that has failed: another gateway, a wait, or a refusal that stands.

// A segment that is this near its end is sent again at once.
const catchUp = 200 * time.Millisecond

// detours says which refusals a race has taken to a second gateway. It does that once for each.
type detours struct{ forRoom, forFunds bool }

// isBroken reports whether a failure is that of a connection, and not a gateway's answer.
func isBroken(err error) bool { return errors.As(err, new(*url.Error)) }

// fail goes on to another gateway, or returns a refusal that stands.
func (r *race) fail(ctx context.Context, a *attempt, err error) error {
	if o := r.request.segment; o != nil && ingest.MayBeGapReported(err) && (!isBroken(err) || a.state != sent) {
		o.gapReported.Store(true)
	}
	r.lanes[a.gateway] = lane{restUntil: time.Now().Add(retryPause), refused: !isBroken(err)}
	switch {
	case !a.isWanted():
	case errors.Is(err, errNoTrial) && r.running() > 0:
		r.latest, r.slow = r.slow, none
		r.sender.uplink.putOffTrial()
	case errors.Is(err, ingest.ErrOverloaded) && r.lookForRoom(ctx, a.gateway, err):
	case errors.Is(err, ingest.ErrOverloaded) && r.running() > 0:
		r.silence.wait(r.silence.quiet) // A slow gateway may still list it.
	case errors.Is(err, ingest.ErrNoFunds) && r.askHomeToPay(ctx, a.gateway):
		r.failure = err
	case !errors.Is(err, ingest.ErrUnavailable), errors.Is(err, ingest.ErrOtherCell) && r.sender.OfOneCell && r.running() == 0:
		return err
	default:
		r.failOver(ctx, a, err)
	}
	return nil
}

// failOver leaves a gateway that is unavailable.
func (r *race) failOver(ctx context.Context, a *attempt, err error) {
	route, broken := r.sender.route, isBroken(err)
	if r.failure = err; broken || errors.Is(err, ingest.ErrOtherCell) {
		route.forgetHome(a.gateway)
	}
	// One that has kept a segment to its last moment was waiting out an outage that all of them have.
	if broken || r.inTime() {
		route.leave(a.gateway)
	}
	switch spare, next := r.timeToSpare(), route.referredTo(err); {
	case broken && a.state == holding && r.running() == 0 && spare > 0:
		r.silence.waitOrEnd(spare)
	case next != none && !r.isRunning(next) && !r.lanes[next].refused && r.inTime():
		route.settle(next)
		r.launch(ctx, next)
	case a.gateway == r.latest || r.running() == 0:
		r.launchNext(ctx)
	}
}

// timeToSpare is how long a segment whose gateway has died should wait to be sent again. All of that gateway's
// channels move at once. If each caught up at once, those that are nearest their ends would share the workers' cores with all the rest.
func (r *race) timeToSpare() time.Duration {
	if r.arriving == nil {
		return 0
	}
	left := int64(r.request.segment.header.NominalMs) - int64(r.request.segment.stream.Snapshot().Ms)
	return (time.Duration(left)*time.Millisecond - catchUp) * 7 / 10
}

// lookForRoom follows a refusal for want of room to one more gateway, and reports whether it did. Asking them all would add to an overload.
func (r *race) lookForRoom(ctx context.Context, refuser int, refusal error) bool {
	referral, referred := errors.AsType[*ingest.Referral](refusal)
	next := r.sender.route.referredTo(refusal)
	switch home := r.sender.route.noteFull(refuser); {
	case home != none && r.isRunning(home):
		return false
	case home != none && r.inTime():
		next = home // It still has room set aside for the channel.
	case r.detours.forRoom || len(r.lanes) == 1 || referred && referral.URL == "":
		return false
	default:
		r.detours.forRoom = true
	}
	if r.failure = refusal; next != none && !r.isRunning(next) && r.inTime() {
		r.launch(ctx, next)
	} else if !r.isRunning(r.latest) {
		r.launchNext(ctx)
	}
	return true
}

// askHomeToPay takes a segment that another gateway cannot pay for back to the channel's home, once, and reports whether it did.
// A nearly dry account's last money is in that one's books.
func (r *race) askHomeToPay(ctx context.Context, refuser int) bool {
	home := r.sender.route.homeGateway()
	if r.detours.forFunds || r.request.segment == nil || home == none || home == refuser || !r.inTime() {
		return false
	}
	if r.detours.forFunds = true; r.isRunning(home) {
		r.silence.wait(r.silence.quiet)
	} else {
		r.launch(ctx, home)
	}
	return true
}
