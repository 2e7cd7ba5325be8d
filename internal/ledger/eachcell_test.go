package ledger

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACallerHearsWhichCellIsSilentBeforeItsOwnTimeIsUp(t *testing.T) {
	silent := func(ctx context.Context, _ any) (any, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	for name, spent := range map[string]time.Duration{"at once": 0, "after a look at the channel": describeLimit, "after another wait": confirmLimit} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			time.Sleep(spent)
			require.ErrorContains(t, confirmInCell(ctx, 2, silent, nil), "cell 2 has not confirmed it", name)
			time.Sleep(400 * time.Millisecond)
			require.NoError(t, ctx.Err(), name)
		})
	}
}
