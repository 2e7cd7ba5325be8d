// Package audience adds up what gateways have counted of each channel's viewers. Each node of the money group does so in its own memory.
package audience

import (
	"maps"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

const (
	// ReportEvery is how often a gateway with viewers reports.
	ReportEvery = 3 * time.Second
	// CountLife is how long a segment's count stands, so three or four stand at once. A channel's needs two that are complete, and no gaps.
	// That is so even if its gateway dies, since the next takes as long to have two.
	CountLife = 35 * time.Second
	// sumLife keeps the cost of adding up the same however many ask.
	sumLife = time.Second
)

// Totals is safe for concurrent use, and its zero value is ready.
type Totals struct {
	mu      sync.Mutex
	reports map[string]report
	sum     sum
	// peaks has those that Peaks has returned, of broadcasts that still have viewers.
	peaks map[broadcast]uint32
}

type report struct {
	came     time.Time
	segments []*pb.SegmentAudience
}

type broadcast struct {
	channel string
	number  uint64
}

// A sum never changes once it is made.
type sum struct {
	made       time.Time
	channels   map[string]*pb.Audience
	broadcasts map[broadcast]uint32
}

// Take replaces the last report of one run of a gateway.
func (t *Totals) Take(run string, segments []*pb.SegmentAudience, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.reports == nil {
		t.reports = map[string]report{}
	}
	t.reports[run] = report{now, segments}
}

// Channels returns the audience of each channel that has one. The caller must not change it.
func (t *Totals) Channels(now time.Time) map[string]*pb.Audience {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.current(now).channels
}

// Peaks returns a record for each broadcast that has more viewers than at any earlier call.
func (t *Totals) Peaks(now time.Time) (risen []*pb.BroadcastRecord) {
	t.mu.Lock()
	defer t.mu.Unlock()
	peaks := map[broadcast]uint32{}
	for b, viewers := range t.current(now).broadcasts {
		if peaks[b] = max(viewers, t.peaks[b]); viewers > t.peaks[b] {
			risen = append(risen, &pb.BroadcastRecord{Channel: b.channel, Number: b.number, PeakViewers: viewers})
		}
	}
	t.peaks = peaks
	return risen
}

func (t *Totals) current(now time.Time) sum {
	if now.Sub(t.sum.made) >= sumLife {
		maps.DeleteFunc(t.reports, func(_ string, r report) bool { return now.Sub(r.came) > CountLife })
		t.sum = add(t.reports, now)
	}
	return t.sum
}

// add sums each segment's counts over the gateways.
func add(reports map[string]report, now time.Time) sum {
	type segment struct {
		channel  string
		position uint64
	}
	s, segments := sum{now, map[string]*pb.Audience{}, map[broadcast]uint32{}}, map[segment]uint32{}
	numbers := map[segment]uint64{}
	for _, r := range reports {
		for _, counted := range r.segments {
			if now.Sub(r.came)+time.Duration(counted.AgeMs)*time.Millisecond > CountLife {
				continue
			}
			key := segment{counted.Channel, counted.Position}
			segments[key] += counted.Downloads + counted.Players
			numbers[key] = max(numbers[key], counted.Broadcast)
			if s.channels[counted.Channel] == nil {
				s.channels[counted.Channel] = &pb.Audience{Quality: new(pb.PlaybackQuality)}
			}
			addQuality(s.channels[counted.Channel].Quality, counted.Quality)
		}
	}
	channels, broadcasts := map[string]highestTwo{}, map[broadcast]highestTwo{}
	for key, viewers := range segments {
		of := broadcast{key.channel, numbers[key]}
		channels[key.channel], broadcasts[of] = channels[key.channel].with(viewers), broadcasts[of].with(viewers)
		s.channels[key.channel].Viewers, s.broadcasts[of] = channels[key.channel].second, broadcasts[of].second
	}
	return s
}

// An audience is that of its second most watched segment. The newest is incomplete, and any may be a gap.
// The most watched may be one at which many joined, since hls.js fetches its first segment twice.
type highestTwo struct{ first, second uint32 }

func (h highestTwo) with(viewers uint32) highestTwo {
	return highestTwo{max(h.first, viewers), max(h.second, min(h.first, viewers))}
}

func addQuality(to, q *pb.PlaybackQuality) {
	to.Reports += q.GetReports()
	to.Starts, to.StartMs = to.Starts+q.GetStarts(), to.StartMs+q.GetStartMs()
	to.Stalled, to.StallMs = to.Stalled+q.GetStalled(), to.StallMs+q.GetStallMs()
}
