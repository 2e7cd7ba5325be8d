package status

import (
	"container/list"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxRecent = 30
	// A channel stays live for a minute after its last segment, and is known here for all of that.
	knownFor = playview.Silence + deadlines.Gap
	// An incident takes about 800 bytes, so all of them take 16 MB.
	perChannel, inAll, keptFor = 64, 20_000, 24 * time.Hour
	maxRuns                    = 16
)

// logLimit keeps an overload from filling the log.
var logLimit = rate.NewLimiter(5, 50)

// A Decision is a segment that this gateway has taken to its entry in the playlist.
type Decision struct {
	Source *fleet.Source
	// FreshBytes is its video and sound, without what an earlier segment had brought.
	FreshBytes int
	Result     ingest.Result
	Level      admission.Level
	// Price is that of the renditions that were offered.
	Price uint64
	// Awake is how long the process had run by the decision, less its own pauses.
	Awake    time.Duration
	Attempts []scheduler.Trace
	// LowLatency is the channel's setting. PartsObstacle then says why the segment had no parts, if it had none.
	LowLatency    bool
	PartsObstacle string
	// OnDemand is the channel's setting. Resting then names the rungs that nobody wanted.
	OnDemand bool
	Resting  []string
	Times
}

// Times are the ends of a segment's steps. Its last byte came at its source's Ingested. One that it did not finish has no time.
type Times struct {
	Leased time.Time
	// Confirmed is when the ledger let the last byte of a segment that was leased before its end go to the workers.
	Confirmed                         time.Time
	Made, Registered, Copied, Decided time.Time
}

// Cleared returns when the segment's work stopped waiting for the ledger.
func (t *Times) Cleared() time.Time {
	if t.Confirmed.After(t.Leased) {
		return t.Confirmed
	}
	return t.Leased
}

// A segment is a Decision without its media. It never changes once it is kept.
type segment struct {
	Decision
	channel, video, audio string
	width, height         int
	keyframeInterval      time.Duration
	broadcast             uint64
	position              proof.Position
	frames                uint32
	duration              time.Duration
	ingested              time.Time
	// late and paused count from the segment before. The pause is this process's own.
	late, paused time.Duration
}

func (s *segment) wait() time.Duration { return s.Decided.Sub(s.ingested) }

// lateAfter is how much longer than its duration s took to come. It is negative while the sender catches up.
func (s *segment) lateAfter(last *segment) time.Duration {
	// A position in between went to another gateway or never came, and is taken to be as long as its neighbours.
	between := time.Duration(max(s.position-last.position, 1)-1) * max(s.duration, last.duration)
	return s.ingested.Sub(last.ingested) - between - s.duration
}

type channel struct {
	// Both have the oldest decision first.
	recent    []*segment
	incidents []*list.Element
	keyframes keyframes
}

// Channels keeps each channel's last segments, and a bounded record of those that were slow or incomplete.
// Its zero value is ready, and any goroutine may call it.
type Channels struct {
	// AskRestreams, if set before it is used, returns those of a channel.
	AskRestreams func(channel string) []vitals.Restream
	Troubles     ingest.Troubles
	Ingests      Ingests
	// AskEncoders, if set, reaches the playlist groups' leaders, and gives up by itself.
	AskEncoders func(context.Context, *pb.EncoderReports) (*pb.AirStatuses, error)

	mu       sync.Mutex
	channels map[string]*channel
	// newest outlasts those, for keptFor.
	newest map[string]newestSegment
	// incidents has every channel's, oldest first.
	incidents list.List
	swept     time.Time
	pauses    pauses
}

type newestSegment struct {
	position proof.Position
	decided  time.Time
	// first is the lowest position of its broadcast that was decided here.
	broadcast uint64
	first     proof.Position
}

func (n newestSegment) with(s *segment) newestSegment {
	if s.broadcast > n.broadcast {
		n.broadcast, n.first = s.broadcast, s.position
	} else if s.broadcast == n.broadcast {
		n.first = min(n.first, s.position)
	}
	n.position, n.decided = max(n.position, s.position), s.Decided
	return n
}

// Note takes a decision.
func (c *Channels) Note(d *Decision) {
	src, info := &d.Source.Source, &d.Source.Expect.Info
	s := &segment{
		Decision: *d, channel: src.Channel, broadcast: src.Broadcast, position: src.Position, ingested: d.Source.Ingested,
		video: info.Video.Name, audio: info.Audio.Name, width: info.Picture.Width, height: info.Picture.Height,
		frames: src.Frames, duration: time.Duration(src.DurationMs) * time.Millisecond,
	}
	s.Source, s.Result.Renditions = nil, nil
	if d.Price == 0 && s.Registered.IsZero() {
		s.Registered, s.Copied = s.Made, s.Made // It had nothing to register or to copy.
	}
	s.count()
	incident := c.keep(s, d.Source)
	c.noteSource(d, s.keyframeInterval)
	if incident && logLimit.Allow() {
		i := s.describe(s.Decided, c.Ingests.napsOf(s.channel))
		slog.Warn("a segment was slow or incomplete", "channel", s.channel, "position", i.Position, "outcome", i.Outcome,
			"late_ms", i.LateMs, "wait_ms", i.WaitMs, "cause", i.Cause)
	}
}

// keep reports whether the segment is an incident.
func (c *Channels) keep(s *segment, source *fleet.Source) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sweep(s.Decided)
	ch := c.channels[s.channel]
	if ch == nil {
		ch = new(channel)
		c.channels[s.channel] = ch
	}
	c.newest[s.channel] = c.newest[s.channel].with(s)
	ch.keyframes.note(&source.Source, source.Expect.Info.Video.Units)
	s.keyframeInterval = ch.keyframes.interval
	var last *segment
	for _, r := range ch.recent {
		if r.broadcast == s.broadcast && r.position < s.position && (last == nil || r.position > last.position) {
			last = r
		}
	}
	c.pauses.observe(s.Decided, s.Awake)
	if s.paused = c.pauses.since(s.ingested); last != nil {
		s.late, s.paused = max(s.lateAfter(last), 0), c.pauses.since(last.ingested)
		// Refused segments give their positions back, so their time looks like lateness.
		if s.late >= s.duration/2 && source.Source.Discontinuity && c.wasRefusedSince(s.channel, last.ingested) {
			s.late = 0
		}
	}
	ch.recent = append(slices.Delete(ch.recent, 0, max(len(ch.recent)+1-maxRecent, 0)), s)
	if s.outcome() == "listed" && s.late+s.wait() < slow {
		s.Attempts = nil
		return false
	}
	s.Attempts = slices.Clone(s.Attempts[:min(len(s.Attempts), maxRuns)])
	if ch.incidents = append(ch.incidents, c.incidents.PushBack(s)); len(ch.incidents) > perChannel {
		c.dropOldest(s.channel)
	} else if c.incidents.Len() > inAll {
		c.dropOldest(c.oldest().channel)
	}
	return true
}

func (c *Channels) oldest() *segment { return c.incidents.Front().Value.(*segment) }

func (c *Channels) dropOldest(name string) {
	ch := c.channels[name]
	c.incidents.Remove(ch.incidents[0])
	ch.incidents = slices.Delete(ch.incidents, 0, 1)
}

// sweep forgets old segments, and channels that have gone.
func (c *Channels) sweep(now time.Time) {
	if now.Sub(c.swept) < time.Minute {
		return
	}
	if c.swept = now; c.channels == nil {
		c.channels, c.newest = map[string]*channel{}, map[string]newestSegment{}
	}
	for c.incidents.Len() > 0 && now.Sub(c.oldest().Decided) > keptFor {
		c.dropOldest(c.oldest().channel)
	}
	maps.DeleteFunc(c.newest, func(_ string, n newestSegment) bool { return now.Sub(n.decided) > keptFor })
	maps.DeleteFunc(c.channels, func(_ string, ch *channel) bool {
		ch.recent = since(ch.recent, now.Add(-knownFor))
		return len(ch.recent)+len(ch.incidents) == 0
	})
}

// since returns a copy of those that were decided after a time.
func since(segments []*segment, t time.Time) []*segment {
	return slices.DeleteFunc(slices.Clone(segments), func(s *segment) bool { return !s.Decided.After(t) })
}

// of returns a channel's recent segments, oldest first, and its incidents, newest first.
func (c *Channels) of(name string, now time.Time) (recent, incidents []*segment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ch := c.channels[name]; ch != nil {
		recent = since(ch.recent, now.Add(-knownFor))
		for _, element := range slices.Backward(ch.incidents) {
			incidents = append(incidents, element.Value.(*segment))
		}
	}
	return recent, since(incidents, now.Add(-keptFor))
}
