package ingest

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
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

// These refuse a start for now.
var (
	// ErrNeedsWhole says that only all of the first segment shows whether that is within the channel's caps.
	ErrNeedsWhole = errors.New("another sender is on air, and the channel has a cap on its bitrate; start again with all of the first segment as the preview")
	ErrNoKeyframe = errors.New("another sender is on air, and this one has sent no keyframe yet; it can take the channel with its first")
	// ErrHeavyStart is for a stream that may be in a burst, or may be stopped a moment after it has thrown the other off.
	ErrHeavyStart = errors.New("another sender is on air, and this one's bitrate is over the channel's cap; it can take the channel with a segment that is within it")
)

// takeOffAir takes a chunk of a broadcast that is not on air: a newcomer's, or a standby's.
func (b *Broadcast) takeOffAir(c datedChunk) error {
	if so := b.gathered; c.Header == nil && so != nil {
		c.Header, c.Data = so.Header, append(so.Data, c.Data...)
		if b.gathered = &c; !c.Last {
			return nil
		}
	} else if c.Header == nil {
		return nil // Its segment began on air.
	}
	if b.gathered = nil; b.standby.active.Load() {
		return b.keepSpare(c)
	}
	return b.takeOver(c)
}

// takeOver puts a newcomer on air with a segment. One that has lain unread may be a dead sender's, and one
// without pictures may never get any. If the playlist group will not have it, the next is tried.
func (b *Broadcast) takeOver(c datedChunk) error {
	err := b.startWith(c, b.arrive)
	switch notYet := b.mayStartLater(err); {
	case err == nil:
		b.makeGapsOfDropped()
		return b.launch(c)
	case errors.Is(err, errStandby):
		b.tell(err)
		b.standBy()
		return b.keepSpare(c)
	case !c.Last && (notYet || errors.Is(err, ErrNeedsWhole)):
		b.gathered = &c
	case notYet:
		b.backlog.end(b.server.present(), time.Duration(c.Ms)*time.Millisecond)
		if errors.Is(err, playview.ErrStale) {
			err = errStaleStart
		}
		b.dropped, b.droppedDates = err, append(b.droppedDates[max(len(b.droppedDates)+1-maxDroppedGaps, 0):], c.Header.Time)
		b.tell(err)
		b.server.Troubles.note(b.channel, err, "dropped a segment that cannot begin a broadcast", "protocol", b.request.Protocol, "remote", b.request.Remote)
	default:
		b.startRefused = err
		b.stop(err)
	}
	return b.startRefused
}

// makeGapsOfDropped gives positions to the segments that could not begin the broadcast, if they have left a hole in a playlist that goes on.
func (b *Broadcast) makeGapsOfDropped() {
	dates := b.droppedDates
	if b.droppedDates = nil; len(dates) == 0 {
		return
	}
	view := b.server.ReadPlaylist(b.ctx, b.channel, rivalCheck)
	if view == nil || len(view.Entries) == 0 {
		return
	}
	// Each position that is still to be shown covers one more segment.
	newest, pending := &view.Entries[len(view.Entries)-1], b.Progress().Next-min(b.Progress().Next, view.Next())
	covered := newest.Time + uint64(newest.DurationMs)/2 + uint64(pending)*uint64(deadlines.SegmentLength.Milliseconds())
	b.SkipPositions(len(slices.DeleteFunc(dates, func(date uint64) bool { return date <= covered })))
}

// startWith is a stream's one way on air. first is the segment that it will begin with, and why is asked once that has passed its preview.
func (b *Broadcast) startWith(first datedChunk, why func() (playlist.Switch, error)) error {
	defer b.holdBack()()
	now := b.server.present()
	defer b.heldSince(now, first)
	unread := first.unread
	if first.ingested.IsZero() {
		unread = b.backlog.unread(now, time.Duration(first.Ms)*time.Millisecond)
	}
	if unread >= deadlines.Gap {
		return playview.ErrStale
	}
	b.flights.Wait() // Those of its last time on air read the request.
	b.request.Flaw = flawOf(b.cutter)
	if !b.server.Publisher { // Its start carries its preview.
		if err := b.server.Preview(context.WithoutCancel(b.ctx), &b.request, first.Chunk); err != nil {
			return err
		}
	}
	reason, err := why()
	if err != nil {
		return err
	}
	start := Start{Unread: unread, First: &first.Chunk, Switch: reason}
	if err := b.request.RefuseFailback(start.Switch.Reason); err != nil {
		return err
	}
	start.Switch.Backup, start.Switch.Reports = b.request.Backup, b.reported != nil && !b.server.Publisher
	if b.standby.active.Load() {
		start.ControlEnds = b.reported.ends.Load()
	}
	return b.goOnAir(start)
}

// RefuseFailback returns the Flaw of a primary that would take its channel back. The backup is doing well, so only a sound segment may replace it.
func (r *Request) RefuseFailback(reason playlist.Reason) error {
	if reason == playlist.Failback {
		return r.Flaw
	}
	return nil
}

// arrive says why a newcomer goes on air, or returns errStandby. If the ledger does not say who is on air, the newest wins.
func (b *Broadcast) arrive() (why playlist.Switch, _ error) {
	if b.reported == nil {
		return why, nil
	}
	status, err := b.server.awaitStatus(context.WithoutCancel(b.ctx), electionTime, b.channel)
	if err != nil {
		return why, nil //nolint:nilerr // Its Start says what is amiss.
	}
	b.reported.ends.CompareAndSwap(nil, &status.Ends)
	reason, standsBy := standby.Arrive(status)
	// A pipe may be a file, which a standby would throw away.
	if standsBy && b.request.Protocol != ProtocolPipe {
		return why, errStandby
	}
	return playlist.Switch{Reason: reason}, nil
}

// mayStartLater reports whether a later segment may begin the broadcast, after a first one has failed to.
// An encoder that has been admitted is kept through an outage, since it may never connect again.
func (b *Broadcast) mayStartLater(err error) bool {
	outage := errors.Is(err, ErrUnavailable) || errors.Is(err, context.DeadlineExceeded)
	return errors.Is(err, playview.ErrStale) || errors.Is(err, ErrNoKeyframe) || errors.Is(err, ErrHeavyStart) || outage && b.request.Admitted
}

var errStaleStart = errors.New("a first segment lay unread while this process was paused or waited for the ledger, and so started no broadcast")

func flawOf(cutter *segmenter.Segmenter) error {
	if cutter.Undecodable() != nil {
		return ErrNoKeyframe
	}
	return nil
}

// Preview returns the refusal that a first segment would get for what it holds, if any. It may set r.Flaw.
func (s *Server) Preview(ctx context.Context, r *Request, c segmenter.Chunk) error {
	header := *c.Header
	header.Channel = ChannelOf(r.StreamKey)
	var end *proof.Source
	if c.Last {
		end = &proof.Source{DurationMs: c.Ms, Frames: c.Frames}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := s.Pipeline.Preview(ctx, &header, c.Data, end)
	if errors.Is(err, ErrHeavyStart) || errors.Is(err, ErrNeedsWhole) {
		r.Flaw, err = cmp.Or(r.Flaw, err), nil
	}
	return err
}

// ErrUnplayable refuses an upload of which nothing can be decoded.
var ErrUnplayable = fmt.Errorf("%w upload: none of it can be played, since no keyframe has come yet; begin each upload with one", ErrMalformed)

// PreviewUpload refuses an upload that should not begin a broadcast, because its first segment would be refused or there is none. It sets r.Flaw.
func (s *Server) PreviewUpload(ctx context.Context, r *Request, u *segmenter.Upload) error {
	held, seen := s.Memory.Hold(ChannelOf(r.StreamKey)), errors.New("that is enough")
	defer held.Release()
	var first segmenter.Chunk
	cutter := segmenter.New(func(c segmenter.Chunk) error { first = c; return seen })
	cutter.Charge = held.Resize
	if err := Parse(func() error { return cutter.AddUpload(u, 0) }); first.Header == nil {
		return cmp.Or(Malformed(err), ErrUnplayable)
	}
	r.Flaw = flawOf(cutter)
	return s.Preview(ctx, r, first)
}

// goOnAir starts the broadcast, in place of any other on the channel.
func (b *Broadcast) goOnAir(start Start) error {
	// A stream may have ended before its first segment has left.
	start.Request = b.request
	started, err := b.start(context.WithoutCancel(b.ctx), start)
	if err != nil {
		return err
	}
	b.setOnAir(started)
	return nil
}

func (b *Broadcast) setOnAir(started playview.Broadcast) {
	b.mu.Lock()
	b.current = started
	b.mu.Unlock()
	b.onAir = true
	b.request.Admitted, b.request.Session, b.request.Connection, b.request.Flaw = false, 0, 0, nil // A restart is judged afresh.
	b.log.Info("broadcast started", "position", started.Next)
	broadcasts.WithLabelValues(b.request.Protocol).Inc()

	s := b.server
	s.mu.Lock()
	defer s.mu.Unlock()
	if stale := s.onAir[b.channel]; stale == nil || stale.ctx.Err() != nil {
		s.onAir[b.channel] = b
	} else if stale.Number() < b.Number() {
		stale.refuse(stale.Number(), playview.ErrFenced)
		s.onAir[b.channel] = b
	}
}

func (b *Broadcast) start(ctx context.Context, start Start) (started playview.Broadcast, err error) {
	if err := b.server.Limits.AllowStart(b.channel, time.Now()); err != nil {
		return started, err
	}
	start.Channel, start.Delegated = b.channel, true
	began, unread := b.server.present(), start.Unread
	if b.nonce == [16]byte{} {
		rand.Read(b.nonce[:])
	}
	start.Nonce = b.nonce
	err = Persist(ctx, func(ctx context.Context) (err error) {
		start.Unread = unread + b.server.Unread(began)
		started, err = b.server.Pipeline.Start(ctx, start)
		return err
	})
	// The playlist group fences a nonce for good once its broadcast has been replaced.
	if err == nil || errors.Is(err, playview.ErrFenced) {
		b.nonce = [16]byte{}
	}
	return started, err
}

// hasRival reports whether another encoder is on air, here or at another gateway. The takeover then waits for a whole segment,
// which covers the time of the one that it cuts off. Two encoders that keep replacing each other would otherwise finish none.
func (b *Broadcast) hasRival() bool {
	if local := b.localRival(); local != nil {
		return local.ctx.Err() == nil
	}
	view := b.server.ReadPlaylist(b.ctx, b.channel, rivalCheck)
	if view == nil || view.Ended || len(view.Entries) == 0 {
		return false
	}
	newest := &view.Entries[len(view.Entries)-1]
	return time.Since(time.UnixMilli(int64(newest.Time)+int64(newest.DurationMs))) < rivalWithin
}

func (b *Broadcast) localRival() *Broadcast {
	b.server.mu.Lock()
	defer b.server.mu.Unlock()
	return b.server.onAir[b.channel]
}

// rivalIsSilent reports whether the encoder on air here has stopped sending, as when the newcomer is that encoder on a new connection.
func (b *Broadcast) rivalIsSilent() bool {
	rival := b.localRival()
	return rival != nil && rival.stall.silence() >= silentAfter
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
