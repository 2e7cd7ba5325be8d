package ingest

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/budget"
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

	standbys = promauto.NewGauge(prometheus.GaugeOpts{Name: "tombola_ingest_standbys", Help: "Encoders that this process holds as standbys."})
)

var backupPath = regexp.MustCompile(`(?i)(^|[/=:])` + BackupApp + `/+[^/?,]`)

// IsBackup reports whether an RTMP path or an SRT stream id is that of a backup URL.
func IsBackup(address string) bool { return backupPath.MatchString(address) }

// A standbyState is a broadcast's. Only the goroutine that feeds it may use the fields that are not atomic.
type standbyState struct {
	// active says that the broadcast is a standby.
	active atomic.Bool
	cue    atomic.Pointer[datedCue]
	// displaced is the number of a broadcast from which it must step down.
	displaced atomic.Uint64

	// spent are those before the spares, without their data.
	spent, spares spareSegments
	memory        *budget.Hold
	// untilPreview counts those that need none.
	untilPreview atomic.Int32
	// moving says that NoteMove has been called.
	moving bool
}

// A datedCue is the newest decision. Its Cue is nil if that was to wait.
type datedCue struct {
	*standby.Cue
	at time.Time
}

func (b *Broadcast) standBy() {
	s := &b.standby
	s.memory = b.server.Memory.Hold(b.channel)
	s.cue.Store(nil)
	s.active.Store(true)
	standbys.Inc()
	b.log.Info("the encoder is a standby")
}

func (b *Broadcast) endStandby() {
	if s := &b.standby; s.active.Swap(false) {
		s.memory.Release()
		s.spent, s.spares = nil, nil
		standbys.Dec()
	}
}

// keepSpare takes a standby's segment, with all that has been cut of it.
func (b *Broadcast) keepSpare(c datedChunk) error {
	if !c.Last {
		b.gathered = &c
		return nil
	}
	b.startDeadline(&c)
	b.expectMore()
	s := &b.standby
	go b.checkKey()
	if s.untilPreview.Add(-1) < 0 || c.Header.Discontinuity {
		s.untilPreview.Store(previewEvery)
		go b.previewSpare(c.Chunk)
	}
	s.spares = append(s.spares, c)
	kept := min(len(s.spares.since(c.ingested.Add(-spareLife-longestSegment))), maxSpares)
	for _, old := range s.spares[:len(s.spares)-kept] {
		old.Data = nil
		s.spent = append(s.spent[max(len(s.spent)+1-maxSpent, 0):], old)
	}
	s.spares = slices.Delete(s.spares, 0, len(s.spares)-kept)
	bytes := 0
	for _, spare := range s.spares {
		bytes += cap(spare.Data)
	}
	return s.memory.Resize(bytes)
}

// checkKey drops a standby whose key has been replaced.
func (b *Broadcast) checkKey() {
	ctx, cancel := context.WithTimeout(b.ctx, callTimeout)
	defer cancel()
	request := b.reported.request
	request.Channel = "" // Or the key is known to be good.
	if _, err := b.server.Pipeline.Authorize(ctx, request); errors.Is(err, ErrUnauthorized) {
		b.stop(err)
	}
}

// previewSpare drops a standby that could never go on air, so that its user learns of that before it is needed.
func (b *Broadcast) previewSpare(spare segmenter.Chunk) {
	if err := b.server.Preview(b.ctx, new(b.reported.request), spare); errors.Is(err, ErrMalformed) {
		b.stop(err)
	} else if err != nil {
		b.standby.untilPreview.Store(0)
	}
}

// changeRole acts on what other goroutines have decided. Call it inside Feed, but not inside the cutter.
func (b *Broadcast) changeRole(betweenBursts bool) error {
	b.stepDownIfDisplaced()
	if !b.standby.active.Load() {
		return nil
	}
	cue := b.standby.cue.Load()
	if cue == nil || cue.Cue == nil || time.Since(cue.at) >= standby.Pause || cue.AfterBurst && !betweenBursts {
		return nil
	}
	if betweenBursts && b.uncut.due.Add(b.uncut.length).After(cue.From) {
		b.endSegment() // Or the end of the burst would wait for the next.
	}
	spares := b.sparesFor(cue)
	if len(spares) == 0 {
		return nil
	}
	defer crash.OnPanic()
	why := func() (playlist.Switch, error) {
		b.request.Admitted = true // As it was before any earlier time on air.
		return playlist.Switch{Reason: cue.Reason, Replaces: cue.Replaces}, nil
	}
	switch err := b.startWith(spares[0], why); {
	case errors.Is(err, ErrUnauthorized), errors.Is(err, ErrMalformed):
		b.stop(err)
	case err != nil:
		b.standby.cue.Store(nil)
		b.log.Debug("the standby did not go on air", "cause", err)
	default:
		b.SkipPositions(b.gapsBefore(spares, cue.Cue))
		return b.launchSpares(spares)
	}
	return nil
}

// sparesFor returns the segments to go on air with, or none if the next must be waited for.
func (b *Broadcast) sparesFor(cue *datedCue) spareSegments {
	s := &b.standby
	switch {
	case cue.From.IsZero():
		return s.spares.since(cue.at.Add(-standby.Pause))
	case !cue.NeedsKeyframe:
		return s.spares.from(cue.From, b.uncut.due)
	}
	whole := s.spares.wholeFrom(cue.From, b.uncut.due)
	recent := slices.Concat(s.spent, s.spares).since(cue.at.Add(-keyframeWait))
	if cue.Reason == playlist.Failback && len(whole) > 0 && !beginsWithKeyframe(whole[0]) && slices.ContainsFunc(recent, beginsWithKeyframe) {
		return nil
	}
	return whole
}

func beginsWithKeyframe(c datedChunk) bool { return c.Header.LeadIn == 0 }

// gapsBefore counts the positions that are owed for video which only the standby had, and which is too old to list.
func (b *Broadcast) gapsBefore(listable spareSegments, cue *standby.Cue) int {
	if cue.Next == 0 {
		return 0
	}
	all, first := slices.Concat(b.standby.spent, b.standby.spares), b.Progress().Next
	lost := all.length() - all.offsetOf(cue.Shown, b.uncut.due) - listable.length()
	owed := int((lost + deadlines.SegmentLength - standby.ReportEvery) / deadlines.SegmentLength)
	return max(owed-int(first-min(first, cue.Next)), 0)
}

// changeRoleBetweenBursts is changeRole for a standby that waits for its next burst. Any goroutine may call it.
func (b *Broadcast) changeRoleBetweenBursts() {
	b.ifWaiting(func() {
		if time.Since(b.stall.since) >= burstOver {
			b.Feed(func() error { return b.changeRole(true) })
		}
	})
}

func (b *Broadcast) launchSpares(spares []datedChunk) error {
	b.endStandby()
	b.clock.last = max(b.clock.last, int64(spares[len(spares)-1].Header.Time))
	for _, spare := range spares {
		if err := b.held.Grow(len(spare.Data)); err != nil {
			return err
		}
		if err := b.launch(spare); err != nil {
			return err
		}
	}
	return nil
}

// ShouldMove reports whether the encoder should be asked to connect again, to the process that now has the ports.
// A primary that is a standby is not, since it would come back as the newest encoder.
func (b *Broadcast) ShouldMove() bool {
	return closed(b.server.HandedOver) && (b.request.Backup || !b.standby.active.Load())
}

// NoteMove says that the encoder has been asked to connect again. A standby then gives it the time for that.
func (b *Broadcast) NoteMove() { b.standby.moving = true }
