package playlist

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

func (l *leader) keepFor(age time.Duration) {
	l.machine.TrimForgotten(func(string) time.Duration { return age })
}

// fedVideo returns the positions of a feed that are not gaps.
func (l *leader) fedVideo(t *testing.T, next proof.Position) (positions []uint64) {
	var change pb.Change
	require.NoError(t, proto.Unmarshal(l.machine.Feed("news", next).Change, &change))
	for _, e := range change.Entries {
		if len(e.Listing.GetRenditions()) > 0 {
			positions = append(positions, e.Position)
		}
	}
	return positions
}

func TestAFeedHasWhatALeapForgot(t *testing.T) {
	l := onAirWithNotices(t)
	l.keepFor(time.Minute)
	l.listAt(t, 1)
	l.apply(leapTo(1000))
	l.listAt(t, 1000)
	require.Equal(t, []uint64{0, 1, 1000}, l.fedVideo(t, 0))
	require.Equal(t, []uint64{1, 1000}, l.fedVideo(t, 1))
}

func TestAFeedHasForgottenEntriesForAsLongAsRecordersNeedThem(t *testing.T) {
	l := onAirWithNotices(t)
	l.keepFor(5 * time.Minute)
	l.machine.Apply(&pb.Batch{Epoch: l.machine.epoch, Elapsed: uint64(4 * time.Minute.Milliseconds())})
	l.keepFor(5 * time.Minute)
	require.Empty(t, l.machine.View("news").Removed)
	require.Equal(t, []uint64{0}, l.fedVideo(t, 0))
	require.Equal(t, []string{"news"}, l.machine.AppendActive(nil))
	l.keepFor(time.Minute)
	require.Empty(t, l.fedVideo(t, 0))
	require.Empty(t, l.machine.AppendActive(nil))
}

func TestAFeedHasNothingFromBeforeARestore(t *testing.T) {
	l := onAirWithNotices(t)
	l.keepFor(time.Minute)
	l.machine.takeUp(Restored{Epoch: 2e12, Founded: 1e12})
	require.Empty(t, l.fedVideo(t, 0))
}
