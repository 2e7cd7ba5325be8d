package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A ledger that is full falls silent again and again while it recovers. See journal/decisions/ledger/recovery-from-overload.md.
func TestASecondOutageDoesNotUndoABacklogsProgress(t *testing.T) {
	var b backlog
	began := time.Now()
	over := began.Add(10 * time.Second)
	for now := began; !now.After(over); now = now.Add(lookEvery) {
		b.wait(now, began, true)
	}
	now := over.Add(5 * time.Second)
	before := b.wait(now, now, false)
	require.Positive(t, before)
	b.wait(now, now, true)
	require.InDelta(t, before, b.wait(now, now, false), float64(time.Millisecond), "the backlog has started again")
}
