package vitals

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

func TestASlowGatewayCostsNoHandshakesButASilentOneIsDialledAgain(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		root, listener := proof.NewSigner(), simnet.Listen(t)
		var delay, connections atomic.Int64
		var seen sync.Map
		go transport.Serve(t.Context(), listener, identity.Issue(root, proof.RoleGateway, "g").ServerTLS(root.Key()), //nolint:errcheck // It ends with the test.
			http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if _, known := seen.LoadOrStore(r.RemoteAddr, true); !known {
					connections.Add(1)
				}
				pace.Sleep(r.Context(), time.Duration(delay.Load()))
				_, _ = w.Write([]byte("{}"))
			}))
		client := NewClient(root.Key(), identity.Issue(root, proof.RoleGateway, "asker"))
		defer client.Close()
		ask := func(answerIn time.Duration) error {
			delay.Store(int64(answerIn))
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			_, err := client.AskReadiness(ctx, listener.Addr().String())
			return err
		}
		for range 10 {
			began := time.Now()
			require.ErrorIs(t, ask(time.Second), context.DeadlineExceeded)
			require.Equal(t, 500*time.Millisecond, time.Since(began))
		}
		time.Sleep(40 * time.Second)
		require.NoError(t, ask(0))
		require.EqualValues(t, 1, connections.Load())

		require.Error(t, ask(time.Hour))
		time.Sleep(lingerFor)
		require.NoError(t, ask(0))
		require.EqualValues(t, 2, connections.Load())
	})
}
