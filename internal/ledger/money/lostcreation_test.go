package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

func TestAChannelWhoseCreationIsLostHasItsRecordingsOnceItIsEnteredAgain(t *testing.T) {
	if knownbug.Fails(t, "they are filed under another id") {
		return
	}
	inSaga(t, func(s *saga) {
		before := s.hole(func() { s.createChannel("news", "first") })
		lost := s.channel("news")
		s.advance(1)
		s.restore(before)
		s.release()
		s.createChannel("news", "entered again")
		require.Equal(t, lost.CreationId, s.channel("news").CreationId, "they are filed under another id, so nobody can play them")
	})
}
