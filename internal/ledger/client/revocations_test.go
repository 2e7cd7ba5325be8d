package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
)

func TestAListOfRevokedKeysIsNeverUsedPastItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := identity.Peer{Role: proof.RoleAdmin, Name: "stolen"}
		var revoked, down atomic.Bool
		r := Revocations{List: func(context.Context, *pb.ListRevokedRequest) (*pb.ListRevokedResponse, error) {
			reply := &pb.ListRevokedResponse{}
			if revoked.Load() {
				reply.Revoked = []*pb.Holder{{Role: "admin", Name: "stolen"}}
			}
			if time.Sleep(RevocationLease * 3 / 2); down.Load() {
				return nil, errors.New("no leader")
			}
			return reply, nil
		}}
		require.False(t, r.KnownRevoked(t.Context(), peer))
		revoked.Store(true)
		time.Sleep(RevocationLease)
		is, err := r.Revoked(t.Context(), peer)
		require.NoError(t, err)
		require.True(t, is, "the list that was on its way is too old")

		down.Store(true)
		_, err = r.Revoked(t.Context(), identity.Peer{Role: proof.RoleAdmin, Name: "other"})
		require.Error(t, err)
	})
}
