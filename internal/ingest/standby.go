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

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file carries out the decisions of package standby. A standby is a broadcast that cuts its stream and submits nothing.
// It keeps its last segments, so that it can go on air with the video that the channel has missed.

const (
	// BackupApp takes the place of "live" in a backup's RTMP URL, and begins its SRT stream id.
	BackupApp = "backup"
	// maxStandbys is for each channel. They cost memory, and nobody pays for them.
	maxStandbys = 4
	// spareSegments are whole, and cover the longest that a failure takes to show.
	spareSegments = 2
	// A primary waits for at most keyframeSegments for one that begins with a keyframe.
	keyframeSegments = 6
	// reliefWithin is how long an encoder that has finished keeps the playlist open for a standby.
	reliefWithin = 4 * time.Second
)

var (
	errStandby         = errors.New("another encoder is on air; this one is a standby, and goes on air if that one stops")
	errTooManyStandbys = Reword(ErrTooFast, fmt.Sprintf("the channel already has %d standby encoders, which is the limit; disconnect one", maxStandbys))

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

	spares []spare // oldest first
	memory *budget.Hold
	// cut counts its whole segments, and sinceKeyframe those in a row that did not begin with a keyframe.
	cut, sinceKeyframe int
	// moving says that NoteMove has been called.
	moving bool
}

// A datedCue is the newest decision. Its Cue is nil if that was to wait.
type datedCue struct {
	*standby.Cue
	at time.Time
}

// A spare is all that has been cut of a segment, and when the last of that was.
type spare struct {
	segmenter.Chunk
	at time.Time
}

func (b *Broadcast) standBy() {
	s := &b.standby
	s.memory, s.cut = b.server.Memory.Hold(b.channel), 0
	s.cue.Store(nil)
	s.active.Store(true)
	b.rivalled = true // Whole segments are the cheapest to cut.
	standbys.Inc()
	b.log.Info("the encoder is a standby")
}

func (b *Broadcast) endStandby() {
	if s := &b.standby; s.active.Swap(false) {
		s.memory.Release()
		s.spares = nil
		standbys.Dec()
	}
}

// arrive puts a newcomer on air, or returns errStandby. If the ledger does not say who is on air, the newest wins.
func (b *Broadcast) arrive(start Start) error {
	if b.reported == nil {
		return b.goOnAir(start)
	}
	start.Switch.Reports = !b.server.Publisher
	if status, err := b.server.askStatus(context.WithoutCancel(b.ctx), b.channel); err == nil {
		b.reported.ends.CompareAndSwap(nil, &status.Ends)
		reason, standsBy := standby.Arrive(status)
		if standsBy {
			return errStandby
		}
		start.Switch.Reason = reason
	}
	return b.goOnAir(start)
}

// keepSpare takes a standby's chunk.
func (b *Broadcast) keepSpare(c segmenter.Chunk) error {
	s := &b.standby
	if last := len(s.spares) - 1; last >= 0 && !s.spares[last].Last {
		if c.Header == nil {
			c.Header, c.Data = s.spares[last].Header, append(s.spares[last].Data, c.Data...)
		}
		s.spares = s.spares[:last]
	}
	if c.Header == nil {
		return nil // Its segment began on air.
	}
	s.spares = append(s.spares, spare{c, time.Now()})
	if c.Last {
		s.spares = slices.Delete(s.spares, 0, max(len(s.spares)-spareSegments, 0))
		b.spareEnded(c)
	}
	bytes := 0
	for _, kept := range s.spares {
		bytes += cap(kept.Data)
	}
	return s.memory.Resize(bytes)
}

func (b *Broadcast) spareEnded(c segmenter.Chunk) {
	s := &b.standby
	b.backlog.end(b.server.present(), time.Duration(c.Ms)*time.Millisecond)
	b.expectMore()
	s.cut++
	s.sinceKeyframe++
	if c.Header.LeadIn == 0 {
		s.sinceKeyframe = 0
	}
	go b.checkKey()
	if s.cut == 1 {
		go b.checkNewStandby(c)
	}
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

// checkNewStandby drops one that could never go on air, so that its user learns of that before it is needed.
func (b *Broadcast) checkNewStandby(first segmenter.Chunk) {
	if err := b.server.Preview(b.ctx, new(b.reported.request), first); errors.Is(err, ErrMalformed) {
		b.stop(err)
	}
	status, _ := b.server.askStatus(b.ctx, b.channel) // Without an answer it stays.
	waiting := standbysOf(status)
	if slices.IndexFunc(waiting, func(e *pb.EncoderReport) bool { return e.Id == b.reported.id }) >= maxStandbys {
		b.stop(errTooManyStandbys)
	}
}

// standbysOf returns those that are sending, oldest first.
func standbysOf(status *pb.AirStatus) []*pb.EncoderReport {
	return slices.DeleteFunc(status.GetEncoders(), func(e *pb.EncoderReport) bool {
		return e.Broadcast != 0 || time.Duration(e.SilentMs)*time.Millisecond > standby.Pause
	})
}

// changeRole acts on what other goroutines have decided. Call it inside Feed, but not inside the cutter.
func (b *Broadcast) changeRole() error {
	b.stepDownIfDisplaced()
	if !b.standby.active.Load() {
		return nil
	}
	cue := b.standby.cue.Load()
	if cue == nil || cue.Cue == nil || time.Since(cue.at) >= standby.Pause {
		return nil
	}
	spares := b.standby.sparesFor(cue)
	if len(spares) == 0 {
		return nil
	}
	defer crash.OnPanic()
	switch err := b.startFromStandby(cue.Cue, spares[0].Chunk); {
	case errors.Is(err, ErrUnauthorized), errors.Is(err, ErrMalformed):
		b.stop(err)
	case err != nil:
		b.standby.cue.Store(nil)
		b.log.Debug("the standby did not go on air", "cause", err)
	default:
		return b.launchSpares(spares)
	}
	return nil
}

// sparesFor returns the segments to go on air with, or none if the next must be waited for. The first is whole.
func (s *standbyState) sparesFor(cue *datedCue) []spare {
	if cue.Reason == playlist.Failback && s.sinceKeyframe > 0 && s.sinceKeyframe < keyframeSegments {
		return nil
	}
	since := cue.at.Add(-cue.Missed - standby.ReportEvery)
	first := slices.IndexFunc(s.spares, func(kept spare) bool { return kept.Last && kept.at.After(since) })
	if first < 0 {
		return nil
	}
	return s.spares[first:]
}

func (b *Broadcast) startFromStandby(cue *standby.Cue, first segmenter.Chunk) error {
	b.flights.Wait() // Those of its last time on air read the request.
	b.request.Admitted, b.request.Flaw = true, flawOf(b.cutter)
	if cue.Reason == playlist.Failback {
		// The backup is doing well, so only a segment without a flaw may replace it.
		err := b.server.Preview(b.ctx, &b.request, first)
		if err != nil || b.request.Flaw != nil {
			return errors.Join(err, b.request.Flaw)
		}
	}
	return b.goOnAir(Start{Switch: playlist.Switch{Reason: cue.Reason, Replaces: cue.Replaces, Backup: b.request.Backup, Reports: !b.server.Publisher}})
}

func (b *Broadcast) launchSpares(spares []spare) error {
	b.endStandby()
	for _, kept := range spares {
		if err := b.held.Grow(len(kept.Data)); err != nil {
			return err
		}
		if err := b.launch(kept.Chunk, kept.at); err != nil {
			return err
		}
	}
	return nil
}

// refuse stops a broadcast for a refusal that ends it. If it was fenced, its encoder may become a standby instead.
func (b *Broadcast) refuse(number uint64, cause error) {
	if b.reported == nil || !errors.Is(cause, playlist.ErrFenced) {
		b.tell(cause)
		b.stop(cause)
		return
	}
	go func() {
		switch status, err := b.server.askStatus(b.ctx, b.channel); {
		case err != nil && b.server.Publisher:
			b.stop(cause) // Its gateways may be too old to say.
		case err != nil: // Its next segment is fenced too.
		case b.reported.ended(status):
			b.stop(ErrEndedByOrder)
		case standby.Stays(standby.Encoder{Backup: b.reported.request.Backup}, number, status):
			if b.standby.displaced.Swap(number) != number {
				b.endSegmentIfWaiting()
			}
		case b.Number() == number:
			b.stop(cause)
		}
	}()
}

func (b *Broadcast) stepDownIfDisplaced() {
	if number := b.standby.displaced.Load(); number == 0 || number != b.Number() {
		return
	}
	if b.growing != nil {
		b.endSegment() // If it has kept its position, that would become a gap.
	}
	b.mu.Lock()
	// No segment in flight may get a position in its next broadcast.
	b.current, b.kept, b.placed = playlist.Broadcast{}, nil, b.launched+1
	b.mu.Unlock()
	b.abandon(errAbandoned)
	b.onAir = false
	broadcasts.WithLabelValues(b.request.Protocol).Dec()
	b.server.forget(b)
	b.tell(errStandby)
	b.standBy()
}

// ShouldMove reports whether the encoder should be asked to connect again, to the process that now has the ports.
// A primary that is a standby is not, since it would come back as the newest encoder.
func (b *Broadcast) ShouldMove() bool {
	return closed(b.server.HandedOver) && (b.request.Backup || !b.standby.active.Load())
}

// NoteMove says that the encoder has been asked to connect again. A standby then gives it the time for that.
func (b *Broadcast) NoteMove() { b.standby.moving = true }

// signOff reports that the encoder has gone. If it finished, it waits for any standby to go on air, and reports whether one has.
func (b *Broadcast) signOff(finished bool) (relieved bool) {
	if b.reported == nil {
		return false
	}
	last := b.server.stopReports(b.reported)
	last.Moving = b.standby.moving
	ctx, cancel := context.WithTimeout(context.Background(), reliefWithin)
	defer cancel()
	for again := b.onAir; again; again = pace.Sleep(ctx, standby.ReportEvery) {
		status, err := b.server.askStatus(ctx, b.channel, last)
		if err != nil || !finished {
			return false
		}
		if status.Broadcast != last.Broadcast {
			return playlist.Reason(status.Reason) != playlist.Newest
		}
		if len(standbysOf(status)) == 0 {
			return false
		}
	}
	return false
}
