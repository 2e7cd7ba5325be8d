package playlist

import (
	"math"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
)

const (
	// A report is shown for listedFor, and forgotten within twice forgottenAfter.
	listedFor, forgottenAfter = 3 * time.Second, 10 * time.Second
	// maxEncoders bounds the standbys that are noted for a channel.
	maxEncoders = 16
)

// A Roster is a leader's notes on a group's encoders. It judges nothing, and is not replicated: a new leader's fills
// with the next reports. Its zero value is ready. It is not safe for concurrent use.
type Roster struct {
	channels map[string][]heardReport
	swept    time.Time
}

type heardReport struct {
	*pb.EncoderReport
	at time.Time
}

// Take notes reports, and answers them from the group's machine.
func (r *Roster) Take(now time.Time, m *Machine, reports []*pb.EncoderReport) (statuses []*pb.AirStatus) {
	r.sweep(now)
	for _, report := range reports {
		if report.Id != 0 {
			r.note(heardReport{report, now})
		}
	}
	for _, report := range reports {
		if report.Broadcast != 0 {
			continue
		}
		status := m.airStatus(report.Channel)
		if r.addSender(now, status); report.Id == 0 {
			status.Encoders = r.connected(now, report.Channel)
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func (r *Roster) note(report heardReport) {
	known := r.channels[report.Channel]
	switch i := slices.IndexFunc(known, func(old heardReport) bool { return old.Id == report.Id }); {
	case i >= 0 && report.Sequence > known[i].Sequence:
		known[i] = report
	case i < 0 && (len(known) < maxEncoders || report.Broadcast != 0):
		r.channels[report.Channel] = append(known, report)
	}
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
func (r *Roster) addSender(now time.Time, s *pb.AirStatus) {
	for _, report := range r.channels[s.Channel] {
		if report.Broadcast == s.Broadcast && s.Broadcast != 0 {
			s.Pulse, s.SilentMs, s.Moving = s.Pulse+report.Sequence, report.SilentMs, report.Moving
			s.Over = s.Over || report.Gone && !report.Moving
			s.SincePulseMs = min(s.SincePulseMs, uint32(now.Sub(report.at).Milliseconds()))
		}
	}
}

func (r *Roster) connected(now time.Time, channel string) (encoders []*pb.EncoderReport) {
	for _, report := range r.channels[channel] {
		if !report.Gone && now.Sub(report.at) < listedFor {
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
	since := func(t Time) uint32 { return uint32(min(m.now-t, math.MaxUint32)) }
	newest := ch.senders.newest
	s.Broadcast, s.Over, s.Ends = ch.broadcast.Number, !ch.hasBroadcast() || ch.phase == ended, ch.bar.Ends
	s.Backup, s.Reports, s.Reason = newest.Backup, newest.Reports, uint32(newest.Reason)
	s.Uploaded = ch.uploadLog.broadcast == ch.broadcast.Number
	s.Pulse, s.SincePulseMs, s.SinceSegmentMs = uint64(ch.heard), since(ch.heard), since(ch.heard)
	if ch.senders.takenOver != 0 {
		s.SinceTakeoverMs = since(ch.senders.takenOver)
	}
	return s
}
