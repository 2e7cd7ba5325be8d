package playlist

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// The archives of several nodes give each minute's totals more than once, and out of order.
func TestARestoreRaisesUsageToItsHighestTotal(t *testing.T) {
	m := NewMachine()
	for _, total := range []Usage{{7, 2000, 500}, {8, 4000, 900}, {7, 6000, 1500}, {8, 2000, 400}, {7, 6000, 1500}} {
		m.RaiseUsage("news", "", total)
	}
	var snapshot bytes.Buffer
	require.NoError(t, m.Freeze()(&snapshot))
	require.NoError(t, m.Restore(snapshot.Bytes()))
	_, history := m.Describe("news")
	want := []Usage{{7, 6000, 1500}, {8, 4000, 900}}
	require.Equal(t, want, history.ByHour())
	require.ElementsMatch(t, want, history.Recent())
	require.Equal(t, want[1], history.Latest())
}
