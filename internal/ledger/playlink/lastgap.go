package playlink

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// An outage's gaps come before a restarted node is first scraped, so a counter would show no rise.
var (
	// lastGap is in Unix ms, by this machine's clock.
	lastGap atomic.Int64
	_       = promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombola_playlist_gap_age_seconds", Help: "Time since the last gap in any playlist that this ledger node has seen, or infinity.",
	}, gapAge)
)

func gapAge() float64 {
	if at := lastGap.Load(); at != 0 {
		return time.Since(time.UnixMilli(at)).Seconds()
	}
	return math.Inf(1)
}

// noteGap goes by the date of the gap's batch, since a node may be replaying its log.
func (g *hosted) noteGap() {
	ageMs := max(g.server.calendar.agreed()-int64(g.machine.Date()), 0)
	lastGap.Store(max(lastGap.Load(), time.Now().UnixMilli()-ageMs))
}
