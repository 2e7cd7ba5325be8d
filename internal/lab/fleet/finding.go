package fleet

import (
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// watchDispute records a referee's findings as the second of its two runs of a dispute ends.
// One of those runs also makes the renditions that the accused made beside the disputed one.
func (a *agent) watchDispute(offer *worker.Offer, r engine.Rendition) engine.Rendition {
	if len(offer.Task.Claims) == 0 || r.Profile.Name != offer.Job.Profile.Name {
		return r
	}
	done := r.Done
	r.Done = func(output []byte, err error) {
		if err == nil && offer.Part != nil {
			a.noteRun(offer, proof.Sum(offer.Part.Media(r.Profile, output)))
		} else if err == nil {
			a.noteRun(offer, proof.Sum(output))
		}
		done(output, err)
	}
	return r
}

func (a *agent) noteRun(offer *worker.Offer, output proof.Hash) {
	first, second := a.firstRuns.LoadOrStore(offer, output)
	if !second {
		return
	}
	a.firstRuns.Delete(offer)
	for _, claim := range offer.Task.Claims {
		if first == output && claim.Output != output {
			a.record.Write(&record.Finding{Referee: a.index, Cheat: claim.Worker, At: a.clock().Now()})
		}
	}
}
