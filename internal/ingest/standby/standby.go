// Package standby decides which of a channel's encoders is on air. It does no I/O and reads no clock.
//
// The process that holds an encoder decides for it, from the status that the playlist group's leader passes on.
// The group logs only the outcome. See journal/decisions/ingest/standby-encoder.md.
package standby

import (
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

const (
	// ReportEvery is how often a process reports its encoders.
	ReportEvery = 250 * time.Millisecond
	// SilentAfter is how long the encoder on air may send no frame.
	SilentAfter = 3 * time.Second
	// LostAfter is how long its process may send no report. It is shorter, because up to 2 s of video are lost with a process.
	LostAfter = 1500 * time.Millisecond
	// PublisherReportEvery is how often a publisher reports an encoder that is on air, if at all. It may show no pulse for publisherLostAfter.
	PublisherReportEvery = 2 * time.Second
	publisherLostAfter   = 5 * time.Second
	// HoldFor is how long after a takeover newcomers become standbys.
	HoldFor = time.Minute
	// SteadyAfter is how long the primary and its process must have run without a Pause to take the channel back.
	SteadyAfter = 20 * time.Second
	// Pause is the shortest break in frames, or in the leader's answers, that counts as one.
	Pause = time.Second
	// outageGrace lets the process on air find the leader again, after the standby's own has.
	outageGrace = 4 * time.Second
)

// An Encoder is what a process knows of one of its own.
type Encoder struct {
	// Backup says that it came by a backup URL.
	Backup bool
	// Steady is how long it has sent frames without a Pause.
	Steady time.Duration
}

func ms(n uint32) time.Duration { return time.Duration(n) * time.Millisecond }

// lostAfter is how long the sender on air may show no pulse.
func lostAfter(s *pb.AirStatus) time.Duration {
	switch {
	case s.Moving:
		return SilentAfter
	case s.Reports:
		return LostAfter
	case s.Uploaded:
		return playlist.OffAir
	}
	return publisherLostAfter
}

// Arrive decides whether an encoder that has just come by a primary URL becomes a standby, and if not why it goes on air.
func Arrive(s *pb.AirStatus) (_ playlist.Reason, standsBy bool) {
	if s.Over || s.Moving || ms(s.SilentMs) >= Pause || ms(s.SincePulseMs) >= lostAfter(s) {
		return playlist.Vacant, false
	}
	return playlist.Newest, s.Backup || ms(s.SinceTakeoverMs) < HoldFor
}

// Stays reports whether an encoder whose broadcast has been fenced becomes a standby. Otherwise it is disconnected.
func Stays(e Encoder, broadcast uint64, s *pb.AirStatus) bool {
	return s.Broadcast > broadcast && (e.Backup || playlist.Reason(s.Reason) != playlist.Newest)
}

// A Cue tells a standby to go on air.
type Cue struct {
	Reason   playlist.Reason
	Replaces uint64
	// Missed is how much of the latest video the channel has not had.
	Missed time.Duration
}

// A Watch is one standby's view of the sender on air. Its zero value is ready.
type Watch struct {
	broadcast, pulse uint64
	// answered is when the last status came, and changed when one last had a new pulse.
	answered, changed time.Time
	// inTouch is since when they have come without a Pause, and graceUntil the end of the outageGrace.
	inTouch, graceUntil time.Time
}

// Observe takes each status as it comes, and returns nil while the standby should stay one.
// A lack of pulses counts only while statuses keep coming, so an outage that both processes share is no silence.
func (w *Watch) Observe(now time.Time, e Encoder, s *pb.AirStatus) *Cue {
	first := w.answered.IsZero()
	if first {
		w.inTouch = now
	} else if now.Sub(w.answered) >= Pause {
		w.inTouch, w.graceUntil = now, now.Add(outageGrace)
	}
	if first || s.Broadcast != w.broadcast || s.Pulse != w.pulse {
		w.broadcast, w.pulse, w.changed = s.Broadcast, s.Pulse, now
	}
	w.answered = now

	lost := now.Sub(w.changed) >= lostAfter(s) && !now.Before(w.graceUntil)
	switch {
	case e.Steady < Pause:
		return nil
	case s.Over || lost || ms(s.SilentMs) >= SilentAfter:
		return &Cue{playlist.Failover, s.Broadcast, missed(s)}
	case s.Backup && !e.Backup && min(e.Steady, now.Sub(w.inTouch)) >= SteadyAfter:
		return &Cue{Reason: playlist.Failback, Replaces: s.Broadcast}
	}
	return nil
}

// missed is 0 for a channel that is off air, whose viewers wait for nothing.
func missed(s *pb.AirStatus) time.Duration {
	if s.Broadcast == 0 || ms(s.SinceSegmentMs) > playlist.OffAir {
		return 0
	}
	return ms(max(s.SilentMs, s.SinceSegmentMs))
}
