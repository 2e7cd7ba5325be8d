package vitals

import "github.com/tombola-live/tombola/internal/zones"

// An Ingest is what an ingest process last told a gateway of itself.
type Ingest struct {
	Name string `json:"name"`
	zones.Location
	// Run tells apart two processes of one name, as during a hand-over.
	Run      string `json:"run"`
	Encoders int    `json:"encoders"`
	AgeMs    int64  `json:"age_ms"`
	// Left has the channels whose segments stopped together with its check-ins.
	Left []string `json:"left,omitempty"`
}
