package fleet

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// takeVerdict bans a cheat here at once, and files its conviction, in case the referee cannot reach the ledger.
func (l *link) takeVerdict(ctx context.Context, verdict *work.Verdict) error {
	if l.Peer().Role != proof.RoleReferee {
		return errors.New("only a referee may send a verdict")
	}
	f, cheat := l.fleet, verdict.Claim.Worker
	if f.config.Registry.Worker(cheat).GetStanding() == v1.Worker_STANDING_BANNED {
		f.countVerdict(cheat, 0) // The referee's result follows, and must find the ban applied.
		return nil
	}
	f.countVerdict(cheat, 1)
	output := l.claimed(&verdict.Claim)
	go func() {
		defer f.countVerdict(cheat, -1)
		request := verdict.Request()
		conviction, err := f.config.Ledger.Convict(ctx, request)
		if err != nil {
			slog.Warn("could not file a referee's verdict", "worker", cheat, "error", err)
			return
		}
		if output != nil && bytes.Equal(conviction.Receipt, request.Receipt) {
			// The referee gives the ledger the rest.
			go f.config.Ledger.Deposit(ctx, &v1.Evidence{Conviction: conviction.Id, WorkerOutput: output})
		}
		// After this, any view of the ledger that is fresh enough to dispatch under has the conviction.
		pace.Sleep(ctx, registry.MaxAge)
	}()
	return nil
}

// claimed returns the bytes of a disputed output, if the dispute is this gateway's.
func (l *link) claimed(claim *proof.Receipt) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range l.tasks {
		if i := slices.IndexFunc(t.evidence, func(out *scheduler.Output) bool { return out.Receipt == *claim }); i >= 0 {
			return t.evidence[i].Data
		}
	}
	return nil
}

func (f *Fleet) countVerdict(cheat proof.Key, change int) {
	f.post(func() {
		if f.verdicts[cheat] += change; f.verdicts[cheat] == 0 {
			delete(f.verdicts, cheat)
		}
		f.update(f.member(cheat))
	})
}
