package webhook_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

type request struct {
	id     string
	at     time.Time
	status int
	events []webhook.Event
}

// service answers with these statuses in turn, and then with 200. A 429 asks for two seconds.
func service(t *testing.T, statuses ...int) (*webhook.Events, <-chan request) {
	requests, answers := make(chan request, 100), make(chan int, len(statuses))
	for _, status := range statuses {
		answers <- status
	}
	close(answers)
	url := webhook.Serve(func(w http.ResponseWriter, r *http.Request) {
		got := request{id: r.Header.Get("Webhook-Id"), at: time.Now(), status: cmp.Or(<-answers, http.StatusOK)}
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&got.events))
		select {
		case requests <- got:
		case <-t.Context().Done():
		}
		if got.status == http.StatusTooManyRequests {
			w.Header().Set("Retry-After", "2")
		}
		w.WriteHeader(got.status)
	})
	return webhook.NewEvents(endpoint(t, url), "one"), requests
}

// run sends until the test has ended.
func run(t *testing.T, events *webhook.Events) {
	var running sync.WaitGroup
	running.Go(func() { events.Run(t.Context()) })
	t.Cleanup(running.Wait)
}

func next(t *testing.T, requests <-chan request) request {
	select {
	case r := <-requests:
		return r
	case <-time.After(time.Minute):
		require.FailNow(t, "no request came")
		return request{}
	}
}

func TestARetryKeepsItsIDAndWaitsAsItIsTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events, requests := service(t, 429, 404, 500, 500)
		events.Gap("news", 7)
		run(t, events)
		first, second := next(t, requests), next(t, requests)
		require.GreaterOrEqual(t, second.at.Sub(first.at), 2*time.Second)
		for _, retry := range []request{second, next(t, requests), next(t, requests), next(t, requests)} {
			require.Equal(t, first.id, retry.id)
			require.Equal(t, first.events, retry.events)
		}
		events.Restored(1234)
		events.Gap("news", 7)
		after := next(t, requests)
		require.NotEqual(t, first.id, after.id)
		require.Equal(t, "segment.gap/news/7@1234", after.events[0].ID)
	})
}

// group makes one more notice each time that it is asked.
type group struct {
	mu      sync.Mutex
	notices []playlist.Notice
	first   uint64
}

func (g *group) Collect(_ context.Context, delivered uint64) ([]playlist.Notice, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	n := uint64(len(g.notices))
	g.notices, g.first = append(g.notices, playlist.Notice{Number: n, Channel: "news", Broadcast: n + 1, Turn: playlist.Started}), max(g.first, delivered)
	return g.notices[g.first:], nil
}

func (*group) Clock(string) playlist.Time { return 0 }

func TestNoticesAreOfferedAgainAsTheyWere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events, requests := service(t, 503)
		go events.Relay(t.Context(), new(group))
		first, retry := next(t, requests), next(t, requests)
		require.Equal(t, "broadcast.started/news/1", first.events[0].ID)
		require.Equal(t, []any{first.id, first.events}, []any{retry.id, retry.events})
		require.Equal(t, "broadcast.started/news/2", next(t, requests).events[0].ID)
	})
}

func TestAServiceThatIsGoneGetsNothingMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events, requests := service(t, 410)
		ctx, stop := context.WithTimeout(t.Context(), 3*time.Second)
		defer stop()
		var running sync.WaitGroup
		running.Go(func() { events.Relay(ctx, new(group)) })
		next(t, requests)
		time.Sleep(time.Second)
		events.Gap("news", 7)
		running.Go(func() { events.Run(ctx) })
		running.Wait()
		require.Empty(t, requests)
	})
}

// Gateways hear of one event among different others, and a receiver may drop repeats by the header alone.
func TestAnEventHasOneWebhookIDAtEveryGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idsOf := func(others int) map[string]string {
			events, requests := service(t)
			g := new(group)
			for i := range others {
				events.Gap("news", proof.Position(i))
				_, _ = g.Collect(t.Context(), 0)
			}
			events.Convicted(proof.Key{1}, "alder", 0)
			run(t, events)
			go events.Relay(t.Context(), g)
			ids := map[string]string{}
			for len(ids) < 2 {
				r := next(t, requests)
				for _, event := range r.events {
					if event.Type == "worker.convicted" || event.ID == "broadcast.started/news/1" {
						ids[event.ID] = r.id
					}
				}
			}
			return ids
		}
		require.Equal(t, idsOf(0), idsOf(3))
	})
}

// backlog is a group that has all of its notices from the start.
type backlog []playlist.Notice

func (b *backlog) Collect(_ context.Context, delivered uint64) ([]playlist.Notice, error) {
	*b = slices.DeleteFunc(*b, func(n playlist.Notice) bool { return n.Number < delivered })
	return *b, nil
}

func (*backlog) Clock(string) playlist.Time { return 0 }

func TestEachChannelsNoticesArriveOnceAndInOrderThoughSomeFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channels = 20
		var notices backlog
		for i := range uint64(3 * channels) {
			notices = append(notices, playlist.Notice{Number: i, Channel: fmt.Sprint(i % channels), Broadcast: i / channels, Turn: playlist.Started})
		}
		events, requests := service(t, 200, 500, 200, 503)
		go events.Relay(t.Context(), &notices)
		got := map[string][]uint64{}
		for range 3*channels + 2 {
			if r := next(t, requests); r.status == http.StatusOK {
				got[r.events[0].Channel] = append(got[r.events[0].Channel], r.events[0].Broadcast)
			}
		}
		for channel := range channels {
			require.Equal(t, []uint64{0, 1, 2}, got[fmt.Sprint(channel)])
		}
	})
}

func TestAStoppingGatewayTriesOnceMoreUnlessItWasAskedToWait(t *testing.T) {
	for status, more := range map[int]int{500: 1, 429: 0} {
		synctest.Test(t, func(t *testing.T) {
			events, requests := service(t, status, 500, 500)
			events.Gap("news", 7)
			ctx, stop := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer stop()
			events.Run(ctx)
			require.Len(t, requests, 1+more, status)
		})
	}
}

func TestAnEventThatIsNeverTakenHoldsUpTheRestForAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events, requests := service(t, slices.Repeat([]int{400}, 1000)...)
		events.Gap("news", 7)
		run(t, events)
		first := next(t, requests)
		events.Gap("news", 8)
		r := first
		for last := first; r.id == first.id; last = r {
			r = next(t, requests)
			require.LessOrEqual(t, r.at.Sub(last.at), 8*time.Second)
		}
		require.InDelta(t, time.Hour, r.at.Sub(first.at), float64(8*time.Second))
	})
}
