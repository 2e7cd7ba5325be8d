package gatelink

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

func TestAGatewayPassesARequestToTheProcessThatHasTheSession(t *testing.T) {
	t.Parallel()
	network := proof.NewSigner()
	listener, err := transport.Listen("127.0.0.1:0")
	require.NoError(t, err)
	link := Server{Gateway: passphrases{}, OnCheckIn: func(string, CheckIn) {}, Health: func() error { return nil }}
	secure := identity.Issue(network, proof.RoleGateway, "gateway").ServerTLS(network.Key())
	go transport.Serve(t.Context(), listener, secure, link.Handler(http.NotFoundHandler())) //nolint:errcheck // The calls would fail.
	process := func(run string) *Client {
		c := NewClient(network.Key(), identity.Issue(network, proof.RoleIngest, "ingest"))
		c.SetGateways([]Target{{Name: "gateway", Address: listener.Addr().String()}})
		c.OnSessionRequest = func(r ingest.SessionRequest) ingest.SessionAnswer {
			return ingest.SessionAnswer{Status: http.StatusGone, Cause: run + " has " + r.Secret}
		}
		go pace.Repeat(t.Context(), 10*time.Millisecond, func() { c.Announce(t.Context(), CheckIn{Run: run}) })
		return c
	}
	process("old")
	asker := process("new")
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		answer, err := asker.PassOn(t.Context(), ingest.SessionRequest{Run: "old", Secret: "it"})
		require.NoError(c, err)
		require.Equal(c, ingest.SessionAnswer{Status: http.StatusGone, Cause: "old has it"}, answer)
	}, time.Minute, 10*time.Millisecond)
	_, err = asker.PassOn(t.Context(), ingest.SessionRequest{Run: "unknown"})
	require.ErrorIs(t, err, ingest.ErrUnavailable)
}

func TestRequestsForAProcessThatHasGoneAreBoundedAndForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r relay
		var asking sync.WaitGroup
		r.checkIn(CheckIn{Run: "gone"})
		for range 2 * maxRelayed {
			asking.Go(func() {
				_, err := r.pass(t.Context(), ingest.SessionRequest{Run: "gone"})
				assert.ErrorIs(t, err, ingest.ErrUnavailable)
			})
		}
		synctest.Wait()
		require.Len(t, r.checkIn(CheckIn{Run: "gone"}), maxRelayed)
		asking.Wait()
		require.Empty(t, r.checkIn(CheckIn{Run: "gone"}))
		time.Sleep(2 * time.Minute)
		r.checkIn(CheckIn{Run: "another"})
		require.Len(t, r.processes, 1)
	})
}
