package playauth

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/registry"
)

func framePolicy(gate Gate, path string) string {
	w := httptest.NewRecorder()
	gate.LimitFraming(http.NotFoundHandler()).ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w.Header().Get("Content-Security-Policy")
}

func TestAGatewayThatCannotLearnAChannelsOriginsLetsNoSiteFrameIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(ledger)
		gate := l.gate(t)
		time.Sleep(time.Second)
		require.Empty(t, framePolicy(gate, "/embed/news"))
		require.Empty(t, framePolicy(gate, "/embed/made-up"))

		l.change(func() { l.cutOff = true })
		time.Sleep(registry.MaxAge)
		require.Empty(t, framePolicy(gate, "/embed/news"), "its playlist says that nothing has changed")
		l.restrict(func() { l.origins = "https://example.com" })
		require.Equal(t, "frame-ancestors 'self'", framePolicy(gate, "/embed/news"))
		require.Equal(t, "frame-ancestors 'self'", framePolicy(gate, "/watch/not-in-the-copy"))

		l.change(func() { l.cutOff = false })
		time.Sleep(time.Second)
		require.Equal(t, "frame-ancestors 'self' https://example.com", framePolicy(gate, "/embed/news"))
	})
}

func TestWitnessesDoNotVouchForACopyThatLacksNewOrigins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, others := new(ledger), new(ledger)
		gate, witness := l.gate(t), others.gate(t)
		time.Sleep(time.Second)
		l.restrict(func() { l.cutOff, l.origins = true, "https://example.com" })
		others.restrict(func() { others.origins = l.origins })
		time.Sleep(registry.MaxAge)
		l.testimony = witness.Registry.Testify(vitals.Question{})
		require.True(t, gate.AwaitWitnesses(t.Context()))
		_, err := gate.AllowedOrigins(t.Context(), "news")
		require.Equal(t, errBehind, err)
	})
}
