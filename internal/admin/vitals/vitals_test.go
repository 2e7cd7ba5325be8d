package vitals

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

func TestPercentilesAreOfAllSegmentsNotAMeanOfGateways(t *testing.T) {
	busy := Traffic{Seconds: 10, Listed: 1990, Waits: map[int]uint64{100: 0, 200: 1990, 1000: 0, 2000: 0}}
	slow := Traffic{Seconds: 5, Partial: 6, Gaps: 4, Waits: map[int]uint64{100: 0, 200: 0, 1000: 0, 2000: 10}}
	require.Equal(t, Figures{PerSecond: 201, Listed: 1990, Partial: 6, Gaps: 4, Wait: &Percentiles{150, 199, 1800}}, Combine(busy, slow))
	require.Equal(t, Figures{}, Combine(busy.Since(busy)))
}

func TestRecentTrafficIsTheLastMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := prometheus.NewRegistry()
		waits := promauto.With(registry).NewHistogram(prometheus.HistogramOpts{Name: "tombola_gateway_wait_seconds", Buckets: []float64{.5, 6}})
		meter := NewMeter(registry)
		go meter.Run(t.Context())
		waits.Observe(9)
		time.Sleep(52 * time.Second)
		require.Equal(t, 6001, Combine(meter.Read().Recent).Wait.P99)

		waits.Observe(.3)
		time.Sleep(20 * time.Second)
		report := meter.Read()
		require.Equal(t, Traffic{Seconds: 57, Waits: map[int]uint64{500: 1, 6000: 0, 6001: 0}}, report.Recent)
		require.Equal(t, map[int]uint64{500: 1, 6000: 0, 6001: 1}, report.Total.Waits)
	})
}

func TestOnlyAnAdminIsAnswered(t *testing.T) {
	root := proof.NewSigner()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	want := Report{Incarnation: root.Key(), Linked: []proof.Key{root.Key()}, Total: Traffic{Waits: map[int]uint64{50: 3}}}
	server := identity.Issue(root, proof.RoleGateway, "g").ServerTLS(root.Key())
	go transport.Serve(t.Context(), listener, server, Handler(func() Report { return want })) //nolint:errcheck // It ends with the test.
	ask := func(id *identity.Identity) (*Report, error) {
		client := NewClient(root.Key(), id)
		defer client.Close()
		return client.Ask(t.Context(), listener.Addr().String())
	}

	got, err := ask(identity.Issue(root, proof.RoleAdmin, "admin"))
	require.NoError(t, err)
	require.Equal(t, want, *got)
	for _, id := range []*identity.Identity{identity.New(), identity.Issue(root, proof.RoleReferee, "r")} {
		_, err = ask(id)
		require.ErrorContains(t, err, "403")
	}
	_, err = ask(identity.Issue(proof.NewSigner(), proof.RoleAdmin, "admin"))
	require.Error(t, err)
}
