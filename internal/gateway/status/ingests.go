package status

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
)

// This file remembers which ingest process had each channel, and when it stopped or paused, so that no encoder is blamed for that.

const (
	// A process checks in every second, so after quietAfter it has missed one, and after lostAfter it is taken for lost.
	quietAfter, lostAfter = 1500 * time.Millisecond, 4 * time.Second
	// runsKeptFor is how long a silent process is remembered if it had no channel here. It may wake, and bring some.
	runsKeptFor = time.Hour
	// keptSenders is how many of a channel's last connections are remembered.
	keptSenders = 4
)

// Ingests keeps what ingest processes have said and sent. Its zero value is ready.
type Ingests struct {
	mu   sync.Mutex
	runs map[string]*ingestRun
	// senders has each channel's, oldest first.
	senders map[string][]sender
	swept   time.Time
}

type ingestRun struct {
	vitals.Ingest
	pauses
	slept time.Duration
}

// silence is how long the process has not been heard. A gateway that has just woken cannot have heard it, and counts from then.
func (run *ingestRun) silence(own longPauses) time.Duration {
	if n, ok := own.before(time.Now(), lostAfter); ok && run.at.Before(n.to) && n.from.Sub(run.at) < quietAfter {
		return time.Since(n.to)
	}
	return time.Since(run.at)
}

// A sender is an encoder's connection to an ingest process. Its segments began to come from first to last.
type sender struct {
	process, remote string
	first, last     time.Time
}

// hadAt reports whether it still had the channel at a time.
func (s sender) hadAt(t time.Time) bool { return t.Sub(s.last) < deadlines.Gap }

// stoppedWith reports whether its segments stopped together with a process's check-ins.
func (s sender) stoppedWith(run *ingestRun) bool {
	return s.process == run.Name && s.hadAt(run.at) && s.last.Sub(run.at) < quietAfter
}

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

// NoteSegment says that one has begun to come from an ingest process, whose encoder has this address.
func (i *Ingests) NoteSegment(process, channel, remote string) {
	i.mu.Lock()
	defer i.mu.Unlock()
	now := time.Now()
	i.sweep(now)
	all := i.senders[channel]
	if newest := len(all) - 1; newest >= 0 && all[newest].process == process && all[newest].remote == remote {
		all[newest].last = now
		return
	}
	i.senders[channel] = append(all[max(len(all)+1-keptSenders, 0):], sender{process, remote, now, now})
}

func (i *Ingests) sweep(now time.Time) {
	if now.Sub(i.swept) < time.Minute {
		return
	}
	if i.swept = now; i.runs == nil {
		i.runs, i.senders = map[string]*ingestRun{}, map[string][]sender{}
	}
	maps.DeleteFunc(i.senders, func(_ string, all []sender) bool { return now.Sub(all[len(all)-1].last) > keptFor })
	maps.DeleteFunc(i.runs, func(_ string, run *ingestRun) bool { return now.Sub(run.at) > runsKeptFor && len(i.leftBy(run)) == 0 })
}

// leftBy returns the channels that stopped with a process, until a later connection has had time to list a segment.
func (i *Ingests) leftBy(run *ingestRun) (channels []string) {
	for channel, all := range i.senders {
		at := slices.IndexFunc(all, func(s sender) bool { return s.stoppedWith(run) })
		if at >= 0 && (at == len(all)-1 || time.Since(all[at+1].first) < deadlines.Gap) {
			channels = append(channels, channel)
		}
	}
	return channels
}

func (i *Ingests) describe(own longPauses) (all []vitals.Ingest) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, run := range i.runs {
		described, silence := run.Ingest, run.silence(own)
		if described.AgeMs = silence.Milliseconds(); silence > quietAfter {
			described.Left = i.leftBy(run)
		}
		all = append(all, described)
	}
	return all
}

// channels returns those that have come from an ingest process.
func (i *Ingests) channels() []string {
	i.mu.Lock()
	defer i.mu.Unlock()
	return slices.Collect(maps.Keys(i.senders))
}

// lossesOf returns a trouble for each process that was lost with a channel's encoder, whether or not that is back.
// Such a process cannot report it.
func (i *Ingests) lossesOf(channel string, own longPauses) (losses []ingest.Trouble) {
	i.mu.Lock()
	defer i.mu.Unlock()
	all := i.senders[channel]
	for _, run := range i.runs {
		silence := run.silence(own)
		if run.Encoders == 0 || silence <= quietAfter || silence > napsKeptFor {
			continue
		}
		// The newest connection may be at another process of that name, and about to send its next segment.
		if at := slices.IndexFunc(all, func(s sender) bool { return s.stoppedWith(run) }); at >= 0 && (at < len(all)-1 || silence >= lostAfter) {
			cause := "its ingest process, " + run.Name + ", stopped, hung or was cut off while it had the encoder"
			losses = append(losses, ingest.Trouble{Kind: "ingest-lost", Cause: cause, Count: 1, At: run.at})
		}
	}
	return losses
}

// napsOf returns those of a channel's ingest process while it had the channel, which may have come here only afterwards.
func (i *Ingests) napsOf(channel string) (naps []nap) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, run := range i.runs {
		for _, n := range run.naps {
			had := func(s sender) bool {
				return s.process == run.Name && s.hadAt(n.from) && s.first.Before(n.to.Add(aftermath))
			}
			if n.ingest = run.Name; slices.ContainsFunc(i.senders[channel], had) {
				naps = append(naps, n)
			}
		}
	}
	return naps
}
