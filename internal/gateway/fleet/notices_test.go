package fleet

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// carrier returns a worker's link to a gateway that reads the court.
func (c *court) carrier(t *testing.T, network proof.Key) *link {
	f := New(Config{Network: network, Incarnation: identity.New(), Registry: registry.New(c, 1<<20), Ledger: ledgerOf(c)})
	go f.takeTurns(t.Context())
	t.Cleanup(func() { <-f.stopped })
	go func() { _ = f.config.Registry.Follow(t.Context(), func(registry.Update) {}) }()
	f.config.Registry.AwaitRead(t.Context())
	return &link{fleet: f}
}

func (c *court) notice(network proof.Key, signer *identity.Identity) *work.BanNotice {
	notice := &work.BanNotice{Verdict: work.Verdict{Claim: proof.Receipt{Worker: c.cheat}}, Gateway: *signer.Certificate}
	signer.Sign(network, notice)
	return notice
}

func (l *link) carry(t *testing.T, notice *work.BanNotice) error {
	return l.receiveNotice(t.Context(), transport.Frame{Kind: work.KindBanNotice, Head: canon.Marshal(notice)})
}

func TestANoticeThatNoGatewayInGoodStandingSignedBansNobody(t *testing.T) {
	simulate(t, func(t *testing.T) {
		network, c := proof.NewSigner(), &court{revoked: "stolen"}
		l := c.carrier(t, network.Key())
		changed := c.notice(network.Key(), identity.Issue(network, proof.RoleRun, "gateway-1"))
		changed.Verdict.Claim.Worker[0]++
		require.Error(t, l.carry(t, changed))
		require.Error(t, l.carry(t, c.notice(network.Key(), identity.Issue(network, proof.RoleRecorder, "gateway-1"))))
		require.Error(t, l.carry(t, c.notice(network.Key(), identity.Issue(proof.NewSigner(), proof.RoleRun, "gateway-1"))))
		require.NoError(t, l.carry(t, c.notice(network.Key(), identity.Issue(network, proof.RoleRun, "stolen"))), "its carrier may be honest")
		l.fleet.TakeVerdict(t.Context(), &work.Verdict{Claim: proof.Receipt{Worker: c.cheat}, Referee: proof.Certificate{Name: "stolen referee"}})
		require.Empty(t, l.fleet.UnfiledVerdicts(1))
	})
}

func TestANoticeIsFiledOnceHoweverOftenItIsRepeated(t *testing.T) {
	overturned := connect.NewError(connect.CodeFailedPrecondition, errors.New("it was overturned"))
	for _, refusal := range []error{nil, overturned} {
		simulate(t, func(t *testing.T) {
			network, c := proof.NewSigner(), &court{refusal: refusal}
			l := c.carrier(t, network.Key())
			notice := c.notice(network.Key(), identity.Issue(network, proof.RoleRun, "gateway-1"))
			for range 6000 {
				require.NoError(t, l.carry(t, notice))
				time.Sleep(10 * time.Millisecond)
			}
			require.EqualValues(t, 1, c.calls.Load())
			require.Empty(t, l.fleet.UnfiledVerdicts(1), "the gateway keeps no ban of its own")
		})
	}
}

// ledgerOf returns a client of a money group, whose one cell takes no verdict.
func ledgerOf(money tombolav1connect.LedgerServiceClient) *client.Client {
	c := client.New(new(identity.Network), identity.New())
	c.LedgerServiceClient, c.Cell = money, tombolav1connect.UnimplementedCellServiceHandler{}
	return c
}
