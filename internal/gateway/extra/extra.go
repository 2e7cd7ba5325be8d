// Package extra bounds the work that a gateway repeats because something is late.
//
// A repeat cures one slow node among quick ones. When all are slow it makes them slower, and more is then late.
// So repeats are paid for by segments that were on time. See journal/decisions/gateways/one-budget.md.
package extra

import (
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A Kind of extra work is counted in segments.
type Kind string

const (
	// Move is sending a channel to a quicker gateway.
	Move Kind = "move"
	// Copy is asking a second peer to keep a copy, or for one.
	Copy Kind = "copy"
	// Search is asking a peer for a playlist that the ledger is late with.
	Search Kind = "search"
)

const (
	// A segment that is listed within onTime of its last byte earns share.
	onTime, share = 500 * time.Millisecond, 0.05
	// A budget starts at base, which moves all channels of a small gateway. What it has beyond that lasts for about keptFor.
	base, keptFor = 64, 10 * time.Second
	// Below base it also gains leastPerSecond, since a gateway with no channels still fetches and searches for its viewers.
	leastPerSecond = 1
)

// leaves has what a kind must leave in the budget. A gateway that is slow itself finds all else late, and needs moves most. Viewers can cause searches at will.
var leaves = map[Kind]float64{Move: 0, Copy: base / 2, Search: base * 3 / 4}

var repeated = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "tombola_gateway_extra_work_total", Help: "Work that the gateway repeated because something was late, in segments.",
}, []string{"kind"})

// A Budget is safe for concurrent use. A nil one allows everything.
type Budget struct {
	mu   sync.Mutex
	left float64
	at   time.Time
}

// NewBudget returns that of a gateway which has just started.
func NewBudget() *Budget {
	for kind := range leaves {
		repeated.WithLabelValues(string(kind)) // So that a calm gateway exports zeros.
	}
	return &Budget{left: base, at: time.Now()}
}

// Listed takes how long after its last byte a segment was listed.
func (b *Budget) Listed(wait time.Duration) {
	if b == nil || wait > onTime {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.age()
	b.left += share
}

// Spend reports whether one segment's worth of work may be repeated, and counts it if so.
func (b *Budget) Spend(kind Kind) bool { return b.SpendPart(kind, 1) }

// SpendPart is Spend for work that saves so much that it costs only a part of a segment.
func (b *Budget) SpendPart(kind Kind, cost float64) bool {
	if b == nil {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.age()
	if b.left-cost < leaves[kind] {
		return false
	}
	b.left -= cost
	repeated.WithLabelValues(string(kind)).Inc()
	return true
}

// Spent reports whether nothing but a move can be paid for just now. A peer's silence is then likely to be everybody's trouble.
func (b *Budget) Spent() bool {
	if b == nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.age()
	return b.left-1 < leaves[Copy]
}

func (b *Budget) age() {
	now := time.Now()
	seconds := now.Sub(b.at).Seconds()
	if b.at = now; b.left > base {
		b.left = base + (b.left-base)*math.Exp(-seconds/keptFor.Seconds())
	} else {
		b.left = min(b.left+seconds*leastPerSecond, base)
	}
}
