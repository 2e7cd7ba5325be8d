package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestEachReconnectionIsOnAirFromItsOwnStart(t *testing.T) {
	s, end := newStore(t), ended(2, 5, "lost")
	end.State.HeardUnixMs = 2500
	s.Merge([]*pb.BroadcastRecord{
		started(1, &pb.BroadcastRecord_Start{}), started(2, &pb.BroadcastRecord_Start{}), end,
		started(3, &pb.BroadcastRecord_Start{CreationId: news.CreationId + 1}), started(4, &pb.BroadcastRecord_Start{Continues: 2}),
	}, time.Now())
	broadcasts, stopped, err := s.OnAir(news, 2, 9000)
	require.NoError(t, err)
	require.Zero(t, stopped)
	var got []string
	for _, b := range broadcasts {
		got = append(got, fmt.Sprint(b.Number, b.OnAir.FromUnixMs, b.OnAir.UntilUnixMs))
	}
	require.Equal(t, []string{"2 2000 2500", "4 4000 0"}, got)

	end = ended(4, 6, "stopped")
	end.State.HeardUnixMs = 4500
	s.Merge([]*pb.BroadcastRecord{end}, time.Now())
	_, stopped, _ = s.OnAir(news, 0, 9000)
	require.EqualValues(t, 4500, stopped)
	_, stopped, _ = s.OnAir(news, 0, 4000)
	require.Zero(t, stopped)

	s.setWhole(false)
	_, _, err = s.OnAir(news, 2, 9000)
	require.ErrorIs(t, err, ErrCopying)
}
