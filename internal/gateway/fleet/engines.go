package fleet

import (
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

func includes(engines []*v1.Engine, id string) bool {
	return slices.ContainsFunc(engines, func(e *v1.Engine) bool { return e.GetId() == id })
}

// drainRetiredEngines gives no more jobs to links whose engine is not live, and drops each once it has answered
// all that it holds. A referee goes after its engine's workers, whose last outputs it may have to judge.
// It follows each read of the ledger.
func (f *Fleet) drainRetiredEngines() {
	live, hasWorkers := f.config.Registry.Engines(), map[string]bool{}
	var draining []*link
	for _, l := range f.links {
		if l.draining = l.draining || !includes(live, l.worker.Engine); l.draining {
			draining = append(draining, l)
			hasWorkers[l.worker.Engine] = hasWorkers[l.worker.Engine] || !l.worker.Referee
		}
	}
	for _, l := range draining {
		m := l.worker.Member
		if l.worker.Referee && hasWorkers[m.Engine] {
			continue
		}
		m.Retired = true
		f.scheduler.Update(m)
		if l.worker.Idle() {
			go l.Close()
		}
	}
}

// Engines returns the engine of each worker and referee that is linked.
func (f *Fleet) Engines() map[proof.Key]string {
	engines := map[proof.Key]string{}
	f.ask(func() {
		for key, l := range f.links {
			engines[key] = l.engine
		}
	})
	return engines
}
