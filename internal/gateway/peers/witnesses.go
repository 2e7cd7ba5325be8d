package peers

import (
	"context"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file asks other gateways to vouch for this one's copy of the ledger, while it cannot read the ledger itself.

const (
	// A gateway that wakes from a pause, or loses a witness, holds requests this long for an answer.
	witnessPatience, witnessPoll = 2 * time.Second, 5 * time.Millisecond
	// witnessEvery is how soon a waking gateway asks, and a witness that failed to answer is asked again.
	witnessEvery = 100 * time.Millisecond
)

// askWitnesses runs until ctx ends. A witness that is silent holds up no question to another.
func (w *Watch) askWitnesses(ctx context.Context, client *vitals.Client) {
	var asking sync.Map
	pace.Repeat(ctx, witnessEvery, func() {
		if w.Registry.KnowsRevocations() {
			w.informed.Store(int64(w.Awake()))
		}
		q, addresses, hear := w.Registry.Question()
		for _, address := range addresses {
			if _, busy := asking.LoadOrStore(address, true); !busy {
				go func() {
					defer asking.Delete(address)
					if testimony, _ := askWitness(ctx, client, address, q); testimony != nil { // Others may be enough.
						for _, output := range testimony.Refuted {
							w.OnRefuted(output)
						}
						hear(address, testimony)
					}
				}()
			}
		}
	})
}

func askWitness(ctx context.Context, client *vitals.Client, address string, q vitals.Question) (*vitals.Testimony, error) {
	ctx, cancel := context.WithTimeout(ctx, witnessPatience)
	defer cancel()
	return client.AskTestimony(ctx, address, q)
}

// AwaitWitnesses reports whether the ledger, or enough other gateways, have lately said what is taken down. After a pause, it waits for that.
func (w *Watch) AwaitWitnesses(ctx context.Context) bool {
	for !w.Registry.KnowsRevocations() {
		if w.since(&w.informed) > witnessPatience || !pace.Sleep(ctx, witnessPoll) {
			return false
		}
	}
	return true
}
