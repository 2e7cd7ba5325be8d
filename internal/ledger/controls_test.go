package ledger_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

// The gateway here never reads the money group, like one that was paused.
func TestNothingIsListedOnceASuspensionIsAnswered(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	gateway := playlink.NewClient(n.public, n.gateway.Identity)
	go func() { _ = gateway.Run(n.ctx) }()
	n.until(gateway.Ready)
	var nonce [16]byte
	// A busy machine causes elections, and a call that meets one has no answer.
	answered := func(call func() error) { n.until(func() bool { return !errors.Is(call(), playlink.ErrUnavailable) }) }
	start := func() (b playview.Broadcast, err error) {
		nonce[0]++
		answered(func() error {
			b, err = gateway.Start(n.ctx, "news", playlink.Start{Nonce: nonce, Ladder: proof.DefaultLadder()})
			return err
		})
		return b, err
	}
	lists := func(b playview.Broadcast, position proof.Position) bool {
		source := &proof.Source{Channel: "news", Broadcast: b.Number, Position: position, DurationMs: 2000}
		listing := playview.Listing{Holders: [2]string{"a", "b"}, Renditions: []playview.Rendition{{Name: "240p", Bytes: 188}}}
		claim := gateway.Claim(n.ctx, new(source.Header()), time.Now(), nil)
		defer claim.Close()
		claim.End(&segment.Trailer{Source: *source, Ingested: time.Now()}, true)
		var entry playview.Entry
		var err error
		answered(func() error {
			entry, err = claim.Decide(n.ctx, playlink.Offer{Listing: listing, Until: gateway.Clock("news").Add(time.Minute), Checked: true})
			return err
		})
		return err == nil && !entry.Gap()
	}
	for _, suspend := range []func(bool){
		func(on bool) {
			must(n.admin.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "news", Suspended: &on}))
		},
		func(on bool) {
			must(n.admin.UpdateAccount(n.ctx, &pb.UpdateAccountRequest{Account: "acme", Suspended: &on}))
		},
	} {
		b := must(start())
		require.True(t, lists(b, b.Next))
		suspend(true)
		require.False(t, lists(b, b.Next+1))
		answered(func() error {
			view, err := gateway.Read(n.ctx, "news", nil)
			require.True(t, errors.Is(err, playlink.ErrUnavailable) || err == nil && view.Ended, err)
			return err
		})
		require.Error(t, second(start()))
		suspend(false)
	}
	must(start())
}

func TestAnEndReachesABroadcastThatBeganBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	n := released(t, "586289e")
	n.start(n.members...)
	gateway := playlink.NewClient(n.public, n.gateway.Identity)
	go func() { _ = gateway.Run(n.ctx) }()
	n.until(gateway.Ready)
	require.False(t, must(gateway.Read(n.ctx, "log-news", nil)).Ended)
	must(n.admin.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "log-news", End: true}))
	require.True(t, must(gateway.Read(n.ctx, "log-news", nil)).Ended)
}
