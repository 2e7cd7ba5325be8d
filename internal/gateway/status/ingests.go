package status

import (
	"maps"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

// checkInLife is how long an ingest process's check-in is passed on.
const checkInLife = time.Minute

// Ingests keeps the last check-in of each ingest process that has chosen this gateway for them. Its zero value is ready.
type Ingests struct {
	mu    sync.Mutex
	heard map[string]checkIn // by run
}

type checkIn struct {
	vitals.Ingest
	at time.Time
}

// Note takes a check-in.
func (i *Ingests) Note(process vitals.Ingest) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.heard == nil {
		i.heard = map[string]checkIn{}
	}
	maps.DeleteFunc(i.heard, func(_ string, c checkIn) bool { return time.Since(c.at) > checkInLife })
	i.heard[process.Run] = checkIn{process, time.Now()}
}

func (i *Ingests) describe() (all []vitals.Ingest) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, c := range i.heard {
		c.AgeMs = time.Since(c.at).Milliseconds()
		all = append(all, c.Ingest)
	}
	return all
}
