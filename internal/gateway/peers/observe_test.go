package peers

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/proof"
)

// A listingLedger knows only these gateways.
type listingLedger struct{ gateways []*v1.Gateway }

func (l listingLedger) Sync(context.Context, *v1.SyncRequest) (*v1.SyncResponse, error) {
	return &v1.SyncResponse{Version: 1, Gateways: l.gateways, Disputes: new(v1.DisputeNews)}, nil
}

// observeForAMinute returns the snapshots, for two playlist groups, of a gateway that gets the same answer in every round. It has no link to the listed gateways.
func observeForAMinute(t *testing.T, own, answer *vitals.Readiness, listed ...*v1.Gateway) []health.Snapshot {
	network := proof.NewSigner()
	id := identity.Issue(network, proof.RoleGateway, "self")
	var now time.Duration
	o := &observer{refusing: map[string]bool{}, Watch: New(Config{
		Identity: id, Awake: func() time.Duration { return now }, Registry: registry.New(listingLedger{gateways: listed}, 1<<20),
		Playlists: playlink.NewClient(&identity.Network{Key: network.Key(), PlaylistGroups: 2}, id),
		Store:     segmentstore.New(segmentstore.Config{Self: "self", Identity: id, Network: network.Key()}),
	})}
	_, err := o.Registry.Sync(t.Context())
	require.NoError(t, err)
	for ; now < time.Minute; now += askEvery {
		o.observe(own, o.others(), []reply{{Readiness: answer}})
	}
	return *o.snapshots.Load()
}

func readiness(groups ...bool) *vitals.Readiness {
	return &vitals.Readiness{Money: true, Groups: groups, Copy: true, Workers: true, Headroom: 1}
}

func TestSendersAreBlamedOnlyWhileEveryPresentGatewayIsWell(t *testing.T) {
	blames := func(answer *vitals.Readiness, listed ...*v1.Gateway) bool {
		return observeForAMinute(t, readiness(true, true), answer, listed...)[0].Decide(health.BlameSender).Verdict == health.Go
	}
	well := readiness(true, true)
	require.True(t, blames(well))
	require.True(t, blames(well, &v1.Gateway{Name: "gone long since", Absent: true}))
	require.False(t, blames(well, &v1.Gateway{Name: "silent"}))
	require.False(t, blames(nil))
	require.False(t, blames(readiness(true, false)))
}

func TestAGatewayThatIsCutFromOneGroupKeepsTheOthersSenders(t *testing.T) {
	snapshots := observeForAMinute(t, readiness(true, false), readiness(true, true))
	require.Equal(t, health.Go, snapshots[0].Decide(health.Admit).Verdict)
	require.Equal(t, health.Refuse, snapshots[1].Decide(health.Admit).Verdict)
}
