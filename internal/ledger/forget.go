package ledger

import (
	"context"
	"log/slog"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// forgetEvery is longer than a gateway keeps a playlist that nobody reads, so that none takes a name's next channel for its last.
const forgetEvery = 15 * time.Second

// A forgetter has the money group and the playlist groups drop the deleted channels for which there is no room. Every node runs one.
type forgetter struct {
	// These are money.Machine.Forgetting and playlink.Server.Forget.
	forgetting func() ([]*moneyv1.Forgetting, bool)
	forget     func(channel string, below uint64) (gone bool)
	propose    func(*moneyv1.Forget)

	// gone has the names that their playlist groups lacked at the last step.
	gone map[string]uint32
}

func (f *forgetter) step() {
	names, more := f.forgetting()
	cmd, gone := new(moneyv1.Forget), map[string]uint32{}
	for _, n := range names {
		if !f.forget(n.Name, uint64(n.Below)) {
			continue
		}
		if gone[n.Name] = n.Below; f.gone[n.Name] == n.Below {
			cmd.Gone = append(cmd.Gone, n)
		}
	}
	if f.gone = gone; more || len(cmd.Gone) > 0 {
		f.propose(cmd)
	}
}

func (s *service) forgetChannels(ctx context.Context) {
	f := forgetter{forgetting: s.machine.Forgetting, forget: s.forgetEverywhere, propose: func(cmd *moneyv1.Forget) {
		if _, err := s.propose(ctx, &moneyv1.Command{Change: &moneyv1.Command_Forget{Forget: cmd}}); err != nil {
			slog.Debug("no channels forgotten", "error", err) // Only the leader can.
		}
	}}
	pace.Repeat(ctx, forgetEvery, f.step)
}
