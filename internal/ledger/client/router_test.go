package client

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// A fakeLedger stands in for the network. Each node's behaviour is a function of the time.
type fakeLedger struct {
	began  time.Time
	behave func(node string, at time.Duration) string

	mu       sync.Mutex
	attempts map[string]int
}

func (f *fakeLedger) RoundTrip(r *http.Request) (*http.Response, error) {
	f.mu.Lock()
	f.attempts[r.URL.Host]++
	f.mu.Unlock()
	time.Sleep(time.Millisecond)
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/proto"}}, Body: http.NoBody}
	refuse := func(status int, code string) {
		response.StatusCode, response.Body = status, io.NopCloser(strings.NewReader(`{"code":"`+code+`"}`))
		response.Header.Set("Content-Type", "application/json")
	}
	behaviour := f.behave(r.URL.Host, time.Since(f.began))
	// A real node holds a repeated call for a second, while it knows no leader that the caller has yet to try.
	for held := 0; held < 40 && r.Header[SilentHeader] != nil && (behaviour == "" || slices.Contains(strings.Fields(r.Header.Get(SilentHeader)), behaviour)); held++ {
		if !pace.Sleep(r.Context(), 25*time.Millisecond) {
			return nil, r.Context().Err()
		}
		behaviour = f.behave(r.URL.Host, time.Since(f.began))
	}
	switch behaviour {
	case "answer":
	case "slow":
		time.Sleep(3 * time.Second)
	case "dead":
		return nil, errors.New("connection refused")
	case "paused":
		<-r.Context().Done()
		return nil, r.Context().Err()
	case "refuse":
		refuse(http.StatusForbidden, "permission_denied")
	default:
		refuse(http.StatusServiceUnavailable, "unavailable")
		response.Header.Set(LeaderHeader, behaviour)
	}
	return response, nil
}

func newFake(behave func(string, time.Duration) string) (*fakeLedger, tombolav1connect.LedgerServiceClient) {
	f := &fakeLedger{began: time.Now(), behave: behave, attempts: map[string]int{}}
	r := newRouter(f, func() []string { return []string{"a", "b", "c", "d", "e"} })
	r.reader.Store(new("b"))
	return f, tombolav1connect.NewLedgerServiceClient(r, "https://ledger", options()...)
}

func TestACallFollowsAnElection(t *testing.T) {
	const election = 600 * time.Millisecond
	for _, fate := range []string{"dead", "paused"} {
		synctest.Test(t, func(t *testing.T) {
			f, c := newFake(func(node string, at time.Duration) string {
				switch {
				case node == "a":
					return fate
				case at < election:
					return "a"
				case node == "new":
					return "answer"
				}
				return "new"
			})
			for range 2 {
				_, err := c.Sync(t.Context(), &pb.SyncRequest{})
				require.NoError(t, err)
			}
			require.Less(t, time.Since(f.began), election+50*time.Millisecond)
		})
	}
}

func TestASlowLeaderIsAskedOnceAndWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, c := newFake(func(node string, _ time.Duration) string {
			if node == "a" {
				return "slow"
			}
			return "a"
		})
		_, err := c.Inspect(t.Context(), &pb.InspectRequest{})
		require.NoError(t, err)
		require.Equal(t, 1, f.counts()["a"])
	})
}

func TestNoOtherNodeIsAskedWhileTheSlowOneIsHeardToLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeLedger{began: time.Now(), attempts: map[string]int{}, behave: func(node string, _ time.Duration) string {
			return map[string]string{"a": "paused", "b": "answer"}[node]
		}}
		r := newRouter(f, func() []string { return []string{"a", "b"} })
		const deposed = 2 * time.Second
		r.heardLeader = func() string { return map[bool]string{true: "a"}[time.Since(f.began) < deposed] }
		_, err := tombolav1connect.NewLedgerServiceClient(r, "https://ledger", options()...).Sync(t.Context(), &pb.SyncRequest{})
		require.NoError(t, err)
		require.WithinRange(t, time.Now(), f.began.Add(deposed), f.began.Add(deposed+2*hedgeDelay))
	})
}

func TestARefusalIsNotRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, c := newFake(func(string, time.Duration) string { return "refuse" })
		_, err := c.Sync(t.Context(), &pb.SyncRequest{})
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
		require.Equal(t, map[string]int{"a": 1}, f.counts())
	})
}

func TestAnOutageIsRetriedGentlyAndNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, c := newFake(func(node string, _ time.Duration) string {
			if node == "a" {
				return "b"
			}
			return "a"
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := c.Sync(ctx, &pb.SyncRequest{})
		require.Equal(t, connect.CodeDeadlineExceeded, connect.CodeOf(err))
		require.ErrorContains(t, err, "unavailable")
		require.Less(t, f.counts()["a"], 200)
	})
}

func TestPollsStayOffTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, c := newFake(func(string, time.Duration) string { return "answer" })
		_, err := c.Sync(t.Context(), &pb.SyncRequest{})
		require.NoError(t, err)
		_, err = c.Poll(t.Context(), &pb.PollRequest{})
		require.NoError(t, err)
		require.Equal(t, map[string]int{"a": 1, "b": 1}, f.counts())
	})
}

func TestAWorkerRedeemsWhereItPollsAndGoesOnPollingThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paid := true
		f, c := newFake(func(node string, _ time.Duration) string {
			if node == "b" && !paid {
				return "a"
			}
			return "answer"
		})
		for _, paid = range []bool{true, false, true} {
			_, err := c.Redeem(t.Context(), &pb.RedeemRequest{})
			require.NoError(t, err)
		}
		require.Equal(t, map[string]int{"a": 1, "b": 3}, f.counts())
	})
}

func TestAWorkerSitsOutAStallAndAnElection(t *testing.T) {
	for trouble, nodes := range map[string]int{"stall": 1, "election": 2} {
		synctest.Test(t, func(t *testing.T) {
			f, c := newFake(func(_ string, at time.Duration) string {
				if trouble == "stall" {
					time.Sleep(time.Second)
				} else if at < 450*time.Millisecond {
					return ""
				}
				return "answer"
			})
			_, err := c.Poll(t.Context(), &pb.PollRequest{})
			require.NoError(t, err)
			require.Len(t, f.counts(), nodes)
		})
	}
}

func TestAWorkerFindsTheOneNodeThatAnswersWithinItsCall(t *testing.T) {
	for _, fate := range []string{"dead", "paused"} {
		synctest.Test(t, func(t *testing.T) {
			f, c := newFake(func(node string, _ time.Duration) string {
				if node == "a" {
					return "answer"
				}
				return fate
			})
			_, err := c.Poll(t.Context(), &pb.PollRequest{})
			require.NoError(t, err)
			require.Less(t, time.Since(f.began), 2500*time.Millisecond)
		})
	}
}

// counts returns the attempts at each node. One that a call has left behind may still be counting.
func (f *fakeLedger) counts() map[string]int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.attempts)
}

func (f *fakeLedger) total() (attempts int) {
	for _, n := range f.counts() {
		attempts += n
	}
	return attempts
}

func TestManyCallsShareOneBudgetAndAllEndSoonAfterTheTrouble(t *testing.T) {
	const calls, trouble = 60, 10 * time.Second
	for name, during := range map[string]func(node string) string{
		"no leader":     func(string) string { return "" },
		"all are dead":  func(string) string { return "dead" },
		"stale hints":   func(node string) string { return map[bool]string{true: "b", false: "a"}[node == "a"] },
		"a slow leader": func(node string) string { return map[bool]string{true: "paused", false: "a"}[node == "a"] },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, c := newFake(func(node string, at time.Duration) string {
					switch {
					case at < trouble:
						return during(node)
					case node == "d":
						return "answer"
					}
					return "d"
				})
				var callers sync.WaitGroup
				for range calls {
					callers.Go(func() {
						_, err := c.Sync(t.Context(), &pb.SyncRequest{})
						assert.NoError(t, err)
					})
				}
				time.Sleep(trouble - time.Millisecond)
				// Each first attempt and each search may be followed by one hint.
				require.LessOrEqual(t, f.total(), 2*(calls+searchBurst+searchesPerSecond*int(trouble.Seconds())))
				callers.Wait()
				require.Less(t, time.Since(f.began), trouble+time.Second)
			})
		})
	}
}
