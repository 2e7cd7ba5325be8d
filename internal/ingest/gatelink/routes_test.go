package gatelink

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

var errDead, errFrozen = errors.New("dial 10.0.0.1:7200: connection refused"), errors.New("frozen")

// A fleet stands in for gateways, of which "near" is on the client's machine.
type fleet struct {
	*Client
	// troubles has each gateway's refusal, errDead or errFrozen.
	troubles sync.Map

	mu sync.Mutex
	// asked has the gateways that were asked to admit an encoder, in order.
	asked []string
}

func newFleet(names ...string) *fleet {
	f := &fleet{}
	f.Client = &Client{http: &http.Client{Transport: f}, routes: map[string]*route{}}
	f.list(names...)
	return f
}

func (f *fleet) list(names ...string) {
	var targets []Target
	for _, name := range names {
		targets = append(targets, Target{Name: name, Address: name, URL: "https://public-" + name, Near: name == "near"})
	}
	f.SetGateways(targets)
}

func (f *fleet) RoundTrip(r *http.Request) (*http.Response, error) {
	w, answer := httptest.NewRecorder(), "{}"
	if path.Base(r.URL.Path) == "admit" {
		f.mu.Lock()
		f.asked, answer = append(f.asked, r.Host), "0"
		f.mu.Unlock()
	}
	stored, _ := f.troubles.Load(r.Host)
	switch trouble, _ := stored.(error); {
	case errors.Is(trouble, errDead):
		return nil, trouble
	case errors.Is(trouble, errFrozen):
		<-r.Context().Done()
		return nil, r.Context().Err()
	case trouble != nil:
		ingest.WriteRefusal(w, trouble, "")
	default:
		fmt.Fprint(w, answer)
	}
	return w.Result(), nil
}

// admit returns the gateways that it asked.
func (f *fleet) admit(channel string) ([]string, error) {
	_, err := f.Admit(context.Background(), ingest.Start{Channel: channel})
	f.mu.Lock()
	defer f.mu.Unlock()
	asked := f.asked
	f.asked = nil
	return asked, err
}

func (f *fleet) admitter(t *testing.T, channel string) string {
	asked, err := f.admit(channel)
	require.NoError(t, err)
	return asked[len(asked)-1]
}

func TestAnEncoderIsAdmittedIfAnyGatewayHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet("dead", "frozen", "full", "idle", "near", "roomy", "stopping")
		for name, trouble := range map[string]error{
			"dead": errDead, "frozen": errFrozen, "idle": ingest.ErrNoWorkers, "stopping": ingest.ErrStopping,
			"full": ingest.ErrOverloaded, "near": &ingest.Referral{Err: ingest.ErrOverloaded},
		} {
			f.troubles.Store(name, trouble)
		}
		for i := range 50 {
			began := time.Now()
			require.Equal(t, "roomy", f.admitter(t, fmt.Sprint("channel-", i)))
			require.LessOrEqual(t, time.Since(began), push.Quiet)
		}
		f.troubles.Store("near", &ingest.Referral{Err: ingest.ErrOverloaded, URL: "https://public-roomy"})
		asked, _ := f.admit("referred")
		require.Equal(t, []string{"near", "roomy"}, asked)
	})
}

func TestAnEncoderIsToldTheRefusalThatSaysMost(t *testing.T) {
	f := newFleet("far", "near", "third")
	f.troubles.Store("near", errDead)
	f.troubles.Store("far", ingest.ErrOverloaded)
	f.troubles.Store("third", ingest.ErrStopping)
	asked, err := f.admit("news")
	require.ErrorIs(t, err, ingest.ErrOverloaded)
	require.Len(t, asked, 3)

	f.troubles.Store("far", errDead)
	f.troubles.Store("third", errDead)
	_, err = f.admit("news")
	require.ErrorIs(t, err, ingest.ErrUnavailable)
	require.NotContains(t, err.Error(), "10.0.0.1")

	f.troubles.Store("near", ingest.ErrUnauthorized)
	asked, err = f.admit("news")
	require.ErrorIs(t, err, ingest.ErrUnauthorized)
	require.Len(t, asked, 1)
	require.Empty(t, f.routes, "a stranger's made-up name takes memory")
}

func TestAFailedGatewaysChannelsScatterAndThenComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet("a", "b", "c", "near")
		go f.Run(t.Context())
		where := func() map[string]int {
			counts := map[string]int{}
			for i := range 60 {
				counts[f.admitter(t, fmt.Sprint("channel-", i))]++
			}
			return counts
		}
		require.Equal(t, map[string]int{"near": 60}, where())

		f.troubles.Store("near", errDead)
		scattered := where()
		require.Greater(t, min(scattered["a"], scattered["b"], scattered["c"]), 10)
		f.list("a", "b", "c", "new", "near")
		time.Sleep(3 * time.Second)
		require.Equal(t, scattered, where(), "a change of the gateways moved channels")

		f.troubles.Delete("near")
		time.Sleep(2 * time.Second)
		require.Equal(t, map[string]int{"near": 60}, where())
		time.Sleep(2 * routeLife)
		require.Empty(t, f.displaced())
		require.Empty(t, f.routes)
	})
}
