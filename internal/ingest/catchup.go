package ingest

import (
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// This file is about what a stall has held up, and then comes at once. That is not ahead of real time, so its wait for its turn counts against its 6 s.

// catchUpFlights is how many such segments the workers have at a time. More would make gaps of other channels' segments.
const catchUpFlights = 3

// A catchUp is a sender's way back to real time.
type catchUp struct {
	// ended is when the last segment would have, had there been no stall.
	ended time.Time
	// waited is how long the input has lain unread behind segments that waited their turns.
	waited time.Duration
	// done has the Done of the newest flights, oldest first.
	done [catchUpFlights]<-chan struct{}
}

func (c *catchUp) launched(f *Flight) {
	copy(c.done[:], c.done[1:])
	c.done[catchUpFlights-1] = f.Done
}

// turn is closed once the next segment may go. It is nil for one that is ahead of real time.
func (c *catchUp) turn(length time.Duration) <-chan struct{} {
	if time.Since(c.ended) <= length {
		return nil
	}
	return c.done[0]
}

// pass moves on from a segment. No broadcast outlasts a longer stall than playlist.Silence.
func (c *catchUp) pass(ingested time.Time, length time.Duration, realTime bool) {
	if c.ended.IsZero() {
		c.ended = ingested
		return
	}
	if c.ended = latest(c.ended.Add(max(length, minCostMs*time.Millisecond)), ingested.Add(-playlist.Silence)); realTime {
		c.ended = earliest(c.ended, ingested) // Any lead that it had was a backlog.
	}
}

// came returns when a stream's segment was all there, which was cut then and took so long to read.
func (c *catchUp) came(cut time.Time, length, took time.Duration) time.Time {
	if took >= slowedAfter {
		c.waited = 0 // Its end was waited for.
	}
	c.waited = max(min(c.waited, cut.Sub(c.ended)-length), 0)
	return cut.Add(-c.waited)
}
