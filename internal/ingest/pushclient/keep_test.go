package pushclient_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/proof"
)

type keeper struct {
	mu    sync.Mutex
	terms string
	kept  []ingest.KeptSource
	// Until back, it counts each source and refuses it.
	back time.Time
}

func (k *keeper) KeepTerms(string) string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.terms
}

func (k *keeper) setTerms(terms string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.terms = terms
}

func (k *keeper) KeepSource(_ context.Context, s ingest.KeptSource) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.kept = append(k.kept, s); time.Now().Before(k.back) {
		return ingest.ErrUnavailable
	}
	return nil
}

// keepSources gives all gateways one keeper.
func (f *fleet) keepSources() *keeper {
	k := &keeper{terms: "first"}
	for _, g := range f.gateways {
		intake := ingest.NewServer(g)
		intake.Keeper = k
		g.handler.Store(httppush.New(intake, g))
	}
	return k
}

func TestASenderLearnsFromRefusalsTooWhetherItsChannelIsRecorded(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		k, s := f.keepSources(), f.sender("show.secret")
		require.Equal(t, ingest.UnknownTerms, s.KeepTerms())
		_, err := s.Start(f.t.Context())
		require.NoError(t, err)
		require.Equal(t, "first", s.KeepTerms())

		f.gateways[0].set(behaviour{refusal: ingest.ErrNoFunds})
		for _, terms := range []string{"", "second"} {
			k.setTerms(terms)
			_, _, err = f.send(s, 1000)
			require.Error(t, err)
			require.Equal(t, terms, s.KeepTerms())
		}

		k.setTerms("")
		f.gateways[0].set(behaviour{})
		f.listed(s, 1000)
		require.Empty(t, s.KeepTerms(), "recording was turned off")
	})
}

func TestASourceKeepsItsAgesHoweverLongItWaits(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		k, s, came := f.keepSources(), f.sender("show.secret"), time.Now()
		time.Sleep(3 * time.Minute)
		require.NoError(t, s.Keep(f.t.Context(), ingest.KeptSource{Data: []byte("video"), Terms: "first", Came: came, Allowed: came.Add(-time.Hour), Upload: 7}))
		require.WithinDuration(t, came, k.kept[0].Came, 50*time.Millisecond)
		require.WithinDuration(t, came.Add(-time.Hour), k.kept[0].Allowed, 50*time.Millisecond)
		require.EqualValues(t, 7, k.kept[0].Upload)
	})
}

func TestASourceKeepsItsAgesThoughItsRequestLiesUnread(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		k, s, came := f.keepSources(), f.sender("show.secret"), time.Now()
		source := ingest.KeptSource{Data: []byte("video"), Terms: "first", Came: came, Allowed: came.Add(-time.Minute)}
		require.NoError(t, s.Keep(f.t.Context(), source))
		f.gateways[0].set(behaviour{pausedUntil: time.Now().Add(9 * time.Second)})
		require.NoError(t, s.Keep(f.t.Context(), source))
		require.WithinDuration(t, came, k.kept[1].Came, 50*time.Millisecond)
		require.WithinDuration(t, source.Allowed, k.kept[1].Allowed, 50*time.Millisecond)

		k = f.keepSources() // The gateway has a new clock.
		require.NoError(t, s.Keep(f.t.Context(), source))
		require.WithinDuration(t, came, k.kept[0].Came, 50*time.Millisecond)
	})
}

func TestAKeptSourceGoesPastADeadGatewayAndABacklogIsPaced(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		k, s := f.keepSources(), f.sender("show.secret")
		f.gateways[0].set(behaviour{dead: true})
		source := ingest.KeptSource{Source: proof.Source{Position: 7, DurationMs: 2000, Time: 1}, Data: []byte("video"), Terms: "first"}
		require.ErrorIs(t, s.Keep(f.t.Context(), source), ingest.ErrUnavailable)
		began := time.Now()
		for range 10 {
			require.NoError(t, s.Keep(f.t.Context(), source))
		}
		require.InDelta(t, 10, time.Since(began).Seconds(), 0.5)
		require.Equal(t, f.urls[0], s.Current(), "live segments choose their gateway by themselves")

		got := k.kept[0]
		require.True(t, f.signer.Key().Signs(proof.Key{}, &got.Source))
		require.Equal(t, []any{source.Data, "first", false, proof.Sum(source.Data)}, []any{got.Data, got.Terms, got.Delegated, got.Source.Hash})
	})
}

func TestSourcesThatNoRecorderTakesAreSeldomSentAgain(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		k, s, began := f.keepSources(), f.sender("show.secret"), time.Now()
		k.back = began.Add(2 * time.Minute)
		const sources = 30
		var all sync.WaitGroup
		for range sources {
			all.Go(func() {
				for s.Keep(f.t.Context(), ingest.KeptSource{Data: []byte("video"), Terms: "first"}) != nil {
					continue
				}
			})
		}
		all.Wait()
		require.LessOrEqual(t, len(k.kept)-sources, 12, "tries in two minutes")
		require.Less(t, time.Since(k.back), time.Minute)
	})
}

func TestAnUrgentSourceGoesAheadOfItsTurnButNotOfARest(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		k, s := f.keepSources(), f.sender("show.secret")
		source := ingest.KeptSource{Data: []byte("video"), Terms: "first"}
		var queue sync.WaitGroup
		for range 10 {
			queue.Go(func() { assert.NoError(t, s.Keep(f.t.Context(), source)) })
		}
		time.Sleep(time.Second / 2)
		urgent, began := make(chan struct{}), time.Now()
		ctx := ingest.WithUrgency(f.t.Context(), urgent)
		time.AfterFunc(time.Second/10, func() { close(urgent) })
		require.NoError(t, s.Keep(ctx, source))
		require.Less(t, time.Since(began), time.Second/2)
		queue.Wait()

		k.back, began = time.Now().Add(time.Second/2), time.Now()
		require.Error(t, s.Keep(ctx, source))
		require.NoError(t, s.Keep(ctx, source))
		require.GreaterOrEqual(t, time.Since(began), time.Second)
	})
}
