package status

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

const (
	feedSpan = time.Minute
	// An uplink stalls if it has fallen leastStall behind real time within stallSpan.
	leastStall, stallSpan = time.Second, 30 * time.Second
)

func (c *Channels) health(name string, now time.Time) (health vitals.Channel) {
	recent, incidents := c.of(name, now)
	ingestNaps := c.Ingests.napsOf(name)
	for _, s := range incidents {
		health.Incidents = append(health.Incidents, s.describe(now, ingestNaps))
	}
	own := c.longPauses()
	health.Troubles, health.Feed = c.troublesOf(name, own, now), c.feed(recent, own.with(ingestNaps), now)
	health.Frames, health.Drops = c.frames(name, now)
	if health.Encoders = c.encoders(name); c.AskRestreams != nil {
		health.Restreams = c.AskRestreams(name)
	}
	return health
}

// describeAll adds each channel's newest trouble and its feed's summary to a report.
func (c *Channels) describeAll(report *vitals.Report, now time.Time) {
	own := c.longPauses()
	report.Feeds, report.Ingests = map[string]vitals.FeedSummary{}, c.Ingests.describe(own)
	c.reportTroubles(report, own, now)
	c.mu.Lock()
	names := slices.Collect(maps.Keys(c.channels))
	c.mu.Unlock()
	for _, name := range names {
		recent, _ := c.of(name, now)
		paused := own.with(c.Ingests.napsOf(name))
		var p vitals.FeedSummary
		for _, s := range recent {
			if s.position >= p.Next {
				p.Next, p.AgeMs = s.position+1, now.Sub(s.ingested).Milliseconds()
			}
			if !s.Result.Gap {
				p.Price, p.Ms = p.Price+s.Price, p.Ms+uint64(s.duration.Milliseconds())
			}
		}
		if n, ok := paused.before(now, knownFor); ok && len(recent) > 0 && recent[0].ingested.Before(n.to) {
			p.PausedMs, p.PausedIngest = n.slept.Milliseconds(), n.ingest
			p.Resumed = slices.ContainsFunc(recent, func(s *segment) bool { return !s.Result.Gap && s.ingested.Sub(n.to) > aftermath })
		}
		if p.StallMs = c.stallMs(name, timeline(recent, now), paused, now); p.Next > 0 {
			p.Held = c.held(name)
			report.Feeds[name] = p
		}
	}
	c.describeStopped(report)
}

// held counts the positions since a channel's newest broadcast came to this gateway.
func (c *Channels) held(name string) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return uint64(c.newest[name].position + 1 - c.newest[name].first)
}

func (c *Channels) describeStopped(report *vitals.Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	report.Stopped = map[string]proof.Position{}
	for name, newest := range c.newest {
		if _, recent := report.Feeds[name]; !recent {
			report.Stopped[name] = newest.position + 1
		}
	}
}

func (c *Channels) feed(recent []*segment, paused longPauses, now time.Time) *vitals.Feed {
	recent = since(recent, now.Add(-feedSpan))
	var waits []int64
	var bytes, ms, frames int
	for _, s := range recent {
		if bytes, ms, frames = bytes+s.FreshBytes, ms+int(s.duration.Milliseconds()), frames+int(s.frames); !s.Result.Gap {
			waits = append(waits, s.wait().Milliseconds())
		}
	}
	if ms == 0 {
		return nil
	}
	newest := recent[len(recent)-1]
	f := &vitals.Feed{
		AgeMs: now.Sub(newest.Decided).Milliseconds(), Level: newest.Level.String(), Recent: timeline(recent, now),
		Codecs: strings.Trim(newest.video+","+newest.audio, ","), Width: newest.width, Height: newest.height,
		KeyframeMs: newest.keyframeInterval.Milliseconds(), LowLatency: describeLowLatency(recent),
		Segments: len(recent), Gaps: len(recent) - len(waits), Kbps: 8 * bytes / ms, FrameRate: float64(frames*100_000/ms) / 100,
	}
	if newest.OnDemand {
		f.OnDemand = &vitals.OnDemand{Resting: append([]string{}, newest.Resting...)}
	}
	f.StallMs = c.stallMs(newest.channel, f.Recent, paused, now)
	if slices.Sort(waits); len(waits) > 0 {
		f.MedianWaitMs, f.LongestWaitMs = &waits[len(waits)/2], &waits[len(waits)-1]
	}
	return f
}

// timeline puts segments in order of position.
func timeline(recent []*segment, now time.Time) (list []vitals.Segment) {
	slices.SortFunc(recent, func(a, b *segment) int { return cmp.Compare(a.position, b.position) })
	for i, s := range recent {
		var late time.Duration
		if i > 0 && s.broadcast == recent[i-1].broadcast {
			late = s.lateAfter(recent[i-1])
			late -= min(max(late, 0), s.paused) // A pause of this gateway is none of the uplink's doing.
		}
		list = append(list, vitals.Segment{
			Position: uint64(s.position), AgeMs: now.Sub(s.ingested).Milliseconds(), LateMs: late.Milliseconds(), WaitMs: s.wait().Milliseconds(),
			Kbps: 8 * s.FreshBytes / max(int(s.duration.Milliseconds()), 1), Gap: s.Result.Gap,
		})
	}
	return list
}

// stallMs adds lateness up, so that a link that is a little too slow counts as one that stops does.
func (c *Channels) stallMs(name string, segments []vitals.Segment, paused longPauses, now time.Time) (most int64) {
	if _, ok := paused.before(now, stallSpan); ok {
		return 0 // An encoder that was not read falls behind.
	}
	var behind int64
	for _, s := range segments {
		if s.AgeMs < stallSpan.Milliseconds() {
			behind = max(behind+s.LateMs, 0)
			most = max(most, behind)
		}
	}
	if most < leastStall.Milliseconds() || c.wasRefusedSince(name, time.Now().Add(-stallSpan-deadlines.Gap)) {
		return 0
	}
	return most
}

// wasRefusedSince reports whether a channel's next segment may be late through no fault of its uplink.
func (c *Channels) wasRefusedSince(name string, since time.Time) bool {
	return slices.ContainsFunc(c.Troubles.Of(name), func(t ingest.Trouble) bool {
		return t.At.After(since) && !slices.Contains([]string{"gap", "late-input", "damage", "broke-off"}, t.Kind)
	})
}
