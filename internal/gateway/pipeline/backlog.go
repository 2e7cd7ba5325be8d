package pipeline

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
)

// ReserveBacklog implements ingest.Pipeline.
func (p *Pipeline) ReserveBacklog(_ context.Context, r ingest.Request, segments int) int {
	return p.Admission.LendForBacklog(time.Now(), r.Channel, segments, ingest.MaxBacklog)
}
