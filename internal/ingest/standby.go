package ingest

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/crash"
)

// This file carries out the decisions of package standby. A standby is a broadcast that cuts its stream and submits nothing.
// It keeps its last segments, so that it can go on air with the video that the channel has missed.

const (
	// BackupApp takes the place of "live" in a backup's RTMP URL, and begins its SRT stream id.
	BackupApp = "backup"
	// maxSpares cover a relay's longest burst. A standby that sends evenly keeps four, since no frame of an older one could be listed.
	maxSpares = 7
	// maxSpent is more gaps than a playlist shows after an outage.
	maxSpent = playview.MaxAhead
	// A standby is previewed at each discontinuity, and after previewEvery segments, since the channel's caps may change.
	previewEvery = 30
	// A primary that needs a segment which begins with a keyframe waits for one, if it has had any within keyframeWait.
	keyframeWait = 12 * time.Second
	// A burst has been read once input has been awaited for burstOver.
	burstOver = 30 * time.Millisecond
)

var (
	errStandby         = errors.New("another encoder is on air; this one is a standby, and goes on air if that one stops")
	errTooManyStandbys = Reword(ErrTooFast, fmt.Sprintf("the channel already has %d standby encoders, which is the limit; disconnect one", playlist.MaxStandbys))
)

var backupPath = regexp.MustCompile(`(?i)(^|[/=:])` + BackupApp + `/+[^/?,]`)

// IsBackup reports whether an RTMP path or an SRT stream id is that of a backup URL.
func IsBackup(address string) bool { return backupPath.MatchString(address) }

// A datedCue is the newest decision. Its Cue is nil if that was to wait.
type datedCue struct {
	*standby.Cue
	at time.Time
}

// keepSpare takes a standby's segment, with all that has been cut of it.
func (r *role) keepSpare(c datedChunk) error {
	if !c.Last {
		r.gathered = &c
		return nil
	}
	r.pacer.startDeadline(&c, false)
	r.pacer.expectMore()
	go r.checkKey()
	if r.spares.untilPreview.Add(-1) < 0 || c.Header.Discontinuity {
		r.spares.untilPreview.Store(previewEvery)
		go r.previewSpare(c.Chunk)
	}
	return r.spares.add(c)
}

// checkKey drops a standby whose key has been replaced.
func (r *role) checkKey() {
	ctx, cancel := context.WithTimeout(r.encoder.ctx, callTimeout)
	defer cancel()
	request := r.reported.request
	request.Channel = "" // Or the key is known to be good.
	if _, err := r.encoder.server.Pipeline.Authorize(ctx, request); errors.Is(err, ErrUnauthorized) {
		r.encoder.stop(err)
	}
}

// previewSpare drops a standby that could never go on air, so that its user learns of that before it is needed.
func (r *role) previewSpare(spare segmenter.Chunk) {
	if err := r.encoder.server.Preview(r.encoder.ctx, new(r.reported.request), spare); errors.Is(err, ErrMalformed) {
		r.encoder.stop(err)
	} else if err != nil {
		r.spares.untilPreview.Store(0)
	}
}

// followCue puts a standby on air, if that is what its newest cue says.
func (r *role) followCue(betweenBursts bool) error {
	cue := r.cue.Load()
	if cue == nil || cue.Cue == nil || time.Since(cue.at) >= standby.Pause || cue.AfterBurst && !betweenBursts {
		return nil
	}
	if betweenBursts && r.cutter.uncut.due.Add(r.cutter.uncut.length).After(cue.From) {
		r.cutter.endSegment() // Or the end of the burst would wait for the next.
	}
	spares := r.sparesFor(cue)
	if len(spares) == 0 {
		return nil
	}
	defer crash.OnPanic()
	why := func() (playlist.Switch, error) {
		r.encoder.request.Admitted = true // As it was before any earlier time on air.
		return playlist.Switch{Reason: cue.Reason, Replaces: cue.Replaces}, nil
	}
	all := r.spares.all() // It has none once it is on air.
	switch err := r.startWith(spares[0], why); {
	case errors.Is(err, ErrUnauthorized), errors.Is(err, ErrMalformed):
		r.encoder.stop(err)
	case err != nil:
		r.cue.Store(nil)
		r.encoder.log.Debug("the standby did not go on air", "cause", err)
	default:
		r.submitter.positions().skip(r.gapsBefore(all, spares, cue.Cue))
		return r.launchSpares(spares)
	}
	return nil
}

// sparesFor returns the segments to go on air with, or none if the next must be waited for.
func (r *role) sparesFor(cue *datedCue) spareSegments {
	kept := r.spares.kept
	switch {
	case cue.From.IsZero():
		return kept.since(cue.at.Add(-standby.Pause))
	case !cue.NeedsKeyframe:
		return kept.from(cue.From, r.cutter.uncut.due)
	}
	whole := kept.wholeFrom(cue.From, r.cutter.uncut.due)
	recent := r.spares.all().since(cue.at.Add(-keyframeWait))
	if cue.Reason == playlist.Failback && len(whole) > 0 && !beginsWithKeyframe(whole[0]) && slices.ContainsFunc(recent, beginsWithKeyframe) {
		return nil
	}
	return whole
}

func beginsWithKeyframe(c datedChunk) bool { return c.Header.LeadIn == 0 }

// gapsBefore counts the positions that are owed for video which only the standby had, and which is too old to list.
func (r *role) gapsBefore(all, listable spareSegments, cue *standby.Cue) int {
	if cue.Next == 0 {
		return 0
	}
	first := r.submitter.positions().progress().Next
	lost := all.length() - all.offsetOf(cue.Shown, r.cutter.uncut.due) - listable.length()
	owed := int((lost + deadlines.SegmentLength - standby.ReportEvery) / deadlines.SegmentLength)
	return max(owed-int(first-min(first, cue.Next)), 0)
}

// changeBetweenBursts is change for a standby that waits for its next burst. Any goroutine may call it.
func (r *role) changeBetweenBursts() {
	r.input.ifWaiting(burstOver, func() { r.cutter.feed(func() error { return r.change(true) }) })
}

func (r *role) launchSpares(spares []datedChunk) error {
	r.cutter.clock.last = max(r.cutter.clock.last, int64(spares[len(spares)-1].Header.Time))
	for _, spare := range spares {
		if err := r.cutter.held.Grow(len(spare.Data)); err != nil {
			return err
		}
		if err := r.submitter.launch(spare); err != nil {
			return err
		}
	}
	return nil
}
