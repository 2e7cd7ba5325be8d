package status

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/incidents"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

// This file keeps the last minute of each channel's segments, for its health.

const (
	healthSpan = time.Minute
	// An uplink stalls if it has fallen leastStall behind real time within stallSpan.
	leastStall, stallSpan = time.Second, 30 * time.Second
)

type recentSegments struct {
	mu sync.Mutex
	// These describe the newest.
	video, audio  string
	width, height int
	level         admission.Level

	ring [30]recentSegment
	next int
	// awake is the process's own clock at the newest.
	awake time.Duration
}

type recentSegment struct {
	broadcast         uint64
	position          proof.Position
	decided           time.Time
	wait              time.Duration
	bytes, ms, frames uint32
	price             uint64
	gap               bool
	// paused is how long this process stood still since the segment before was decided.
	paused time.Duration
}

// Channels is the health of those that have been sent here. Its zero value is ready, and any goroutine may call it.
type Channels struct {
	Troubles ingest.Troubles
	// recent holds each channel's *recentSegments.
	recent    sync.Map
	incidents incidents.Log
}

// A Decision is a segment that this gateway has taken to its entry in the playlist.
type Decision struct {
	Source *fleet.Source
	// FreshBytes is its video and sound, without what an earlier segment had brought.
	FreshBytes int
	Result     ingest.Result
	Level      admission.Level
	// Price is that of the renditions that were offered.
	Price uint64
	// Awake is the process's own clock at the decision.
	Awake    time.Duration
	Attempts []scheduler.Trace
	Times
}

// Times are the ends of a segment's steps. Its last byte came at its source's Ingested. One that it did not finish has no time.
type Times struct{ Arrived, Leased, Made, Lodged, Copied, Decided time.Time }

// Note takes a decision.
func (c *Channels) Note(d *Decision) {
	count(d)
	c.incidents.Note(d.incident())
	src, info := &d.Source.Source, &d.Source.Expect.Info
	stored, ok := c.recent.Load(src.Channel)
	if !ok {
		stored, _ = c.recent.LoadOrStore(src.Channel, new(recentSegments))
	}
	r := stored.(*recentSegments)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.video, r.audio, r.width, r.height, r.level = info.Video.Name, info.Audio.Name, info.Picture.Width, info.Picture.Height, d.Level
	var paused time.Duration
	if last := r.ring[(r.next+len(r.ring)-1)%len(r.ring)]; !last.decided.IsZero() {
		paused = max(d.Decided.Sub(last.decided)-(d.Awake-r.awake), 0)
	}
	r.awake = d.Awake
	r.ring[r.next] = recentSegment{src.Broadcast, src.Position, d.Decided, d.Decided.Sub(d.Source.Ingested), uint32(d.FreshBytes), src.DurationMs, src.Frames, d.Price, d.Result.Gap, paused}
	r.next = (r.next + 1) % len(r.ring)
}

func (d *Decision) incident() incidents.Segment {
	src := &d.Source.Source
	s := incidents.Segment{
		Channel: src.Channel, Broadcast: src.Broadcast, Position: src.Position, Duration: time.Duration(src.DurationMs) * time.Millisecond,
		Ingested: d.Source.Ingested, Leased: d.Leased, Made: d.Made, Lodged: d.Lodged, Copied: d.Copied, Decided: d.Decided, Awake: d.Awake,
		Gap: d.Result.Gap, Partial: d.Result.Partial, Cause: d.Result.Cause, Attempts: d.Attempts,
	}
	if d.Price == 0 && s.Lodged.IsZero() {
		s.Lodged, s.Copied = s.Made, s.Made // It had nothing to lodge or to copy.
	}
	return s
}

func (c *Channels) channelHealth(channel string) (health vitals.Channel) {
	health.Incidents = c.incidents.Of(channel, time.Now())
	for _, t := range c.Troubles.Of(channel) {
		health.Troubles = append(health.Troubles, describeTrouble(t))
	}
	if stored, ok := c.recent.Load(channel); ok {
		in := stored.(*recentSegments)
		in.mu.Lock()
		defer in.mu.Unlock()
		if health.Feed = in.feed(); health.Feed != nil && c.heldBack(channel) {
			health.Feed.StallMs = 0
		}
	}
	return health
}

func (r *recentSegments) feed() *vitals.Feed {
	f := &vitals.Feed{AgeMs: healthSpan.Milliseconds(), Codecs: r.video + r.audio, Width: r.width, Height: r.height, Level: r.level.String()}
	if r.video != "" && r.audio != "" {
		f.Codecs = r.video + "," + r.audio
	}
	var waits []time.Duration
	var bytes, ms, frames int
	for _, s := range r.ring {
		if age := time.Since(s.decided); age < healthSpan {
			f.Segments, f.AgeMs = f.Segments+1, min(f.AgeMs, age.Milliseconds())
			bytes, ms, frames = bytes+int(s.bytes), ms+int(s.ms), frames+int(s.frames)
			if !s.gap {
				waits = append(waits, s.wait)
			}
		}
	}
	if ms == 0 {
		return nil
	}
	f.Gaps, f.Kbps, f.FrameRate = f.Segments-len(waits), 8*bytes/ms, float64(frames*100_000/ms)/100
	f.Recent = r.segments(time.Now())
	f.StallMs = stallMs(f.Recent)
	if len(waits) > 0 {
		f.MedianWaitMs, f.LongestWaitMs = new(slices.Sorted(slices.Values(waits))[len(waits)/2].Milliseconds()), new(slices.Max(waits).Milliseconds())
	}
	return f
}

// segments lists the last minute's.
func (r *recentSegments) segments(now time.Time) (list []vitals.Segment) {
	ring := r.ring
	slices.SortFunc(ring[:], func(a, b recentSegment) int { return cmp.Compare(a.position, b.position) })
	var last recentSegment
	for _, s := range ring {
		if now.Sub(s.decided) >= healthSpan {
			continue
		}
		segment := vitals.Segment{
			Position: uint64(s.position), AgeMs: now.Sub(s.ingested()).Milliseconds(), WaitMs: s.wait.Milliseconds(),
			Kbps: int(8 * s.bytes / max(s.ms, 1)), Gap: s.gap,
		}
		if len(list) > 0 && s.broadcast == last.broadcast {
			// A position in between went to another gateway or never came, and is taken to have the usual length.
			due := int64(s.ms) + 2000*max(int64(s.position-last.position)-1, 0)
			segment.LateMs = s.ingested().Sub(last.ingested()).Milliseconds() - due
			// A pause of this gateway is none of the uplink's doing.
			segment.LateMs -= min(max(segment.LateMs, 0), (s.paused + last.paused).Milliseconds())
		}
		list, last = append(list, segment), s
	}
	return list
}

func (s recentSegment) ingested() time.Time { return s.decided.Add(-s.wait) }

// stallMs adds lateness up, so that a link that is a little too slow counts as one that stops does.
func stallMs(segments []vitals.Segment) (most int64) {
	var behind int64
	for _, s := range segments {
		if s.AgeMs < stallSpan.Milliseconds() {
			behind = max(behind+s.LateMs, 0)
			most = max(most, behind)
		}
	}
	if most < leastStall.Milliseconds() {
		return 0
	}
	return most
}

// heldBack reports whether the channel has lately been refused here. Its segments are then late through no fault of its uplink.
func (c *Channels) heldBack(channel string) bool {
	return slices.ContainsFunc(c.Troubles.Of(channel), func(t ingest.Trouble) bool {
		return time.Since(t.At) < stallSpan+playlist.Deadline && !slices.Contains([]string{"gap", "damage", "broke-off"}, t.Kind)
	})
}

// pulses describes every channel that has had a segment in the last minute.
func (c *Channels) pulses() map[string]vitals.Pulse {
	pulses, now := map[string]vitals.Pulse{}, time.Now()
	for key, stored := range c.recent.Range {
		channel, in := key.(string), stored.(*recentSegments)
		in.mu.Lock()
		p := in.pulse(now)
		in.mu.Unlock()
		if p.StallMs > 0 && c.heldBack(channel) {
			p.StallMs = 0
		}
		if p.Next > 0 {
			pulses[channel] = p
		}
	}
	return pulses
}

func (r *recentSegments) pulse(now time.Time) vitals.Pulse {
	p := vitals.Pulse{StallMs: stallMs(r.segments(now))}
	for _, s := range r.ring {
		// A channel stays live for a minute after its last segment, and is known here for all of that.
		if now.Sub(s.decided) < playlist.Silence+playlist.Deadline {
			if p.Next = max(p.Next, s.position+1); !s.gap {
				p.Price, p.Ms = p.Price+s.price, p.Ms+uint64(s.ms)
			}
		}
	}
	return p
}

// describeChannels adds each channel's newest trouble and its pulse to a report.
func (c *Channels) describeChannels(report *vitals.Report) {
	report.Troubles, report.Feeds = map[string]vitals.Trouble{}, c.pulses()
	for channel, t := range c.Troubles.Recent() {
		report.Troubles[channel] = describeTrouble(t)
	}
}

func describeTrouble(t ingest.Trouble) vitals.Trouble {
	return vitals.Trouble{Kind: t.Kind, Cause: t.Cause, Count: t.Count, AgeMs: time.Since(t.At).Milliseconds()}
}
