package ledger_test

import (
	"context"
	"crypto/rand"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/api"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
)

func TestALeadersWrongClockFilesNoMoneyUnderTheWrongDay(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for name, skew := range map[string]time.Duration{"ahead": 400 * day, "behind": -400 * day} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			n.skew.Store(n.leader().Name, skew)
			ctx, stop := context.WithCancel(n.ctx)
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			running.Go(func() { _ = playlink.NewClient(n.public, n.gateway.Identity).Run(ctx) })

			filedToday := func() bool {
				operator, first := strings.ToLower(rand.Text()), time.Now().Unix()/int64(day.Seconds())
				must(n.admin.CreateOperator(n.ctx, &pb.CreateOperatorRequest{Name: operator, Key: bytesOf(identity.New().Key())}))
				must(n.admin.FundOperator(n.ctx, &pb.FundOperatorRequest{Operator: operator, Amount: 1}))
				filed := int64(must(n.admin.GetOperator(n.ctx, &pb.GetOperatorRequest{Operator: operator})).Days[0].Day)
				return first-1 <= filed && filed <= first+1 // Midnight may come meanwhile.
			}
			n.until(filedToday) // The gateway takes a moment to hear the nodes.
			for range 20 {
				time.Sleep(50 * time.Millisecond)
				require.True(t, filedToday(), "a funding is filed under the leader's own date")
			}
		})
	}
}

func TestAnAPITokenExpiresByTheNetworksDateThoughTheAPIsClockIsBehind(t *testing.T) {
	t.Parallel()
	n, tokens := newNetwork(t), api.Tokens(t.TempDir())
	for _, m := range n.members {
		n.skew.Store(m.Name, 24*time.Hour)
	}
	n.until(func() bool {
		must(n.admin.ListMembers(n.ctx, &pb.ListMembersRequest{}))
		date, _ := n.admin.Date()
		return time.Until(date) > 23*time.Hour
	})
	server := must(api.Open(api.Config{Network: n.public, Admin: n.admin.Identity, Tokens: tokens, Listen: "127.0.0.1:0"}))
	go server.Run(n.ctx)
	statusWith := func(name string, life time.Duration) int {
		token := must(tokens.Create(api.Token{Name: name, Scopes: []string{api.ScopeRead}, Expires: time.Now().Add(life)}))
		request := must(http.NewRequestWithContext(n.ctx, http.MethodGet, server.URL()+"/v1/accounts", nil))
		request.Header.Set("Authorization", "Bearer "+token.Secret)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	n.until(func() bool { return statusWith(strings.ToLower(rand.Text()), 48*time.Hour) == http.StatusOK })
	require.Equal(t, http.StatusUnauthorized, statusWith("expired", time.Hour))
}
