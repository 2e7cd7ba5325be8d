package playlist

import (
	"math"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const (
	// ListedFor is how long a report is shown. It is forgotten within twice forgottenAfter.
	ListedFor      = 3 * time.Second
	forgottenAfter = playview.OffAir + ListedFor
	// RosterFillsIn is how long processes may take to find a new leader.
	RosterFillsIn = 4 * time.Second
	// MaxStandbys is for each channel. They cost memory, and nobody pays for them.
	MaxStandbys = 4
	// maxEncoders bounds the standbys and newcomers that are noted for a channel.
	maxEncoders = 16
	// A status has the lengths of lastSegments, which cover a relay's longest burst.
	lastSegments = 6
	// Uploads are frequent once they have come for longer than uploadsKnownAfter, and none that is remembered lasted or was awaited for over shortUpload.
	uploadsKnownAfter, shortUpload = 3500 * time.Millisecond, 4500 * time.Millisecond
)

// A Roster is a leader's notes on a group's encoders. It judges nothing, and is not replicated: a new leader's fills
// with the next reports. Its zero value is ready. It is not safe for concurrent use.
type Roster struct {
	channels map[string][]heardReport
	swept    time.Time
	// filled is when every process has had the time to report, since the group's epoch began.
	epoch  uint64
	filled time.Time
	slates slateOrders

	restreams restreamLeases
}

type heardReport struct {
	*pb.EncoderReport
	at time.Time
}

func (h heardReport) connected(now time.Time) bool {
	return h.Id != 0 && !h.Gone && now.Sub(h.at) < ListedFor
}

func isStandby(report *pb.EncoderReport) bool { return report.Broadcast == 0 && !report.Newcomer }

// Take notes reports, and answers them from the group's machine.
func (r *Roster) Take(now time.Time, m *Machine, reports []*pb.EncoderReport) (statuses []*pb.AirStatus) {
	r.sweep(now)
	r.noteEpoch(now, m)
	for _, report := range reports {
		if report.Id != 0 {
			r.note(heardReport{report, now})
		} else if report.Gone || report.Refused {
			r.noteWord(now, report, m.airStatus(report.Channel))
		}
	}
	for _, report := range reports {
		if report.Broadcast != 0 || report.Newcomer {
			continue
		}
		status := m.airStatus(report.Channel)
		if r.addSender(now, m, status); report.Id == 0 {
			status.Encoders, status.Incomplete = r.connected(now, report.Channel), r.incomplete(now, m, report.Channel)
		} else if r.surplus(now, report) {
			status.Surplus = report.Id
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func (r *Roster) noteEpoch(now time.Time, m *Machine) {
	if r.epoch != m.epoch {
		r.epoch, r.filled = m.epoch, now.Add(RosterFillsIn-m.now.Since(m.epochBegan))
	}
}

func (r *Roster) note(report heardReport) {
	known := r.channels[report.Channel]
	if i := slices.IndexFunc(known, func(old heardReport) bool { return old.Id == report.Id }); i >= 0 {
		if report.Sequence > known[i].Sequence {
			known[i] = report
		}
		return
	}
	if len(known) >= maxEncoders {
		known = slices.DeleteFunc(known, func(old heardReport) bool { return old.Broadcast == 0 && !old.connected(report.at) })
	}
	if r.channels[report.Channel] = known; len(known) < maxEncoders || report.Broadcast != 0 || !report.Newcomer && !r.surplus(report.at, report.EncoderReport) {
		r.channels[report.Channel] = append(known, report)
	}
}

// noteWord takes a word on whoever sends the newest broadcast. A channel has one such entry, with no id.
func (r *Roster) noteWord(now time.Time, word *pb.EncoderReport, s *pb.AirStatus) {
	if aboutUploader := word.Broadcast == 0 && word.Refused && s.Uploaded; s.Broadcast == 0 || word.Broadcast != s.Broadcast && !aboutUploader {
		return
	}
	var last *pb.EncoderReport
	if i := slices.IndexFunc(r.channels[s.Channel], func(old heardReport) bool { return old.Id == 0 }); i >= 0 {
		last = r.channels[s.Channel][i].EncoderReport
	}
	if !last.GetGone() || last.Broadcast != s.Broadcast {
		r.note(heardReport{&pb.EncoderReport{Channel: s.Channel, Sequence: last.GetSequence() + 1, Broadcast: s.Broadcast, Gone: word.Gone}, now})
	}
}

// surplus reports whether a standby's channel has its limit of older ones.
func (r *Roster) surplus(now time.Time, report *pb.EncoderReport) bool {
	older := 0
	for _, other := range r.channels[report.Channel] {
		if other.Id == report.Id {
			break
		}
		if isStandby(other.EncoderReport) && other.connected(now) {
			older++
		}
	}
	return older >= MaxStandbys
}

// incomplete reports whether a channel may have a standby that is not shown: one that has yet to find this leader, is held up, or is connecting again.
func (r *Roster) incomplete(now time.Time, m *Machine, channel string) bool {
	if ch := m.channels[channel]; ch.hasBroadcast() && ch.arbiter.since <= m.epochBegan && now.Before(r.filled) {
		return true
	}
	return slices.ContainsFunc(r.channels[channel], func(h heardReport) bool {
		unheard := now.Sub(h.at)
		return isStandby(h.EncoderReport) && (!h.Gone && unheard >= ListedFor && unheard < playview.OffAir || h.Moving && unheard < ListedFor)
	})
}

func (r *Roster) sweep(now time.Time) {
	if r.channels == nil {
		r.channels = map[string][]heardReport{}
	}
	if now.Sub(r.swept) < forgottenAfter {
		return
	}
	r.swept = now
	for channel, known := range r.channels {
		r.channels[channel] = slices.DeleteFunc(known, func(old heardReport) bool { return now.Sub(old.at) > forgottenAfter })
		if len(r.channels[channel]) == 0 {
			delete(r.channels, channel)
		}
	}
}

// addSender adds what the process of the broadcast's sender has reported.
func (r *Roster) addSender(now time.Time, m *Machine, s *pb.AirStatus) {
	for _, report := range r.channels[s.Channel] {
		if report.Broadcast == s.Broadcast && s.Broadcast != 0 {
			s.Keepalive, s.SilentMs, s.Moving = s.Keepalive+report.Sequence, max(s.SilentMs, report.SilentMs), s.Moving || report.Moving
			s.Over, s.Frequent = s.Over || report.Gone && !report.Moving, s.Frequent || report.Frequent
			s.SinceKeepaliveMs = min(s.SinceKeepaliveMs, uint32(now.Sub(report.at).Milliseconds()))
			s.BurstMs = max(s.BurstMs, report.BurstMs)
			if report.CutBefore != 0 {
				s.CutBefore, s.SinceCutDueMs = report.CutBefore, report.SinceCutDueMs+uint32(now.Sub(report.at).Milliseconds())
				s.CutEarlyMs = report.CutEarlyMs
			}
			s.AwaitsSegment = s.AwaitsSegment || m.channels[s.Channel].lacksSegmentBefore(proof.Position(report.EndedBefore))
		}
	}
}

// lacksSegmentBefore reports whether an earlier position has neither a source nor a decision.
func (ch *channel) lacksSegmentBefore(end proof.Position) bool {
	return end > ch.next() || slices.ContainsFunc(ch.pending, func(s slot) bool { return s.entry.Position < end && !s.opened() && !s.decided })
}

func (r *Roster) connected(now time.Time, channel string) (encoders []*pb.EncoderReport) {
	for _, report := range r.channels[channel] {
		if report.connected(now) && !report.Newcomer {
			encoders = append(encoders, report.EncoderReport)
		}
	}
	return encoders
}

// airStatus returns the part that is replicated.
func (m *Machine) airStatus(channel string) *pb.AirStatus {
	s := &pb.AirStatus{Channel: channel, Over: true, SinceTakeoverMs: math.MaxUint32}
	ch := m.channels[channel]
	if ch == nil {
		return s
	}
	since := func(t playview.Time) uint32 { return uint32(min(m.now-t, math.MaxUint32)) }
	newest := ch.arbiter.newest
	s.Broadcast, s.Over, s.Ends = ch.broadcast.Number, !ch.hasBroadcast() || ch.phase == ended || ch.reconnect.slates.count > 0, ch.control.allEnds()
	s.Backup, s.Reports, s.Reason = newest.Backup, newest.Reports, uint32(newest.Reason)
	s.Uploaded = ch.uploadLog.broadcast == ch.broadcast.Number
	s.Keepalive, s.SinceKeepaliveMs, s.SinceSegmentMs = uint64(ch.heard), since(ch.heard), since(ch.heard)
	if s.Uploaded && len(ch.uploadLog.records) > 0 {
		addUploads(s, ch.uploadLog.records, since)
	}
	s.VideoBefore, s.LastSegmentsMs = ch.lastVideo()
	if ch.arbiter.takenOver != 0 {
		s.SinceTakeoverMs = since(ch.arbiter.takenOver)
	}
	return s
}

// addUploads adds what an uploader cannot report.
func addUploads(s *pb.AirStatus, records []storedUpload, since func(playview.Time) uint32) {
	last, before := &records[len(records)-1], &records[max(len(records)-2, 0)]
	s.UploadMs = uint32(min(max(last.File.End.Sub(last.File.Begin), 0), playview.Silence).Milliseconds())
	s.SinceSegmentMs = max(s.SinceSegmentMs, since(last.arrived)) // A long file's segments are opened one by one.
	s.FrequentUploads = last.File.Hash == 0 || frequentUploads(records)
	s.CutBefore, s.SinceCutDueMs = uint64(last.Next), since(last.arrived)
	if before.Broadcast == last.Broadcast && last.File.Begin.Sub(before.File.End).Abs() < sameMoment {
		// A file that has waited for the one before is dated by its turn.
		s.SinceCutDueMs = max(s.SinceCutDueMs, max(since(before.arrived), s.UploadMs)-s.UploadMs)
	}
}

// frequentUploads judges the sender of the last record. The time for which it was off the air does not count.
func frequentUploads(records []storedUpload) bool {
	var known time.Duration
	for i := range records {
		r, before := &records[i], &records[max(i-1, 0)]
		if r.File.Sender != records[len(records)-1].File.Sender {
			continue
		}
		var awaited time.Duration
		if r.Broadcast == before.Broadcast {
			awaited = max(r.arrived, before.arrived).Since(before.arrived)
		}
		if known += awaited; max(awaited, r.File.End.Sub(r.File.Begin)) > shortUpload {
			return false
		}
	}
	return known > uploadsKnownAfter
}

// lastVideo returns a status's VideoBefore and LastSegmentsMs.
func (ch *channel) lastVideo() (before uint64, lengthsMs []uint32) {
	for p := ch.next(); p > ch.shown.oldest() && len(lengthsMs) < lastSegments; p-- {
		var info entryInfo
		if s := ch.slot(p - 1); s != nil {
			info = entryInfo{durationMs: s.entry.DurationMs, Shape: playview.Shape{Discontinuity: s.entry.Discontinuity, Gap: !s.opened() || s.decided && s.entry.Gap()}}
		} else {
			info = ch.shown.infos[p-1-ch.shown.oldest()]
		}
		if info.Gap && before == 0 {
			continue
		}
		if before = max(before, uint64(p)); info.Gap || info.Discontinuity {
			break
		}
		lengthsMs = append(lengthsMs, info.durationMs)
	}
	return before, lengthsMs
}
