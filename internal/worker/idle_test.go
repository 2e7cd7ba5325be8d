package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

func TestAnIdleWorkerNamesALedgerThatIsDownThoughItsLinksLast(t *testing.T) {
	w := &worker{links: map[*link]struct{}{{market: work.Market{OnAir: true}}: {}}}
	w.engine.Store(&localEngine{current: t.Context()})
	w.trouble.noLedger = true
	require.Contains(t, w.idleCause(), "cannot reach the ledger")
}
