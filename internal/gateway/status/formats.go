package status

import (
	"strings"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// measuredOver is how many of a broadcast's first segments its format is measured over.
const measuredOver = 15

// Formats describes, for the history, the encoders of the broadcasts that have lately begun here.
func (c *Channels) Formats(since time.Time) (records []*v1.BroadcastRecord) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, ch := range c.channels {
		newest := c.newest[name]
		if newest.decided.Before(since) || newest.position-newest.first >= measuredOver {
			continue
		}
		for rest := ch.recent; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].broadcast == rest[0].broadcast {
				n++
			}
			records = append(records, &v1.BroadcastRecord{Channel: name, Number: rest[0].broadcast, Format: formatOf(rest[:n])})
			rest = rest[n:]
		}
	}
	return records
}

// A FormatFilter passes on a broadcast's first format and its last. Every node of the ledger writes each that it is sent. Its zero value is ready.
type FormatFilter struct {
	// held has each broadcast of the last call, with its format if that has not been passed on.
	held map[formatKey]*v1.BroadcastRecord
}

type formatKey struct {
	channel string
	number  uint64
}

// Due takes what Formats has returned, and returns the records to send. A broadcast that it no longer returns has had its last.
func (f *FormatFilter) Due(records []*v1.BroadcastRecord) (due []*v1.BroadcastRecord) {
	next := make(map[formatKey]*v1.BroadcastRecord, len(records))
	for _, r := range records {
		key := formatKey{r.Channel, r.Number}
		if _, known := f.held[key]; known {
			next[key] = r
		} else {
			next[key], due = nil, append(due, r)
		}
		delete(f.held, key)
	}
	for _, last := range f.held {
		if last != nil {
			due = append(due, last)
		}
	}
	f.held = next
	return due
}

func formatOf(segments []*segment) *v1.BroadcastRecord_Format {
	var bytes, ms, frames int
	for _, s := range segments {
		bytes, ms, frames = bytes+s.FreshBytes, ms+int(s.duration.Milliseconds()), frames+int(s.frames)
	}
	last, ms := segments[len(segments)-1], max(ms, 1)
	return &v1.BroadcastRecord_Format{
		Segments: uint32(len(segments)), Codecs: strings.Trim(last.video+","+last.audio, ","), Width: uint32(last.width), Height: uint32(last.height),
		FrameRate: float64(frames*100_000/ms) / 100, Kbps: uint32(8 * bytes / ms), KeyframeIntervalMs: uint32(last.keyframeInterval.Milliseconds()),
	}
}
