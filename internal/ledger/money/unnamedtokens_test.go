package money

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestRevokingAnAdminAgainAfterTheUpgradeEndsUnnamedTokens(t *testing.T) {
	s := newState()
	for _, s.version = range []uint32{version6, version6, version7, version7} {
		_, err := s.membership.revoke(&pb.Holder{Role: "admin", Name: "eve"})
		require.NoError(t, err)
		var fed []bool
		for change := range s.feed.since(0) {
			fed = append(fed, change.record.(*pb.Holder).EndsUnnamedTokens)
		}
		require.Equal(t, []bool{s.version == version7}, fed)
	}
}
