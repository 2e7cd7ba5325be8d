package transport_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A counts is a message of which each version has one more field.
type counts []uint32

func (m counts) Fields(c *canon.Codec) {
	for i := 0; i < len(m) && (i == 0 || c.More()); i++ {
		canon.U32(c, &m[i])
	}
}

func TestLinksAgreeAVersionAndSkipWhatTheyDoNotKnow(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		const family transport.Family = "test"
		network, listener := proof.NewSigner(), simnet.Listen(t)
		port := transport.NewServer(func(identity.Peer) transport.Trust { return transport.Trusted })
		repeat := func(_ context.Context, conn *transport.Conn) error {
			for {
				known := make(counts, 1)
				frame, err := conn.Next()
				if err == nil {
					err = frame.Decode(known)
				}
				if err != nil {
					return err
				}
				_ = conn.Send(frame.Kind, known)
			}
		}
		go func() {
			_ = port.Serve(t.Context(), listener, identity.Issue(network, proof.RoleLedger, "ledger").ServerTLS(network.Key()), nil,
				transport.Protocol{Family: family, Limits: limits, Serve: repeat}, transport.Protocol{Name: "fixed/1", Limits: limits, Serve: repeat})
		}()
		dial := func(name string, protocols ...string) (*transport.Conn, error) {
			config := identity.Issue(network, proof.RoleGateway, name).ClientTLS(network.Key(), proof.RoleLedger, protocols...)
			conn, err := transport.Dial(t.Context(), listener.Addr().String(), config, limits)
			if err == nil {
				t.Cleanup(conn.Close)
				require.NoError(t, conn.Send(1, counts{7, 8}))
			}
			return conn, err
		}
		next := version.Name(string(family), version.Newest+1)

		conn, err := dial("newer", append([]string{next}, family.Names()...)...)
		require.NoError(t, err)
		require.EqualValues(t, version.Newest, conn.Version())
		frame, err := conn.Next()
		require.NoError(t, err)
		got := make(counts, 2)
		require.NoError(t, frame.Decode(got))
		require.Equal(t, counts{7, 0}, got)
		builds := func() map[string]transport.Build {
			synctest.Wait()
			byName := map[string]transport.Build{}
			for peer, build := range port.Builds() {
				byName[peer.Name] = build
			}
			return byName
		}
		require.NotEmpty(t, version.Release())
		require.Equal(t, map[string]transport.Build{"newer": {Release: version.Release(), Knows: version.Newest + 1, Connected: true}}, builds())

		conn, err = dial("strict", "fixed/1")
		require.NoError(t, err)
		_, err = conn.Next()
		require.Error(t, err, "a protocol of no family takes no further field")

		_, err = dial("too-new", next)
		require.ErrorContains(t, err, "runs "+version.Release()+", which does not speak the "+next)
		require.ErrorContains(t, version.Mismatch(), "upgrade the older of the two")
		time.Sleep(time.Second)
		require.Equal(t, transport.Build{Release: version.Release(), Knows: version.Newest + 1, Mismatched: true}, builds()["too-new"])

		time.Sleep(time.Minute)
		require.NoError(t, version.Mismatch())
		require.NotContains(t, builds(), "too-new")
	})
}
