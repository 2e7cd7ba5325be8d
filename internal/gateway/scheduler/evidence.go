package scheduler

import "github.com/tombola-live/tombola/proof"

// Claimed returns the bytes of an output on which a referee is ruling for this gateway, or nil.
func (s *Scheduler) Claimed(referee proof.Key, claim *proof.Receipt) []byte {
	w := s.known[referee]
	if w == nil {
		return nil
	}
	for _, a := range w.attempts {
		for _, dispute := range a.tasks {
			for _, t := range dispute.claims {
				if t.output != nil && t.output.Receipt == *claim {
					return t.output.Data
				}
			}
		}
	}
	return nil
}
