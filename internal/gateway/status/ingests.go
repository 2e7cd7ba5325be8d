package status

import (
	"maps"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/deadlines"
)

// This file remembers which ingest process had each channel, and when it stopped or paused, so that no encoder is blamed for that.

// quietAfter is how long a process may go without a check-in before its channels are named with it.
const quietAfter = 2 * time.Second

// runsKeptFor is how long a silent process is remembered if it had no channel here. It may wake, and bring some.
const runsKeptFor = time.Hour

// Ingests keeps what ingest processes have said and sent. Its zero value is ready.
type Ingests struct {
	mu      sync.Mutex
	runs    map[string]*ingestRun
	senders map[string]sender // by channel
	swept   time.Time
}

type ingestRun struct {
	vitals.Ingest
	pauses
	slept time.Duration
}

// A sender is the process from which a channel's segments began to come between two times.
type sender struct {
	name        string
	first, last time.Time
}

// hadAt reports whether it still had the channel at a time.
func (s sender) hadAt(t time.Time) bool { return t.Sub(s.last) < deadlines.Gap }

// NoteCheckIn takes one, with how long the process has been paused in all.
func (i *Ingests) NoteCheckIn(process vitals.Ingest, slept time.Duration) {
	i.mu.Lock()
	defer i.mu.Unlock()
	now := time.Now()
	if i.sweep(now); i.runs[process.Run] == nil {
		i.runs[process.Run] = new(ingestRun)
	}
	run := i.runs[process.Run]
	more := max(slept-run.slept, 0) // Check-ins may overtake each other.
	if run.at.IsZero() {
		run.observe(now, 0)
	}
	run.observe(now, run.awake+now.Sub(run.at)-more)
	run.Ingest, run.slept = process, run.slept+more
}

// NoteSegment says that one has begun to come from an ingest process.
func (i *Ingests) NoteSegment(name, channel string) {
	i.mu.Lock()
	defer i.mu.Unlock()
	now := time.Now()
	i.sweep(now)
	s := i.senders[channel]
	if s.name != name {
		s.name, s.first = name, now
	}
	s.last = now
	i.senders[channel] = s
}

func (i *Ingests) sweep(now time.Time) {
	if now.Sub(i.swept) < time.Minute {
		return
	}
	if i.swept = now; i.runs == nil {
		i.runs, i.senders = map[string]*ingestRun{}, map[string]sender{}
	}
	maps.DeleteFunc(i.senders, func(_ string, s sender) bool { return now.Sub(s.last) > keptFor })
	maps.DeleteFunc(i.runs, func(_ string, run *ingestRun) bool { return now.Sub(run.at) > runsKeptFor && len(i.leftBy(run)) == 0 })
}

// leftBy returns the channels whose segments stopped together with a process's check-ins.
func (i *Ingests) leftBy(run *ingestRun) (channels []string) {
	for channel, s := range i.senders {
		if s.name == run.Name && s.hadAt(run.at) && s.last.Sub(run.at) < quietAfter {
			channels = append(channels, channel)
		}
	}
	return channels
}

func (i *Ingests) describe() (all []vitals.Ingest) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, run := range i.runs {
		described := run.Ingest
		if described.AgeMs = time.Since(run.at).Milliseconds(); time.Since(run.at) > quietAfter {
			described.Left = i.leftBy(run)
		}
		all = append(all, described)
	}
	return all
}

// napsOf returns those of a channel's ingest process while it had the channel, which may have come here only afterwards.
func (i *Ingests) napsOf(channel string) (naps []nap) {
	i.mu.Lock()
	defer i.mu.Unlock()
	s := i.senders[channel]
	for _, run := range i.runs {
		for _, n := range run.naps {
			if n.ingest = run.Name; s.name == run.Name && s.hadAt(n.from) && s.first.Before(n.to.Add(aftermath)) {
				naps = append(naps, n)
			}
		}
	}
	return naps
}
