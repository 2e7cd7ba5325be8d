package report

import "github.com/tombola-live/tombola/internal/lab/record"

// Suspensions are staff's calls to suspend a channel.
type Suspensions struct {
	Calls int `json:"calls"`
	// MaxMs is the longest that one took. It is infinite if one failed.
	MaxMs Number `json:"max_ms"`
}

func (f *facts) suspensionFigures() Suspensions {
	took := histogram{}
	for _, e := range f.suspensions {
		if e.Error == "" {
			took.add(e.Received - e.Sent)
		} else {
			took.add(record.Never)
		}
	}
	return Suspensions{took.count(), took.quantiles().Max}
}
