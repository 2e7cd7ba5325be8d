package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft"
)

func TestAnEditThatNeverReachedTheLogCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, edit := editPace{paidUntil: map[string]time.Time{}}, money.Edit{Record: "channel news", Owner: "account acme"}
		for _, refusal := range []error{new(raft.NotLeaderError), raft.ErrOverloaded, nil} {
			for range leastEditBurst {
				require.NoError(t, p.take(edit))
				p.ended(edit, true, refusal)
			}
		}
		require.Error(t, p.take(edit))
	})
}
