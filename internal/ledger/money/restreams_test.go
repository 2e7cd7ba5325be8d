package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestARestreamThatWasRemovedStaysSoPastAHole(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		for _, id := range []string{"removed", "kept"} {
			s.change(as("acme"), &pb.UpdateChannelRequest{Name: "news", AddRestream: &pb.Restream{Id: id, SealedUrl: key(id)}})
		}
		before := s.lose()
		s.change(as("acme"), &pb.UpdateChannelRequest{Name: "news", RemoveRestream: "removed"})
		s.restore(before)
		require.Len(t, s.channel("news").Restreams, 1)
		require.Equal(t, "kept", s.channel("news").Restreams[0].Id)
	})
}
