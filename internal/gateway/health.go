package gateway

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/admission"
)

// This file keeps the last minute of each channel's segments, for its health.

const healthSpan = time.Minute

type recentSegments struct {
	// These describe the newest.
	video, audio  string
	width, height int
	level         admission.Level

	ring [30]recentSegment
	next int
}

type recentSegment struct {
	decided           time.Time
	wait              time.Duration
	bytes, ms, frames uint32
	gap               bool
}

// noteHealth takes a segment whose position has just been decided.
func (g *gateway) noteHealth(t *transcoding, gap bool) {
	stored, ok := g.inputs.Load(t.Header.Channel)
	if !ok {
		return
	}
	in, src, now := stored.(*input), t.source, time.Now()
	info, r := &src.expect.Info, &in.recent
	in.mu.Lock()
	defer in.mu.Unlock()
	r.video, r.audio, r.width, r.height, r.level = info.Video.Name, info.Audio.Name, info.Picture.Width, info.Picture.Height, t.room.level
	r.ring[r.next] = recentSegment{now, now.Sub(src.Ingested), uint32(freshBytes(src.expect)), src.Source.DurationMs, src.Source.Frames, gap}
	r.next = (r.next + 1) % len(r.ring)
}

func (g *gateway) channelHealth(channel string) (health vitals.Channel) {
	for _, t := range g.troubles.Of(channel) {
		health.Troubles = append(health.Troubles, describeTrouble(t))
	}
	if stored, ok := g.inputs.Load(channel); ok {
		in := stored.(*input)
		in.mu.Lock()
		defer in.mu.Unlock()
		health.Feed = in.recent.feed()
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
	if len(waits) > 0 {
		f.MedianWaitMs, f.LongestWaitMs = new(quantile(waits, 0.5).Milliseconds()), new(slices.Max(waits).Milliseconds())
	}
	return f
}
