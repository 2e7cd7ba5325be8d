package fleet

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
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
	claimed := make(chan []byte, 1)
	f.post(func(time.Time) { claimed <- f.scheduler.Claimed(l.Peer().Key, &verdict.Claim) })
	go func() {
		defer f.countVerdict(cheat, -1)
		request := verdict.Request()
		conviction, err := f.config.Ledger.Convict(ctx, request)
		if err != nil {
			slog.Warn("could not file a referee's verdict", "worker", cheat, "error", err)
			return
		}
		if bytes.Equal(conviction.Receipt, request.Receipt) {
			go f.deposit(ctx, conviction, claimed)
		}
		// After this, any view of the ledger that is fresh enough to dispatch under has the conviction.
		pace.Sleep(ctx, registry.MaxAge)
	}()
	return nil
}

// deposit gives the ledger the convict's output, if the dispute was this gateway's. The referee gives it the rest.
func (f *Fleet) deposit(ctx context.Context, conviction *v1.Conviction, claimed <-chan []byte) {
	select {
	case output := <-claimed:
		if output != nil {
			f.config.Ledger.Deposit(ctx, &v1.Evidence{Conviction: conviction.Id, WorkerOutput: output})
		}
	case <-ctx.Done():
	}
}

func (f *Fleet) countVerdict(cheat proof.Key, change int) {
	f.post(func(now time.Time) {
		if f.verdicts[cheat] += change; f.verdicts[cheat] == 0 {
			delete(f.verdicts, cheat)
		}
		f.scheduler.Update(now, f.member(cheat))
	})
}
