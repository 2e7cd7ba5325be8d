// Package incidents keeps a bounded record of the segments that were slow or incomplete at a gateway, and says why each was.
package incidents

import (
	"container/list"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A segment is slow once its lateness and its wait add up to this, which is over half of what a player has in hand.
	slow = time.Second
	// A record takes about 600 bytes, so all of them take 12 MB.
	perChannel, inAll, keptFor = 64, 20_000, 24 * time.Hour
	maxRuns                    = 16
	// A worker can still answer for a segment that is decided, so it must not learn within secretFor that nobody checked it.
	secretFor = time.Minute
)

var stageSeconds = func() (observers [len(stageNames)]prometheus.Observer) {
	histogram := promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tombola_gateway_stage_seconds", Help: "The parts of the time from a segment's last byte to its decision.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
	}, []string{"stage"})
	for i, name := range stageNames {
		observers[i] = histogram.WithLabelValues(name)
	}
	return observers
}()

// logLimit keeps an overload from filling the log.
var logLimit = rate.NewLimiter(5, 50)

// A Segment is what a gateway knows of one whose position it has decided.
type Segment struct {
	Channel   string
	Broadcast uint64
	Position  proof.Position
	Duration  time.Duration
	// Ingested is the time of its last byte. Its position was Leased, usually before that. Then its renditions were Made,
	// their tickets Lodged, and their bytes Copied.
	// A step that it did not finish has no time.
	Ingested, Leased, Made, Lodged, Copied, Decided time.Time
	// Awake is how long the process had run by Decided, less its own pauses.
	Awake        time.Duration
	Gap, Partial bool
	// Cause says why it lacks renditions, if that is known.
	Cause    string
	Attempts []scheduler.Trace
}

type record struct {
	Segment
	// late and paused count from the segment before.
	late, paused time.Duration
}

type channel struct {
	// last is its newest segment, without attempts, and paused is as in a record.
	last    Segment
	paused  time.Duration
	records []*list.Element
}

// A Log is safe for concurrent use. Its zero value is ready.
type Log struct {
	mu       sync.Mutex
	channels map[string]*channel
	// records has every channel's, oldest first.
	records list.List
	swept   time.Time
}

// Note takes every segment, once it is decided.
func (l *Log) Note(s Segment) {
	for i, d := range s.stages() {
		stageSeconds[i].Observe(d.Seconds())
	}
	if r := l.keep(s); r != nil && logLimit.Allow() {
		i := r.describe(s.Decided)
		slog.Warn("a segment was slow or incomplete", "channel", s.Channel, "position", i.Position, "outcome", i.Outcome,
			"late_ms", i.LateMs, "wait_ms", i.WaitMs, "cause", i.Cause)
	}
}

// keep returns the record, if the segment needs one.
func (l *Log) keep(s Segment) *record {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sweep(s.Decided)
	c := l.channels[s.Channel]
	if c == nil {
		c = new(channel)
		l.channels[s.Channel] = c
	}
	var late, paused time.Duration
	if last := &c.last; last.Broadcast == s.Broadcast && last.Position < s.Position {
		paused = s.Decided.Sub(last.Decided) - (s.Awake - last.Awake)
		if last.Decided.Sub(last.Ingested) > s.Duration {
			paused += c.paused // The pause that held that one up went on while this one was due.
		}
		// A position in between went to another gateway or never came, and is taken to be as long as this one.
		late = max(s.Ingested.Sub(last.Ingested)-time.Duration(s.Position-last.Position)*s.Duration, 0)
	}
	if c.last.Broadcast != s.Broadcast || c.last.Position < s.Position {
		c.last, c.paused = s, paused
		c.last.Attempts = nil
	}
	if !s.Gap && !s.Partial && late+s.Decided.Sub(s.Ingested) < slow {
		return nil
	}
	r := &record{s, late, paused}
	r.Attempts = slices.Clone(s.Attempts[:min(len(s.Attempts), maxRuns)])
	if c.records = append(c.records, l.records.PushBack(r)); len(c.records) > perChannel {
		l.dropOldest(c)
	} else if l.records.Len() > inAll {
		l.dropOldest(l.channels[l.oldest().Channel])
	}
	return r
}

func (l *Log) oldest() *record { return l.records.Front().Value.(*record) }

func (l *Log) dropOldest(c *channel) {
	l.records.Remove(c.records[0])
	c.records = slices.Delete(c.records, 0, 1)
}

// sweep forgets old records, and channels that have gone.
func (l *Log) sweep(now time.Time) {
	if now.Sub(l.swept) < time.Minute {
		return
	}
	if l.swept = now; l.channels == nil {
		l.channels = map[string]*channel{}
	}
	for l.records.Len() > 0 && now.Sub(l.oldest().Decided) > keptFor {
		l.dropOldest(l.channels[l.oldest().Channel])
	}
	maps.DeleteFunc(l.channels, func(_ string, c *channel) bool { return len(c.records) == 0 && now.Sub(c.last.Decided) > time.Minute })
}

// Of returns a channel's incidents, newest first.
func (l *Log) Of(name string, now time.Time) (incidents []vitals.Incident) {
	l.mu.Lock()
	var records []*record
	if c := l.channels[name]; c != nil {
		for _, element := range slices.Backward(c.records) {
			records = append(records, element.Value.(*record))
		}
	}
	l.mu.Unlock()
	for _, r := range records {
		if now.Sub(r.Decided) <= keptFor {
			incidents = append(incidents, r.describe(now))
		}
	}
	return incidents
}
