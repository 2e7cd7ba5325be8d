package peers

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// A change that takes something away returns without a gateway whose copy has lapsed. Other gateways can tell it what it may have missed.

// outlastedBy is how much later than this gateway another must have read the ledger, for them not to have lost it together.
const outlastedBy = registry.MaxAge / 2

// A gateway that wakes with no news waits this long for some.
const newsPatience, newsPoll = 2 * time.Second, 5 * time.Millisecond

// A moment is a time by the clock, and by Awake.
type moment struct {
	at    time.Time
	awake time.Duration
}

// AwaitNews reports whether the ledger or another gateway has lately said which keys are revoked. After a pause, it waits for that.
// A network's only gateway has nobody to ask in an outage, so it then goes by its copy.
func (w *Watch) AwaitNews(ctx context.Context) bool {
	for !w.Registry.Fresh() && time.Since(w.lastAnswer.Load().at) > registry.MaxAge && !w.ledgerExited() {
		if min(w.since(&w.moneyHeard), w.Awake()-w.lastAnswer.Load().awake) > newsPatience {
			return len(w.others()) == 0
		}
		if !pace.Sleep(ctx, newsPoll) {
			return false
		}
	}
	return true
}

// ledgerExited reports whether the ledger is known to be down for every gateway, and to have confirmed no change without this one.
// That is so if its nodes exited after this gateway's last read, and before that read had lapsed.
func (w *Watch) ledgerExited() bool {
	since, down := w.Lifelines.DownSince()
	age := since.Sub(w.Registry.ReadAt())
	return down && age >= 0 && age < registry.MaxAge
}

// ledgerMayBeBack reports whether only the ledger's exit showed this outage to be shared, and that is no longer known to last, as after a pause.
func (w *Watch) ledgerMayBeBack() bool {
	read := w.exitedRead.Load()
	return read != nil && read.Equal(w.Registry.ReadAt()) && time.Since(w.lastAnswer.Load().at) > registry.MaxAge && !w.ledgerExited()
}

// learnFrom takes the answer of a gateway that was asked at that time.
func (w *Watch) learnFrom(ctx context.Context, client *vitals.Client, address string, asked time.Time, answer *vitals.Readiness) {
	defer w.lastAnswer.Store(&moment{asked, w.Awake()})
	if answer.Registry == nil {
		return
	}
	ownRead, otherRead := w.Registry.ReadAt(), asked.Add(-time.Duration(answer.Registry.AgeMs)*time.Millisecond)
	if version, _ := w.Registry.Versions(); answer.Registry.ChangedAt > version && otherRead.Sub(ownRead) > outlastedBy {
		w.outlastedRead.Store(&ownRead)
	}
	if answer.Registry.Revoked > w.Registry.RevokedCount() {
		if revoked, err := client.AskRevoked(ctx, address); err == nil { // The next answer brings another try.
			w.Registry.HearOf(*revoked)
		}
	}
}

// outlasted reports whether the ledger is known to have changed a channel or revoked a key without this gateway, since its last read.
func (w *Watch) outlasted() bool {
	read := w.outlastedRead.Load()
	return read != nil && read.Equal(w.Registry.ReadAt())
}

func (w *Watch) registryState() *vitals.RegistryState {
	_, changedAt := w.Registry.Versions()
	return &vitals.RegistryState{AgeMs: time.Since(w.Registry.ReadAt()).Milliseconds(), Revoked: w.Registry.RevokedCount(), ChangedAt: changedAt}
}
