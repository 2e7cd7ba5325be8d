package playlist

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestAPublicChannelsNamesakeHasNoneOfItsVideoAndAllOfItsOwn(t *testing.T) {
	deletion := ChannelControl{Ends: 1, Access: playview.Access{Version: 5, CreationID: 1, Deleted: true}}
	creation := ChannelControl{Ends: 1, Access: playview.Access{Version: 6, CreationID: 2, Recreated: true}}
	for name, controls := range map[string][]ChannelControl{"in turn": {deletion, creation}, "as one channel control": {creation}} {
		t.Run(name, func(t *testing.T) {
			l := newLeader()
			for _, step := range []string{"start a", "list 1 0 a", "list 1 1 b", "lease 1 2 c"} {
				l.play(t, strings.Fields(step))
			}
			require.True(t, l.machine.Feed("c", 0).Access.IsOfNamesake(2, true), "recorders wait until the group is told")
			for _, control := range controls {
				l.apply(newControl("c", control))
				l.restart(t)
				require.True(t, l.machine.View("c").IsInherited())
				require.Empty(t, l.machine.View("c").Own().Entries)
			}

			start := newStart("c", "b")
			start.GetStart().Sender = Sender{Ends: 1}.Proto()
			require.EqualValues(t, 2, l.apply(start).Results[0].Broadcast.Next)
			l.play(t, strings.Fields("list 2 2 d"))
			own := l.machine.View("c").Own()
			require.False(t, own.IsInherited())
			require.Equal(t, "first=2 breaks=0 /2", describe(own))
			fed, err := playview.DecodeChange(l.machine.Feed("c", 0).Change)
			require.NoError(t, err)
			require.Equal(t, own.Entries, fed.Added)
		})
	}
}
