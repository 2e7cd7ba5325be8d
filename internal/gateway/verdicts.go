package gateway

import (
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
func (g *gateway) takeVerdict(ctx context.Context, link *workerLink, verdict *work.Verdict) error {
	if link.Peer().Role != proof.RoleReferee {
		return errors.New("only a referee may send a verdict")
	}
	cheat := verdict.Claim.Worker
	if g.registry.Worker(cheat).GetStanding() == v1.Worker_STANDING_BANNED {
		return nil
	}
	g.countVerdict(cheat, 1)
	go func() {
		defer g.countVerdict(cheat, -1)
		if _, err := g.ledger.Convict(ctx, verdict.Request()); err != nil {
			slog.Warn("could not file a referee's verdict", "worker", cheat, "error", err)
			return
		}
		// After this, any view of the ledger that is fresh enough to dispatch under has the conviction.
		pace.Sleep(ctx, registry.MaxAge)
	}()
	return nil
}

func (g *gateway) countVerdict(cheat proof.Key, change int) {
	g.schedule(func(now time.Time) {
		if g.verdicts[cheat] += change; g.verdicts[cheat] == 0 {
			delete(g.verdicts, cheat)
		}
		g.scheduler.Update(now, g.member(cheat))
	})
}
