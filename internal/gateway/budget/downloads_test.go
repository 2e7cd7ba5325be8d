package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowViewersMakeRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := New(100)
		slow, next, cut := memory.Download(), memory.Download(), false
		require.NoError(t, slow.Admit(50))
		slow.Sending(func() { cut = true })
		require.ErrorIs(t, next.Admit(10), ErrFull, "half of the budget stays free for broadcasts")
		require.False(t, cut)
		time.Sleep(slowAfter)
		require.Error(t, next.Admit(10))
		require.True(t, cut)
		slow.End()
		require.NoError(t, next.Admit(10))
		next.End()
		require.Zero(t, memory.Used())
	})
}
