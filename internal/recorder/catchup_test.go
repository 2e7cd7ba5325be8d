package recorder_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOwnerThatHasCaughtUpReadsTheSegmentThatWasJustListed(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		channel := refOf("a", 0).Channel
		w.broadcast("a", 0)
		time.Sleep(10 * time.Second)
		owner, others := w.owner()
		require.NoError(t, owner.CatchUp(t.Context(), channel), "it has listed nothing")
		require.Error(t, others[0].CatchUp(t.Context(), channel))
		for count := range uint32(12) {
			w.with(func() { w.list("a") })
			require.NoError(t, owner.CatchUp(t.Context(), channel))
			head, err := owner.Head(t.Context(), refOf("a", 1))
			require.NoError(t, err)
			require.Equal(t, count+1, head.Manifest.Entries)
			time.Sleep(1370 * time.Millisecond)
		}
	})
}
