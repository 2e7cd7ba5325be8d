package library_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
)

func TestASweepErasesNoMoreOnceTheRetentionIsLifted(t *testing.T) {
	w := newWorld(t)
	for number := range uint32(5) {
		w.record(news, number+1, "s.")
	}
	w.ledger.days, w.ledger.hours = 1, 25
	w.store.OnDelete = func(recording.Tip) { w.ledger.days = 0 }
	w.sweep()
	require.Len(t, w.list(news, "", 10), 4)
}
