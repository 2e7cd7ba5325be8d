package playlist

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestTheDiscontinuitySequenceOfAnOldNetworkStaysSmallEnoughForPlayers(t *testing.T) {
	const twoYearsMs = 2 * 365 * 24 * 3_600_000
	l := newLeader()
	l.apply(newStart("known", "first"))
	l.commit(&pb.Batch{Restored: &pb.Restored{Epoch: twoYearsMs}})
	for _, channel := range []string{"known", "new"} {
		l.apply(newStart(channel, "second"))
		require.EqualValues(t, twoYearsMs/playview.LeapPositionMs, l.machine.View(channel).First)
		require.Less(t, l.machine.View(channel).Discontinuities, uint64(3_000_000), channel)
	}
}

// A recorder would take them for the new ledger's, and the whole leap for lost segments.
func TestNoEntryOfTheBackupIsFedAfterALeap(t *testing.T) {
	l := newLeader()
	l.machine.TrimForgotten(func(string) time.Duration { return time.Hour })
	l.play(t, strings.Fields("start first"))
	l.play(t, strings.Fields("list 1 0 a"))
	l.commit(&pb.Batch{Restored: &pb.Restored{Epoch: 1_000_000}})
	fed, err := playview.DecodeChange(l.machine.Feed("c", 0).Change)
	require.NoError(t, err)
	require.Empty(t, fed.Added)
}
