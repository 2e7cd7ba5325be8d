package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file starts a broadcast, which fences the channel's last one. A stream does that only once it can be played,
// and the playlist group has the last word on whether it may.

const (
	// A channel whose newest segment ended within rivalWithin has an encoder on air. rivalCheck bounds the wait to learn that.
	rivalWithin = 2500 * time.Millisecond
	rivalCheck  = 250 * time.Millisecond
	// silentAfter is longer than input is ever left unread.
	silentAfter = 400 * time.Millisecond
	// maxDroppedGaps is a minute of segments. A playlist has ended by then.
	maxDroppedGaps = 30
	// electionTime is how long a newcomer asks who is on air.
	electionTime = 2500 * time.Millisecond
)

// A newcomerState is what a role knows of an encoder that has yet to go on air.
type newcomerState struct {
	// rivalled says that another was on air when it came.
	rivalled bool
	// isFile says that a pipe brought its first segment at once. Its writer loses nothing by waiting, unlike an encoder.
	isFile bool
	// droppedDates has those of its last segments that could not begin a broadcast.
	droppedDates []uint64
}

// takeOver puts a newcomer on air with a segment. One that has lain unread may be a dead sender's, and one
// without pictures may never get any. If the playlist group will not have it, the next is tried.
func (r *role) takeOver(c datedChunk) error {
	came := r.arrivalOf(c)
	r.newcomer.isFile = r.newcomer.isFile || c.Last && r.mayBeFile()
	err := r.startWith(c, r.arrive)
	switch notYet := r.mayStartLater(err); {
	case err == nil:
		r.makeGapsOfDropped()
		return r.submitter.launch(c)
	case errors.Is(err, errStandby):
		r.encoder.tell(err)
		r.become(roleStandby)
		return r.keepSpare(c)
	case !c.Last && (notYet || errors.Is(err, ErrNeedsWhole)):
		r.gathered = &c
	case notYet:
		if !errors.Is(err, ErrNoKeyframe) && !errors.Is(err, ErrHeavyStart) { // Those say that another sender is on air.
			r.keepUnsent(c, came)
		}
		r.pacer.unread.end(r.encoder.server.present(), c.length())
		if errors.Is(err, playview.ErrStale) {
			err = errStaleStart
		}
		n := &r.newcomer
		r.failure, n.droppedDates = err, append(n.droppedDates[max(len(n.droppedDates)+1-maxDroppedGaps, 0):], c.Header.Time)
		r.encoder.tell(err)
		r.encoder.server.Troubles.note(r.encoder.channel, err, "dropped a segment that cannot begin a broadcast", r.encoder.logFields()...)
	default:
		r.failure = err
		r.become(roleRefused)
		r.encoder.stop(err)
		return err
	}
	return nil
}

// mayBeFile reports whether a pipe has yet to take as long over its first segment as an encoder would.
func (r *role) mayBeFile() bool {
	first := r.input.firstFrame
	return r.encoder.request.Capabilities().WaitsForReader && (first.IsZero() || time.Since(first) < slowedAfter)
}

// makeGapsOfDropped gives positions to the segments that could not begin the broadcast, if they have left a hole in a playlist that goes on.
func (r *role) makeGapsOfDropped() {
	dates := r.newcomer.droppedDates
	if r.newcomer.droppedDates = nil; len(dates) == 0 {
		return
	}
	view := r.encoder.server.ReadPlaylist(r.encoder.ctx, r.encoder.channel, rivalCheck)
	if view == nil || len(view.Entries) == 0 {
		return
	}
	// Each position that is still to be shown covers one more segment.
	next := r.submitter.positions().progress().Next
	newest, pending := &view.Entries[len(view.Entries)-1], next-min(next, view.Next())
	covered := newest.Time + uint64(newest.DurationMs)/2 + uint64(pending)*uint64(deadlines.SegmentLength.Milliseconds())
	r.submitter.positions().skip(len(slices.DeleteFunc(dates, func(date uint64) bool { return date <= covered })))
}

// startWith is a stream's one way on air. first is the segment that it will begin with, and why is asked once that has passed its preview.
func (r *role) startWith(first datedChunk, why func() (playlist.Switch, error)) error {
	defer r.pacer.holdBack()()
	now := r.encoder.server.present()
	if !r.newcomer.isFile || r.isStandby() {
		defer r.pacer.noteStartWait(now, first)
	}
	unread := first.unread
	if first.ingested.IsZero() {
		unread = r.pacer.unread.age(now, first.length())
	}
	if unread >= deadlines.Gap {
		return playview.ErrStale
	}
	r.submitter.flights.Wait() // One of its last time on air may yet ask for a restart.
	r.encoder.request.Flaw = flawOf(r.cutter.segmenter)
	if !r.encoder.server.Publisher { // Its start carries its preview.
		if err := r.encoder.server.Preview(context.WithoutCancel(r.encoder.ctx), &r.encoder.request, first.Chunk); err != nil {
			return err
		}
	}
	reason, err := why()
	if err != nil {
		return err
	}
	start := Start{Unread: unread, First: &first.Chunk, Switch: reason}
	if err := r.encoder.request.RefuseFailback(start.Switch.Reason); err != nil {
		return err
	}
	start.Switch.Backup, start.Switch.Reports = r.encoder.request.Backup, r.reported != nil && !r.encoder.server.Publisher
	if r.isStandby() {
		start.ControlEnds = r.reported.ends.Load()
	}
	return r.goOnAir(start)
}

// arrive says why a newcomer goes on air, or returns errStandby. If the ledger does not say who is on air, the newest wins.
func (r *role) arrive() (why playlist.Switch, _ error) {
	if r.reported == nil {
		return why, nil
	}
	status, err := r.encoder.server.awaitStatus(context.WithoutCancel(r.encoder.ctx), electionTime, r.encoder.channel)
	if err != nil {
		return why, nil //nolint:nilerr // Its Start says what is amiss.
	}
	r.reported.ends.CompareAndSwap(nil, &status.Ends)
	reason, standsBy := standby.Arrive(status)
	if standsBy && !r.encoder.request.Capabilities().WaitsForReader {
		return why, errStandby
	}
	return playlist.Switch{Reason: reason}, nil
}

// mayStartLater reports whether a later segment may begin the broadcast, after a first one has failed to.
// An encoder that has been admitted is kept through an outage, since it may never connect again.
func (r *role) mayStartLater(err error) bool {
	outage := errors.Is(err, ErrUnavailable) || errors.Is(err, context.DeadlineExceeded)
	return errors.Is(err, playview.ErrStale) || errors.Is(err, ErrNoKeyframe) || errors.Is(err, ErrHeavyStart) || outage && r.encoder.request.Admitted
}

var errStaleStart = errors.New("a first segment lay unread while this process was paused or waited for the ledger, and so started no broadcast")

// hasRival reports whether another encoder is on air, here or at another gateway. The takeover then waits for a whole segment,
// which covers the time of the one that it cuts off. Two encoders that keep replacing each other would otherwise finish none.
func (r *role) hasRival() bool {
	if local := r.encoder.server.onAirFor(r.encoder.channel); local != nil {
		return local.encoder.ctx.Err() == nil
	}
	view := r.encoder.server.ReadPlaylist(r.encoder.ctx, r.encoder.channel, rivalCheck)
	if view == nil || view.Ended || view.Reconnecting || len(view.Entries) == 0 {
		return false
	}
	newest := &view.Entries[len(view.Entries)-1]
	return time.Since(time.UnixMilli(int64(newest.Time)+int64(newest.DurationMs))) < rivalWithin
}

// rivalIsSilent reports whether the encoder on air here has stopped sending, as when the newcomer is that encoder on a new connection.
func (r *role) rivalIsSilent() bool {
	rival := r.encoder.server.onAirFor(r.encoder.channel)
	return rival != nil && rival.input.silence() >= silentAfter
}

// ReadPlaylist returns nil if it cannot be read within the time.
func (s *Server) ReadPlaylist(ctx context.Context, channel string, within time.Duration) *playview.View {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	view, err := s.Pipeline.ReadPlaylist(ctx, channel)
	if err != nil {
		return nil
	}
	return view
}
