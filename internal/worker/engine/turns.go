package engine

import "github.com/tombola-live/tombola/internal/worker/turns"

// busyCores errs low, since too high a guess leaves cores idle. Before version 7, a pipe makes the processes wait for each other.
func busyCores(l layout, stages, renditions int) float64 {
	if l == oneProcess {
		return turns.Threaded(renditions)
	}
	return 1 + 0.2*float64(stages-1)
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

// yield lowers the priority of the pipeline's processes, now or once they have started.
func (p *pipeline) yield() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.yields = true
	for _, proc := range p.processes {
		proc.yield()
	}
}
