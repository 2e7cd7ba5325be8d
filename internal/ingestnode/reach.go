package ingestnode

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tombola-live/tombola/internal/ingest"
)

const (
	// cutOffAfter is how long both the gateways and the ledger must be silent. It outlasts a check-in that meets two frozen gateways.
	cutOffAfter = 4 * time.Second
	// absentAfter is longer than the ledger takes to call a dead gateway absent.
	absentAfter = 40 * time.Second
)

// A reach follows what the process can reach. Its times are by the awake clock, so a pause of the process is nobody's silence.
type reach struct {
	awake func() time.Duration

	mu                        sync.Mutex
	ledgerHeard, gatewayHeard time.Duration
	// missed counts the ledger's answers that listed a gateway as present, since one was last reached.
	missed int
	// linked says that a gateway has answered since the start. failure is why none did last time.
	linked  bool
	failure error
}

func (r *reach) noteLedger(presentGateways int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ledgerHeard = r.awake()
	// The last gateway is unready for want of a peer, and no other ingest process has a better one.
	if r.missed++; presentGateways == 0 || presentGateways == 1 && ingest.IsRemote(r.failure) {
		r.missed = 0
	}
}

func (r *reach) noteGateways(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failure = err; err == nil {
		r.linked, r.gatewayHeard, r.missed = true, r.awake(), 0
	}
}

// health is what a load balancer follows. It fails only when another ingest process would do better,
// because a balancer may then close this one's connections, and many encoders never return.
func (r *reach) health() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case !r.linked && r.failure == nil:
		return errors.New("it has not reached a gateway yet")
	case !r.linked:
		return fmt.Errorf("it has not reached a gateway yet: %w", r.failure)
	case r.failure == nil:
		return nil
	case r.awake()-max(r.ledgerHeard, r.gatewayHeard) > cutOffAfter:
		return fmt.Errorf("it is cut off from the gateways and the ledger: %w", r.failure)
	case time.Duration(r.missed)*askEvery > absentAfter:
		return fmt.Errorf("it reaches none of the gateways that the ledger hears: %w", r.failure)
	}
	return nil
}

func (r *reach) gatewaySilence() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.awake() - r.gatewayHeard
}

func (n *node) registerMetrics() (unregister func()) {
	gauge := func(name, help string, read func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	memory := n.server.Memory
	all := []prometheus.Collector{
		gauge("tombola_ingest_gateway_silence_seconds", "Time since any gateway answered this ingest process.", func() float64 { return n.reach.gatewaySilence().Seconds() }),
		gauge("tombola_ingest_encoders", "Encoders that this process holds. Scale ingest processes by it.", func() float64 { return float64(n.server.Limits.Encoders()) }),
		gauge("tombola_ingest_budget_used_bytes", "Memory in encoders' connections and undecided segments.", func() float64 { return float64(memory.Used()) }),
		gauge("tombola_ingest_budget_bytes", "The limit of that memory.", func() float64 { return float64(memory.Limit()) }),
	}
	prometheus.MustRegister(all...)
	return func() {
		for _, c := range all {
			prometheus.Unregister(c)
		}
	}
}
