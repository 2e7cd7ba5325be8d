package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

func TestANodeThatOnlyAppliesOrReplaysAGapKnowsItsAge(t *testing.T) {
	follower := newHosted(&Server{calendar: newCalendar(true), Started: func(string) {}, Adopted: func(playlist.Adoption) {}}, 0)
	shown := uint64(time.Now().Add(-time.Minute).UnixMilli())
	start := &pb.Start{Nonce: make([]byte, 16), Ladder: playview.LadderProto(proof.DefaultLadder())}
	lastGap.Store(0)
	for _, batch := range []*pb.Batch{
		{Begins: true},
		{Commands: []*pb.Command{{Channel: "news", Op: &pb.Command_Start{Start: start}}}},
		{Commands: []*pb.Command{{Channel: "news", Op: &pb.Command_End{End: &pb.End{Broadcast: 1, Next: 1}}}}},
		{Elapsed: 7000},
	} {
		batch.Version, batch.Epoch, batch.UnixMs = version.Newest, 1, shown
		follower.Apply(playlist.Encode(batch))
	}
	require.InDelta(t, 60, gapAge(), 20)
}
