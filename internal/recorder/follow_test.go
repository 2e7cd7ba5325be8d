package recorder_test

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/recorder"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// followFor runs a new recorder, with an empty folder for its store, against stand-ins for the nodes of its network file.
func followFor(t *testing.T, length time.Duration, nodes []string, call func(node string, r *v1.FollowRequest) (*v1.FollowResponse, error)) {
	store, err := recording.Open(t.TempDir(), recording.Credentials{})
	require.NoError(t, err)
	r, err := recorder.New(recorder.Parts{Identity: identity.Issue(proof.NewSigner(), proof.RoleRecorder, "only"), Store: store, Spool: t.TempDir()})
	require.NoError(t, err)
	follower := &recorder.Follower{
		Recorder: r, Store: &recorder.StoreClaim{Store: store, File: filepath.Join(t.TempDir(), "store.json")},
		Nodes: func() []string { return nodes }, Fed: func(*v1.Feed) {},
		Call: func(_ context.Context, node string, r *v1.FollowRequest) (*v1.FollowResponse, error) {
			return call(node, r)
		},
	}
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	require.NoError(t, follower.Run(ctx))
}

func TestARecorderCallsEachMemberThoughItsNetworkFileIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := []*v1.Member{{Name: "second", Address: "b"}, {Name: "third", Address: "c"}, {Name: "new", Address: "d"}}
		nameAt := map[string]string{"b": "second", "c": "third", "proxy-of-c": "third", "d": "new"}
		var mu sync.Mutex
		settled, called := time.Now().Add(3*time.Second), map[string]bool{}
		followFor(t, 10*time.Second, []string{"removed", "b", "proxy-of-c"}, func(node string, _ *v1.FollowRequest) (*v1.FollowResponse, error) {
			mu.Lock()
			defer mu.Unlock()
			if nameAt[node] == "" {
				return nil, errDown
			} else if time.Now().After(settled) {
				called[node] = true
			}
			return &v1.FollowResponse{Node: nameAt[node], Members: members}, nil
		})
		require.Equal(t, []string{"b", "d", "proxy-of-c"}, slices.Sorted(maps.Keys(called)))
	})
}
