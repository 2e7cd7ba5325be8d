package pipeline

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/gateway/peers"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// delegatingChannels is a ledger whose channels all let gateways sign for them.
type delegatingChannels struct{ anyChannel }

func (l delegatingChannels) Sync(ctx context.Context, r *v1.SyncRequest) (*v1.SyncResponse, error) {
	changes, err := l.anyChannel.Sync(ctx, r)
	for _, channel := range changes.Channels {
		channel.Delegation = canon.Marshal(new(proof.Delegation))
	}
	return changes, err
}

// reportedGaps stands in for the playlist groups.
type reportedGaps struct {
	gapreports.Groups
	positions []proof.Position
}

func (g *reportedGaps) ReportGap(_ context.Context, h *proof.Header, _ *playlist.UploadPart, _ time.Time) error {
	g.positions = append(g.positions, h.Position)
	return nil
}

func TestARefusedEncodersOverduePositionsBecomeGaps(t *testing.T) {
	for _, refusal := range []error{ingest.ErrOverloaded, ingest.ErrNoFunds} {
		for protocol, want := range map[string][]proof.Position{ingest.ProtocolRTMP: {6}, ingest.ProtocolHTTP: nil} {
			synctest.Test(t, func(t *testing.T) {
				groups := new(reportedGaps)
				p := &Pipeline{Registry: registry.New(delegatingChannels{}, 16<<10), Peers: &peers.Watch{GapReports: gapreports.NewTable(groups)}}
				defer p.Registry.Want("news")()
				_, err := p.Registry.Sync(t.Context())
				require.NoError(t, err)
				p.reportRefused(t.Context(), &ingest.Segment{
					Header: proof.Header{Channel: "news", Broadcast: 1, Position: 8}, Stream: segment.New(2000, 0), Overdue: 7,
					Delegated: true, Pinned: true, Encoder: ingest.Request{Protocol: protocol},
				}, refusal)
				synctest.Wait()
				require.Equal(t, want, groups.positions, "%s: %v", protocol, refusal)
			})
		}
	}
}

func (*reportedGaps) Owe(string, time.Time) func() { return func() {} }
