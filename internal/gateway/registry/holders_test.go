package registry_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
)

type nextNews struct {
	registry.Ledger
	news *v1.SyncResponse
}

func (l *nextNews) Sync(context.Context, *v1.SyncRequest) (*v1.SyncResponse, error) {
	return l.news, nil
}

func TestAGatewayIsAloneOnlyOnceAllOthersAreRevoked(t *testing.T) {
	ledger := &nextNews{}
	d := registry.New(ledger, 1<<20)
	after := func(news *v1.SyncResponse) (holders []string) {
		ledger.news = news
		_, err := d.Sync(t.Context())
		require.NoError(t, err)
		for _, g := range d.Holders("a") {
			holders = append(holders, g.Name)
		}
		return holders
	}
	require.Equal(t, []string{"a", "b"}, after(&v1.SyncResponse{Gateways: []*v1.Gateway{{Name: "a"}, {Name: "b"}, {Name: "c", Absent: true}}}))
	require.Equal(t, []string{"a", "b", "c"}, after(&v1.SyncResponse{Gateways: []*v1.Gateway{{Name: "b", Absent: true}}}))
	require.Equal(t, []string{"a", "c"}, after(&v1.SyncResponse{Revoked: []*v1.Holder{{Role: "gateway", Name: "b"}}}))
	require.Equal(t, []string{"a"}, after(&v1.SyncResponse{Revoked: []*v1.Holder{{Role: "gateway", Name: "c"}}}))
}
