package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
)

func TestANameIsFreedOnlyAStepAfterItsPlaylistHasGone(t *testing.T) {
	names, gone := []*moneyv1.Forgetting{{Name: "news", Below: 2}}, false
	var proposed []*moneyv1.Forget
	f := forgetter{
		forgetting: func() ([]*moneyv1.Forgetting, bool) { return names, false },
		forget:     func(string, uint64) bool { return gone },
		propose:    func(cmd *moneyv1.Forget) { proposed = append(proposed, cmd) },
	}
	f.step()
	f.step()
	gone = true
	f.step()
	require.Empty(t, proposed)
	f.step()
	require.Len(t, proposed, 1)
	require.Equal(t, names, proposed[0].Gone)
}
