package gateway

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// Go lets the heap double between collections, because their cost grows with it. But the cost is in pointers,
// and a gateway's heap is nearly all media, which has none. So it grows by what a collection has to scan.
const (
	scanTimes = 3
	// leastPercent spreads what a collection costs apart from scanning.
	leastPercent = 15
)

func collectorPercent(scanned, live uint64) int {
	return int(min(leastPercent+100*scanTimes*scanned/max(live, 1), 100))
}

// paceCollector runs until ctx ends, unless GOGC is set.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	set := 100
	defer debug.SetGCPercent(set)
	samples := []metrics.Sample{{Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/live:bytes"}}
	pace.Repeat(ctx, time.Second, func() {
		metrics.Read(samples)
		// Each change stops the world for a moment.
		if percent := collectorPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()); max(percent-set, set-percent) > set/10 {
			set = percent
			debug.SetGCPercent(set)
		}
	})
}
