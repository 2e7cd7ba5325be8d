package webhook_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/proof"
)

type request struct {
	id     string
	at     time.Time
	status int
	event  webhook.Event
}

type service struct {
	url      string
	mu       sync.Mutex
	requests []request
}

// serve answers as it is told. A 429 asks for two seconds, and a 0 is silence.
func serve(t *testing.T, answer func(webhook.Event) int) *service {
	s := new(service)
	s.url = webhook.Serve(func(w http.ResponseWriter, r *http.Request) {
		var one [1]webhook.Event
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&one))
		s.mu.Lock()
		status := answer(one[0])
		s.requests = append(s.requests, request{r.Header.Get("Webhook-Id"), time.Now(), status, one[0]})
		s.mu.Unlock()
		if status == 0 {
			<-r.Context().Done()
			return
		}
		if status == http.StatusTooManyRequests {
			w.Header().Set("Retry-After", "2")
		}
		w.WriteHeader(status)
	})
	return s
}

// inTurn answers with these statuses, and then with 200.
func inTurn(statuses ...int) func(webhook.Event) int {
	return func(webhook.Event) (status int) {
		if len(statuses) > 0 {
			status, statuses = statuses[0], statuses[1:]
		}
		return cmp.Or(status, http.StatusOK)
	}
}

// within returns the requests that come in so long.
func (s *service) within(d time.Duration) (requests []request) {
	time.Sleep(d)
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	requests, s.requests = s.requests, nil
	return requests
}

func taken(requests []request) (ids []string) {
	for _, r := range requests {
		if r.status == http.StatusOK {
			ids = append(ids, r.event.ID)
		}
	}
	return ids
}

func TestARetryIsTheSameEventAndWaitsAsItIsTold(t *testing.T) {
	for _, segments := range []string{"g", "l"} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newGroup(t), serve(t, inTurn(429, 404, 500, 500))
			g.broadcast("news", segments)
			happened := time.Now()
			g.gateway(s.url)
			requests := s.within(time.Minute)
			first := requests[0]
			require.True(t, happened.Equal(first.event.Time))
			require.GreaterOrEqual(t, requests[1].at.Sub(first.at), 2*time.Second)
			for _, retry := range requests[1:5] {
				require.Equal(t, []any{first.id, first.event}, []any{retry.id, retry.event})
			}
		})
	}
}

func TestAnEventAfterARestoreHasAnotherID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := serve(t, inTurn())
		for _, restored := range []int64{0, 1234} {
			g := newGroup(t)
			events, _ := g.gateway(s.url)
			events.Restored(restored)
			g.broadcast("news", "g")
			time.Sleep(time.Second)
		}
		requests := s.within(0)
		require.Equal(t, []string{"segment.gap/news/0", "segment.gap/news/0@1234"}, taken(requests))
		require.NotEqual(t, requests[0].id, requests[1].id)
		require.Equal(t, new(proof.Position(0)), requests[0].event.Position)
	})
}

func TestAGatewayThatHasNotHeardOfARestoreSendsNothingUnderOldIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newGroup(t), serve(t, inTurn())
		events, _ := g.gateway(s.url)
		g.restored.Store(true)
		g.broadcast("news", "g")
		require.Empty(t, s.within(time.Minute))
		events.Restored(1234)
		g.restored.Store(false)
		require.Equal(t, []string{"segment.gap/news/0@1234"}, taken(s.within(time.Second)))
	})
}

func TestAnEventThatIsToWaitHoldsUpNoOtherAndIsTriedByNoGateway(t *testing.T) {
	for status, wait := range map[int]time.Duration{429: 2 * time.Second, 410: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newGroup(t), serve(t, func(e webhook.Event) int { return map[bool]int{true: status, false: 200}[e.Channel == "bad"] })
			for range 3 {
				g.gateway(s.url)
			}
			g.broadcast("bad", "l")
			tries := s.within(time.Second)
			require.Len(t, tries, 1)
			g.broadcast("news", "l")
			require.Equal(t, []string{"broadcast.started/news/1", "broadcast.ended/news/1"}, taken(s.within(time.Second)))
			tries = append(tries, s.within(3*time.Minute)...)
			require.Greater(t, len(tries), 2)
			for i, r := range tries[1:] {
				require.GreaterOrEqual(t, r.at.Sub(tries[i].at), wait)
			}
		})
	}
}

// A receiver may drop repeats by the header alone.
func TestEventsOutliveTheGatewayThatSawThemAndKeepTheirIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, silent, s := newGroup(t), serve(t, func(webhook.Event) int { return 0 }), serve(t, inTurn())
		events, kill := g.gateway(silent.url)
		events.Convicted(proof.Key{1}, "alder", 0)
		events.LowFunds("acme", false)
		g.broadcast("news", "lg")
		tried := silent.within(time.Second)
		kill()
		events, _ = g.gateway(s.url)
		events.Convicted(proof.Key{1}, "alder", 0)
		events.Convicted(proof.Key{1}, "alder", 1)
		requests := s.within(6 * time.Second)

		conviction := "worker.convicted/alder/" + proof.Key{1}.String()
		require.Len(t, tried, 4)
		want := []string{conviction + "/2", "broadcast.ended/news/1"}
		for _, first := range tried {
			require.True(t, slices.ContainsFunc(requests, func(r request) bool { return r.id == first.id }))
			if want = append(want, first.event.ID); first.event.ID == conviction {
				require.Equal(t, []any{proof.Key{1}, "alder"}, []any{first.event.Worker, first.event.Operator})
			}
		}
		require.Contains(t, want, conviction)
		require.ElementsMatch(t, want, taken(requests))
	})
}

func TestEachChannelsEventsArriveOnceAndInOrderThoughSomeFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channels = 50
		g, s := newGroup(t), serve(t, inTurn(slices.Repeat([]int{200, 500, 200, 503}, 50)...))
		for i := range 2 * channels {
			g.broadcast(fmt.Sprint(i%channels), "lgg")
		}
		g.gateway(s.url)
		g.gateway(s.url)
		g.gateway("http://nobody")
		got := map[string]string{}
		for _, id := range taken(s.within(time.Minute)) {
			parts := strings.Split(id, "/")
			family, kind, _ := strings.Cut(parts[0], ".")
			got[family+parts[1]] += kind + parts[2] + " "
		}
		for channel := range channels {
			require.Equal(t, "started1 ended1 started2 ended2 ", got[fmt.Sprint("broadcast", channel)])
			require.Equal(t, "gap1 gap2 gap4 gap5 ", got[fmt.Sprint("segment", channel)])
		}
	})
}

func TestEventsThatAreNeverTakenHoldUpNoOthers(t *testing.T) {
	for _, refusal := range []int{404, 500, 0} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newGroup(t), serve(t, func(e webhook.Event) int {
				if strings.HasPrefix(e.Channel, "gone") || e.Type == "segment.gap" || e.Type == "funds.low" {
					return refusal
				}
				return http.StatusOK
			})
			for i := range 600 {
				g.broadcast(fmt.Sprint("gone", i), "lg")
			}
			events, _ := g.gateway(s.url)
			events.LowFunds("acme", false)
			require.Empty(t, taken(s.within(90*time.Second)))
			g.broadcast("news", "glg")
			events.LowFunds("acme", true)
			requests := s.within(7 * time.Second)
			require.Len(t, taken(requests), 3, refusal)
			require.Less(t, len(requests), 7*100, "the refused ones are tried at a bounded rate")
		})
	}
}

func TestAGapThatIsNeverTakenHoldsUpItsChannelsGapsForAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newGroup(t), serve(t, func(e webhook.Event) int { return map[bool]int{true: 400, false: 200}[*e.Position == 0] })
		g.broadcast("news", "gg")
		g.gateway(s.url)
		requests := s.within(time.Hour + 9*time.Second)
		for i, r := range requests[1:] {
			require.LessOrEqual(t, r.at.Sub(requests[i].at), 8*time.Second)
		}
		require.Equal(t, []string{"segment.gap/news/1"}, taken(requests))
		require.InDelta(t, time.Hour, requests[len(requests)-1].at.Sub(requests[0].at), float64(8*time.Second))
	})
}

func TestFundsAreMentionedOnceInTenMinutesByAllGatewaysTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(9*time.Minute + 50*time.Second) // The clock is about to pass a multiple of ten.
		g, s := newGroup(t), serve(t, inTurn())
		one, _ := g.gateway(s.url)
		other, _ := g.gateway(s.url)
		for range 25 * 60 / 7 {
			one.LowFunds("acme", true)
			time.Sleep(7 * time.Second)
			other.LowFunds("acme", true)
		}
		requests := s.within(0)
		require.Len(t, requests, 3)
		for i, r := range requests[1:] {
			require.Equal(t, []string{"funds.empty", "acme"}, []string{r.event.Type, r.event.Account})
			require.NotEqual(t, requests[i].id, r.id)
			require.GreaterOrEqual(t, r.event.Time.Sub(requests[i].event.Time), 10*time.Minute)
		}
	})
}

func TestAGatewayIsNoLongerFailingOnceAnotherHasDeliveredItsEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newGroup(t), serve(t, inTurn(500))
		g.broadcast("news", "g")
		g.gateway(s.url)
		require.Len(t, s.within(700*time.Millisecond), 1)
		require.EqualValues(t, 1, webhook.Failing())
		_, err := link{g, 99}.Collect(t.Context(), outbox.Round{Answers: []outbox.Answer{{Taken: true}}})
		require.NoError(t, err)
		require.Empty(t, s.within(time.Second))
		require.Zero(t, webhook.Failing())
	})
}

func TestWhatTheServiceAnsweredOutlastsAnOutageOfTheGroup(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusGone} {
		synctest.Test(t, func(t *testing.T) {
			g := newGroup(t)
			s := serve(t, func(webhook.Event) int { g.down.Store(true); return status })
			g.broadcast("news", "g")
			g.gateway(s.url)
			require.Len(t, s.within(3*time.Second), 1)
			g.down.Store(false)
			require.Empty(t, s.within(50*time.Second))
		})
	}
}
