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

// drop also logs a cause when it first comes, which is all that a publisher's user sees of it.
func (f *FrameCount) drop(channel, what, cause string, count int) {
	if count == 0 {
		return
	}
	// The pipeline logs a rendition. It has one entry, with the latest cause: that quotes a keyframe interval, which may vary.
	i := slices.IndexFunc(f.Drops, func(d Drop) bool { return d.What == what && (d.Cause == cause || what == DroppedRendition) })
	if i >= 0 {
		count += f.Drops[i].Count
		f.Drops = slices.Delete(f.Drops, i, i+1)
	} else if what != DroppedRendition && troubleLog.Allow() {
		slog.Info("part of a stream is dropped", "channel", channel, "what", what, "cause", cause)
	}
	f.Drops = slices.Insert(f.Drops[:min(len(f.Drops), maxDrops-1)], 0, Drop{what, cause, count, f.changed})
}

// Drop notes something that a channel's viewers do not get.
func (c *FrameCounts) Drop(channel, what, cause string, count int) {
	c.change(channel, func(f *FrameCount) { f.drop(channel, what, cause, count) })
}

func (c *FrameCounts) add(channel string, t segmenter.Tally) {
	c.change(channel, func(f *FrameCount) {
		f.In, f.Out = f.In.Add(t.In), f.Out.Add(t.Out)
		f.drop(channel, DroppedVideo, string(t.Cause), t.Dropped.Pictures)
		f.drop(channel, DroppedAudio, string(t.Cause), t.Dropped.Sounds)
	})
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
		s.Troubles.Frames.Drop(channel, DroppedData, stream+" is not carried, in any rendition; only one video and one AAC track are, with their captions", 1)
	}
}
