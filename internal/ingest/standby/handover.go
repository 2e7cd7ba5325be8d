package standby

import (
	"maps"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file says where a standby begins: a little before the channel's video ends. See journal/decisions/ingest/where-a-standby-begins.md.

const (
	// The same frame may come overlap later from the sender on air than from a standby, and none is lost. If both come together, that much is seen twice.
	overlap = time.Second
	// A sender in bursts has waited for its source's next segment, and so is likely to be the later one. With the way to the nearest cut, no overlap passes 2 s.
	moreAfterBursts, lessBeforeBursts = 750 * time.Millisecond, 250 * time.Millisecond
	// A replaced uploader's file is held for at most longestHold. It can then still be listed, and even a relay has cut that video.
	longestHold = deadlines.Late + 2*ReportEvery
)

// A videoEnd tells when the last frame that the channel has was due from its sender. Its zero value is ready.
type videoEnd struct {
	broadcast uint64
	// due has when the video before each of the last few positions was.
	due map[uint64]time.Time
	// Video that is dated after emptied was taken from a latency buffer before its time. This standby gets the last of it so much later.
	emptied time.Time
	later   time.Duration
}

// observeEmptying takes each status, for a standby whose own buffer has that latency.
func (v *videoEnd) observeEmptying(cutDue time.Time, latency time.Duration, s *pb.AirStatus) {
	if s.CutEarlyMs == 0 {
		return
	}
	if v.emptied.IsZero() {
		v.emptied = cutDue.Add(-Pause) // The first such segments may have overtaken the report.
	}
	unlisted := time.Duration(s.CutBefore-min(s.CutBefore, s.VideoBefore)) * deadlines.SegmentLength
	v.later = min(max(ms(s.CutEarlyMs)-unlisted, 0), latency)
}

// atStandby returns when the standby gets the frame that the sender on air had at a time.
func (v *videoEnd) atStandby(at time.Time) time.Time {
	if at.After(v.emptied) {
		return at.Add(v.later)
	}
	return at
}

// observe takes each status. A segment may have ended late, after a stall or in a backlog, so the earliest that any of the last few implies is the truth.
func (v *videoEnd) observe(now time.Time, latency time.Duration, s *pb.AirStatus) time.Time {
	if v.due == nil || v.broadcast != s.Broadcast {
		*v = videoEnd{broadcast: s.Broadcast, due: map[uint64]time.Time{}}
	}
	maps.DeleteFunc(v.due, func(position uint64, _ time.Time) bool {
		return position+uint64(len(s.LastSegmentsMs)) < s.VideoBefore || position > s.VideoBefore+playview.MaxAhead
	})
	if _, known := v.due[s.VideoBefore]; !known {
		v.due[s.VideoBefore] = now.Add(-ms(s.SinceSegmentMs))
	}
	// A stream may use a refused position again. An upload is dated by the group's clock, which leaves out an outage.
	cutDue := now.Add(-ms(s.SinceCutDueMs))
	if was, known := v.due[s.CutBefore]; s.CutBefore != 0 && (!known || !s.Uploaded || cutDue.Before(was)) {
		v.due[s.CutBefore] = cutDue
	}
	v.observeEmptying(cutDue, latency, s)
	ends := []time.Time{v.atStandby(now.Add(-ms(s.SinceSegmentMs))), v.atStandby(v.due[s.VideoBefore])}
	if s.CutBefore == 0 { // Its process, or the leader, is of the last release.
		ends = append(ends, v.atStandby(now.Add(-ms(s.SilentMs))))
	}
	position, after := s.VideoBefore, time.Duration(0)
	for _, length := range s.LastSegmentsMs {
		position, after = position-1, after+ms(length)
		if due, known := v.due[position]; known {
			ends = append(ends, v.atStandby(due).Add(after))
		}
	}
	return slices.MinFunc(ends, time.Time.Compare)
}

// cue tells a standby with this flow to go on from a channel's video that ends then.
func (w *Watch) cue(reason playlist.Reason, f *Flow, s *pb.AirStatus, end time.Time) *Cue {
	c := &Cue{Reason: reason, Replaces: s.Broadcast, NeedsKeyframe: s.NeedsKeyframe, AfterBurst: f.Burst > 0 || f.Silent > Pause}
	if s.Broadcast == 0 || ms(s.SinceSegmentMs) > playview.Silence {
		return c
	}
	c.Next, c.Shown = proof.Position(s.VideoBefore), w.videoEnd.atStandby(w.videoEnd.due[s.VideoBefore])
	if c.From = end.Add(-overlap); s.BurstMs > 0 {
		c.From = c.From.Add(-moreAfterBursts)
	}
	if s.NeedsKeyframe { // The way back to the segment's start adds up to 2 s.
		c.From = c.From.Add(overlap - ReportEvery)
	} else if f.Burst > 0 {
		c.From = c.From.Add(lessBeforeBursts)
	}
	return c
}

// justEndedSegment reports whether the sender on air can be replaced before it ends another, which viewers would then see twice.
func justEndedSegment(s *pb.AirStatus) bool {
	if s.NeedsKeyframe { // With so short an overlap, the standby's own segment may end that late.
		return ms(s.SinceSegmentMs) <= deadlines.SegmentLength-ReportEvery
	}
	return ms(s.SinceSegmentMs) <= overlap+ReportEvery
}

// A HeldFile is the oldest that an uploader has sent and the channel may yet need.
type HeldFile struct {
	// Its frames were due from Begin to End.
	Begin, End time.Time
	// Steady is how long the files before it had come in time.
	Steady time.Duration
}

// ObserveUpload is Observe for an uploader that a backup has replaced. If there is no cue, hold says whether the file may still get one.
func (w *Watch) ObserveUpload(now time.Time, f HeldFile, s *pb.AirStatus) (_ *Cue, hold bool) {
	var even Flow
	end, patience := w.videoEnd.observe(now, 0, s), lostAfter(s)
	if s.Incomplete { // The backup's process may not have found a new leader yet.
		patience = publisherLostAfter
	}
	failed := s.Over || ms(s.SinceKeepaliveMs) >= patience || ms(s.SilentMs) >= max(SilentAfter, even.excusedBreak(s)+Pause)
	c, lastCall := w.cue(playlist.Failover, &even, s, end), now.Sub(f.End) >= longestHold
	// The moment at which to go on may always fall between its files, or in one that has no keyframe.
	losesNothing, hasWaitedInVain := !c.From.Before(f.Begin), f.Steady >= 2*SteadyAfter
	switch {
	case !c.From.Before(f.End):
		return nil, false
	case failed || lastCall && end.Before(f.End):
		return c, false
	case f.Steady >= SteadyAfter && justEndedSegment(s) && (losesNothing || hasWaitedInVain):
		c.Reason = playlist.Failback
		return c, false
	}
	return nil, !lastCall
}
