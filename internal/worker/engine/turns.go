package engine

import (
	"slices"
	"sync"
	"time"
)

// The kernel shares cores evenly among threads, so on a full worker a segment's last frames would wait for those of one that has just begun.
// A process without privileges cannot give weight back once it has taken it away. It can stop its children, and start them again.

// mostBacklogMs is how far a source that is arriving may be held back. If the cores that are left were misjudged, all then run, as they would without turns.
const mostBacklogMs = 750

// A turn is one pipeline's place among those that have work in hand.
type turn struct {
	*pipeline
	due time.Time
	// cores is about how many it keeps busy.
	cores float64
	// pressed says that it can wait no longer.
	pressed bool
}

// turns lets the pipelines that are due first run, as many as fill the cores, and pauses the rest.
type turns struct {
	cores float64

	mu      sync.Mutex
	working []turn
}

// busyCores errs low, since too high a guess leaves cores idle. The top rendition is half of a ladder's work, and before version 7 a pipe holds back the rest.
func busyCores(l layout, stages, renditions int) float64 {
	if l == oneProcess {
		return min(1+float64(renditions)/4, 2)
	}
	return 1 + 0.2*float64(stages-1)
}

// dueIn says how soon a source should be finished, of which finishedMs are. A whole one that is far from that is a rerun, and gives way to those about to end.
func dueIn(source *arrival, finishedMs uint32) time.Duration {
	const rerunPace = 0.45
	if source.whole != nil {
		return time.Duration(rerunPace * float64(source.prefix.Ms-finishedMs) * float64(time.Millisecond))
	}
	return time.Duration(source.header.NominalMs-min(source.prefix.Ms, source.header.NominalMs)) * time.Millisecond
}

// set takes a pipeline's new turn, and whether it has work.
func (t *turns) set(own turn, working bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.working = slices.DeleteFunc(t.working, func(o turn) bool { return o.pipeline == own.pipeline })
	if working {
		at, _ := slices.BinarySearchFunc(t.working, own.due, func(o turn, due time.Time) int { return o.due.Compare(due) })
		t.working = slices.Insert(t.working, at, own)
	} else {
		own.setPace(false, false)
	}
	first, now := 0, time.Now()
	for left := t.cores; first < len(t.working) && left > 0; first++ {
		left -= t.working[first].cores
	}
	for i, o := range t.working {
		o.setPace(i >= first && !o.pressed && now.Before(o.due), first < len(t.working))
	}
}

// setPace pauses or resumes the processes. If others wait for them, their outputs are looked at more often.
func (p *pipeline) setPace(paused, awaited bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.awaited = awaited; paused != p.paused && len(p.processes) > 0 {
		p.paused = paused
		for _, proc := range p.processes {
			proc.pause(paused)
		}
	}
}
