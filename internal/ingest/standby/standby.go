// Package standby decides which of a channel's encoders is on air. It does no I/O and reads no clock.
//
// The process that holds an encoder decides for it, from the status that the playlist group's leader passes on.
// The group logs only the outcome. See journal/decisions/ingest/standby-encoder.md.
package standby

import (
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const (
	// ReportEvery is how often a process reports its encoders.
	ReportEvery = 250 * time.Millisecond
	// SilentAfter is how long the encoder on air may send no frame.
	SilentAfter = 3 * time.Second
	// LostAfter is how long its process may send no report. It is shorter, because up to 2 s of video are lost with a process.
	LostAfter = 1500 * time.Millisecond
	// PublisherReportEvery is how often a publisher reports an encoder that has no standby, if at all. It may show no keepalive for publisherLostAfter,
	// as may any sender whose keepalives are its segments. After a longer wait, the standby's copy of the next could not be listed.
	PublisherReportEvery = 2 * time.Second
	publisherLostAfter   = 5 * time.Second
	// HoldFor is how long after a takeover newcomers become standbys.
	HoldFor = time.Minute
	// SteadyAfter is how long the primary and its process must have run without a failure to take the channel back.
	SteadyAfter = 20 * time.Second
	// Pause is the shortest break in frames, or in the leader's answers, that counts as one.
	Pause = time.Second
	// outageGrace lets the process on air find the leader again, after the standby's own has.
	outageGrace = playlist.RosterFillsIn
	// ReliefWithin is how long a sender that has finished keeps the playlist open for a standby, which may send that much at a time.
	ReliefWithin = playview.OffAir
	// keyframeWait is how much longer than the last an uploader's next file may be, unless all have been short.
	keyframeWait = 10 * time.Second
	// longestBurst is the most video that a relay sends at a time.
	longestBurst = 10 * time.Second
)

// An Encoder is what a process knows of one of its own.
type Encoder struct {
	// Backup says that it came by a backup URL.
	Backup bool
	// Latency is how long its frames wait in SRT's buffer.
	Latency time.Duration
	Flow
}

// A Flow describes how an encoder's frames come. A relay sends a whole segment at a time, and is as sound as any.
type Flow struct {
	// Silent is how long its process has waited for a frame, and Steady how long ago that was last SilentAfter.
	Silent, Steady time.Duration
	// Burst is its last break, a silence of over a Pause, less the tick that ended it. It is 0 unless breaks keep coming.
	Burst time.Duration
	// TimedBreak is that break by the clock, to be set before each Tick. A count of ticks can be one off either way.
	TimedBreak time.Duration
	// stall is its newest break, if that is longer than its bursts explain, until sinceBreak shows that it is over.
	stall, sinceBreak time.Duration
	// flowing adds up the ticks in which frames came, since its last break ended.
	flowing time.Duration
}

// Tick is called every ReportEvery. waiting says that input is being waited for, and paused that the process has not been running.
func (f *Flow) Tick(gotFrame, waiting, paused bool) {
	if gotFrame {
		f.endSilence()
	} else if waiting {
		f.Silent += ReportEvery
	}
	if f.Steady += ReportEvery; paused || f.Silent >= SilentAfter {
		f.Steady = 0
	}
	switch f.sinceBreak += ReportEvery; {
	case f.Silent > f.Burst+Pause:
		f.stall, f.sinceBreak = f.Silent, 0
	case f.Silent > Pause:
		f.stall, f.sinceBreak = 0, 0
	case f.sinceBreak > 2*Pause:
		f.stall = 0
	}
}

func (f *Flow) endSilence() {
	if f.Silent > Pause {
		if !f.even() {
			f.Burst = min(max(f.TimedBreak, f.Silent)-ReportEvery, f.Silent+ReportEvery, longestBurst)
		}
		f.flowing = 0
	}
	if f.Silent, f.flowing = 0, f.flowing+ReportEvery; f.even() {
		f.Burst = 0
	}
}

// even reports whether frames have kept coming for longer than a burst takes.
func (f *Flow) even() bool { return f.flowing > 2*Pause }

// BetweenBursts reports whether the encoder sends in bursts, and its next is not overdue.
func (f *Flow) BetweenBursts() bool { return f.Burst > 0 && f.Silent <= f.Burst+Pause }

// excusedBreak returns how long a sender in bursts may be silent beside this standby. Its usual breaks make it give way only to one that sends evenly.
// A new one lacks the video since the last burst, so it waits for the next until that is due.
func (f *Flow) excusedBreak(s *pb.AirStatus) time.Duration {
	switch {
	case !f.even() || f.Steady < deadlines.Gap:
		return ms(s.BurstMs) * 3 / 2 // A relay that has just missed a segment asks again after half of one.
	case f.Steady < ms(s.SilentMs)+SilentAfter:
		return ms(s.BurstMs) - Pause/2
	}
	return 0
}

func ms(n uint32) time.Duration { return time.Duration(n) * time.Millisecond }

// lostAfter is how long the sender on air may show no keepalive.
func lostAfter(s *pb.AirStatus) time.Duration {
	switch {
	case s.Moving, s.Frequent:
		return SilentAfter
	case s.Reports:
		return LostAfter
	case s.Uploaded && !s.FrequentUploads:
		return max(playview.OffAir, ms(s.UploadMs)+keyframeWait)
	}
	return publisherLostAfter
}

// Arrive decides whether an encoder that has just come by a primary URL becomes a standby, and if not why it goes on air.
func Arrive(s *pb.AirStatus) (_ playlist.Reason, standsBy bool) {
	betweenBursts := s.Backup && ms(s.SilentMs) < ms(s.BurstMs)+Pause
	if s.Over || s.Moving || ms(s.SilentMs) >= Pause && !betweenBursts || ms(s.SinceKeepaliveMs) >= lostAfter(s) {
		return playlist.Vacant, false
	}
	return playlist.Newest, s.Backup || ms(s.SinceTakeoverMs) < HoldFor
}

// Stays reports whether an encoder whose broadcast has been fenced becomes a standby. Otherwise it is disconnected.
func Stays(e Encoder, broadcast uint64, s *pb.AirStatus) bool {
	return s.Broadcast > broadcast && (e.Backup || playlist.Reason(s.Reason) != playlist.Newest)
}

// MayRelieve reports whether a standby may yet go on from a sender that has finished. That sender's last keepalive is its word that it has.
func MayRelieve(s *pb.AirStatus) bool {
	sends := func(e *pb.EncoderReport) bool {
		// One that has just been replaced may not know that it is a standby.
		return (e.Broadcast == 0 || Stays(Encoder{Backup: e.Backup}, e.Broadcast, s)) && ms(e.SilentMs) < ReliefWithin
	}
	waited, untilLost := ms(s.SinceKeepaliveMs), playview.OffAir-ms(s.SinceSegmentMs)
	if waited > playlist.RosterFillsIn && untilLost > 0 && untilLost < Pause {
		return false // A later end would be announced as a loss.
	}
	return waited < ReliefWithin && (s.Incomplete || slices.ContainsFunc(s.Encoders, sends))
}

// A Cue tells a standby to go on air.
type Cue struct {
	Reason   playlist.Reason
	Replaces uint64
	// From is when the frame was due that it should begin with. It is zero for a channel that has long been off air, whose viewers wait for nothing.
	From time.Time
	// The channel's video ends before position Next, with a frame that was due no later than Shown.
	Next  proof.Position
	Shown time.Time
	// NeedsKeyframe says that it may not begin within a segment.
	NeedsKeyframe bool
	// AfterBurst says that it must first read to the end of a burst, which alone shows when the frames in that were due.
	AfterBurst bool
}

// A Watch is one standby's view of the sender on air. Its zero value is ready.
type Watch struct {
	broadcast, keepalive uint64
	// answered is when the last status came, and changed when one last had a new keepalive.
	answered, changed time.Time
	// inTouch is since when they have come without a Pause, and graceUntil the end of the outageGrace.
	inTouch, graceUntil time.Time
	// From firstSurplus to lastSurplus, statuses called it one too many without a Pause.
	firstSurplus, lastSurplus time.Time
	videoEnd                  videoEnd
}

// Surplus takes each status, and reports whether the standby with this id is one too many. It may seem so for a while
// because the leader still counts one that has just gone on air, or died.
func (w *Watch) Surplus(now time.Time, id uint64, s *pb.AirStatus) bool {
	if s.Surplus != id {
		return false
	}
	if now.Sub(w.lastSurplus) >= Pause {
		w.firstSurplus = now
	}
	w.lastSurplus = now
	return now.Sub(w.firstSurplus) > playlist.ListedFor
}

// Observe takes each status as it comes, and returns nil while the standby should stay one.
// A lack of keepalives counts only while statuses keep coming, so an outage that both processes share is no silence.
func (w *Watch) Observe(now time.Time, e Encoder, s *pb.AirStatus) *Cue {
	first := w.answered.IsZero()
	if first {
		w.inTouch = now
	} else if now.Sub(w.answered) >= Pause {
		w.inTouch, w.graceUntil = now, now.Add(outageGrace)
	}
	if first || s.Broadcast != w.broadcast || s.Keepalive != w.keepalive {
		w.broadcast, w.keepalive, w.changed = s.Broadcast, s.Keepalive, now
	}
	w.answered = now
	end := w.videoEnd.observe(now, e.Latency, s)

	// Both may share a source or an uplink, so a stall that the standby has had too is no failure of the other.
	patience := lostAfter(s)
	if s.Frequent {
		patience = max(patience, e.stall+Pause)
	} else if !s.Reports {
		patience += e.stall
		if cutLate := now.Sub(end) - ms(s.SinceSegmentMs); !s.Uploaded && s.SinceKeepaliveMs == s.SinceSegmentMs {
			patience -= min(cutLate, publisherLostAfter-SilentAfter) // Its silence began before it ended that segment.
		}
	}
	lost := now.Sub(w.changed) >= patience && !now.Before(w.graceUntil)
	// A new standby has had no break yet. If it sends in bursts too, its first is over within a Pause.
	silent := ms(s.SilentMs) >= max(SilentAfter, max(e.stall, e.excusedBreak(s))+Pause) && now.Sub(w.inTouch) >= Pause
	switch {
	case s.Over || lost || silent && !s.AwaitsSegment:
		return w.cue(playlist.Failover, &e.Flow, s, end)
	case s.Backup && !e.Backup && min(e.Steady, now.Sub(w.inTouch)) >= failbackAfter(s):
		return w.cue(playlist.Failback, &e.Flow, s, end)
	}
	return nil
}

// failbackAfter is how long a primary must have been steady. It waits for the end of a backup's segment, or of its burst.
func failbackAfter(s *pb.AirStatus) time.Duration {
	if !justEndedSegment(s) || s.BurstMs > 0 && (s.SilentMs == 0 || ms(s.SilentMs) > Pause) {
		return SteadyAfter + 2*longestBurst
	}
	return SteadyAfter
}
