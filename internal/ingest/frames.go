package ingest

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
)

// This file keeps, for each channel's health, how many frames came in and went out, and all that was dropped.
// A drop is no Trouble: an encoder that sends cues, or joins between keyframes, is healthy.

// What can be dropped.
const (
	DroppedVideo     = "video"
	DroppedAudio     = "audio"
	DroppedData      = "data"
	DroppedRendition = "rendition"
)

// maxDrops bounds a channel's different causes. It is more than there are, but for data streams of unknown types.
const maxDrops = 32

// A Drop is all of one kind that a channel has lost for one cause.
type Drop struct {
	What, Cause string
	// Count is in frames for video and audio, messages for data, and segments for a rendition. At is when it last rose.
	Count int
	At    time.Time
}

// A FrameCount is what has become of a channel's input since it began to come.
type FrameCount struct {
	// In less Out and Drops is what has yet to be cut into a segment.
	In, Out segmenter.Count
	// Drops has the newest first.
	Drops []Drop

	changed time.Time
}

// FrameCounts keeps each channel's FrameCount until it has had no input for 10 minutes. Its zero value is ready.
type FrameCounts struct {
	outbox *HealthOutbox

	mu       sync.Mutex
	channels map[string]*FrameCount
	pruned   time.Time
}

func (c *FrameCounts) change(channel string, apply func(*FrameCount)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if now.Sub(c.pruned) >= repeatEvery {
		maps.DeleteFunc(c.channels, func(_ string, old *FrameCount) bool { return now.Sub(old.changed) > troubleAge })
		c.pruned = now
	}
	if c.channels == nil {
		c.channels = map[string]*FrameCount{}
	}
	count := c.channels[channel]
	if count == nil || now.Sub(count.changed) > troubleAge {
		count = new(FrameCount)
		c.channels[channel] = count
	}
	count.changed = now
	apply(count)
}

func (f *FrameCount) empty() bool {
	return f.In == segmenter.Count{} && f.Out == segmenter.Count{} && len(f.Drops) == 0
}

// merge adds a later count. It returns the drops whose causes are new.
func (f *FrameCount) merge(later FrameCount) (novel []Drop) {
	f.In, f.Out = f.In.Add(later.In), f.Out.Add(later.Out)
	for _, drop := range slices.Backward(later.Drops) {
		// A rendition has one entry, with the latest cause: that quotes a keyframe interval, which may vary.
		i := slices.IndexFunc(f.Drops, func(d Drop) bool {
			return d.What == drop.What && (d.Cause == drop.Cause || d.What == DroppedRendition)
		})
		if i >= 0 {
			drop.Count += f.Drops[i].Count
			f.Drops = slices.Delete(f.Drops, i, i+1)
		} else {
			novel = append(novel, drop)
		}
		drop.At = f.changed
		f.Drops = slices.Insert(f.Drops[:min(len(f.Drops), maxDrops-1)], 0, drop)
	}
	return novel
}

func (c *FrameCounts) merge(channel string, later FrameCount) (novel []Drop) {
	c.change(channel, func(f *FrameCount) { novel = f.merge(later) })
	return novel
}

// count takes what has just happened here. It logs a drop's cause when that first comes, which is all that a publisher's user sees of it.
func (c *FrameCounts) count(channel string, news FrameCount) {
	news.Drops = slices.DeleteFunc(news.Drops, func(d Drop) bool { return d.Count == 0 })
	c.outbox.change(channel, func(n *HealthNews) { n.Frames.merge(news) })
	for _, drop := range c.merge(channel, news) {
		if drop.What != DroppedRendition && troubleLog.Allow() { // The pipeline logs a rendition.
			slog.Info("part of a stream is dropped", "channel", channel, "what", drop.What, "cause", drop.Cause)
		}
	}
}

// Drop notes something that a channel's viewers do not get.
func (c *FrameCounts) Drop(channel, what, cause string, count int) {
	c.count(channel, FrameCount{Drops: []Drop{{What: what, Cause: cause, Count: count}}})
}

func (c *FrameCounts) add(channel string, t segmenter.Tally) {
	c.count(channel, FrameCount{In: t.In, Out: t.Out, Drops: []Drop{
		{What: DroppedAudio, Cause: string(t.Cause), Count: t.Dropped.Sounds},
		{What: DroppedVideo, Cause: string(t.Cause), Count: t.Dropped.Pictures},
	}})
}

// Of returns a copy of a channel's, if it has one.
func (c *FrameCounts) Of(channel string) (_ FrameCount, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.channels[channel]
	if f == nil || time.Since(f.changed) > troubleAge {
		return FrameCount{}, false
	}
	return FrameCount{In: f.In, Out: f.Out, Drops: slices.Clone(f.Drops)}, true
}

// Skipped returns a function for mpegts.Reader.OnSkip, which counts each message of a stream that Tombola does not carry.
func (s *Server) Skipped(channel string) func(stream string) {
	return func(stream string) {
		s.Troubles.Frames.Drop(channel, DroppedData, stream+" is not carried, in any rendition; only one video and one AAC track are, with their captions and cues", 1)
	}
}
