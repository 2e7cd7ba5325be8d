package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
)

func TestADeletedChannelIsForgottenOnceItIsQuietAndItsSuccessorNever(t *testing.T) {
	l := newLeader()
	forget := &pb.Command{Channel: "c", Op: &pb.Command_Forget{Forget: &pb.Forget{Ends: 2}}}
	l.apply(newStart("c", "first"))
	l.list("c", 30_000)
	l.apply(newControl("c", ChannelControl{Ends: 1, Suspended: true}), forget)
	require.True(t, l.machine.Remembers("c", 2), "it still lists a segment")
	l.wait(3_600_000)
	l.apply(forget)
	require.Empty(t, l.machine.channels)
	l.restart(t)

	l.apply(newControl("c", ChannelControl{Ends: 2}))
	require.Zero(t, l.apply(newStart("c", "second")).Results[0].Refusal)
	require.Empty(t, l.machine.channels["c"].usage.ByHour())
	l.wait(3_600_000)
	l.apply(forget)
	require.NotNil(t, l.machine.View("c"))
	require.False(t, l.machine.Remembers("c", 2))
}
