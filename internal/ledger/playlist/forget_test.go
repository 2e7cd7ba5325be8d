package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADeletedChannelIsForgottenOnceItIsQuietAndItsSuccessorNever(t *testing.T) {
	l := newLeader()
	forget := Command{Op: OpForget, Channel: "c", Bar: Bar{Ends: 2}}
	l.apply(startOf("c", "first"))
	l.list("c", 30_000)
	l.apply(Command{Op: OpBar, Channel: "c", Bar: Bar{Ends: 1, Suspended: true}}, forget)
	require.True(t, l.machine.Remembers("c", 2), "it still lists a segment")
	l.wait(3_600_000)
	l.apply(forget)
	require.Empty(t, l.machine.channels)
	l.restart(t)

	l.apply(Command{Op: OpBar, Channel: "c", Bar: Bar{Ends: 2}})
	require.Zero(t, l.apply(startOf("c", "second")).Results[0].Refusal)
	require.Empty(t, l.machine.channels["c"].usage.ByHour())
	l.wait(3_600_000)
	l.apply(forget)
	require.NotNil(t, l.machine.View("c"))
	require.False(t, l.machine.Remembers("c", 2))
}
