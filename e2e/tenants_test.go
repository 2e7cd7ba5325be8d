package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
)

func TestATenantKeepsToItsOwnAccountAndLimits(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1})
	root := n.serveAPI()

	t.Run("a name is one customer's", func(t *testing.T) {
		root := backend{t, root.url, root.token}
		root.call(201, `POST /v1/accounts {"name": "gone"}`)
		root.call(204, "DELETE /v1/accounts/gone")
		root.call(409, `POST /v1/accounts {"name": "gone"}`)
		n.tombola("account", "create", "gone").fails(1, "choose another")
	})

	t.Run("of simultaneous sign-ups, one succeeds", func(t *testing.T) {
		statuses := make([]int, 8)
		var signing sync.WaitGroup
		for i := range statuses {
			signing.Go(func() {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, root.url+"/v1/accounts", strings.NewReader(`{"name": "rush"}`))
				request.Header.Set("Authorization", "Bearer "+root.token)
				if response, err := http.DefaultClient.Do(request); assert.NoError(t, err) {
					statuses[i] = response.StatusCode
					response.Body.Close()
				}
			})
		}
		signing.Wait()
		require.ElementsMatch(t, []int{201, 409, 409, 409, 409, 409, 409, 409}, statuses)
	})

	t.Run("a token needs its account", func(t *testing.T) {
		backend{t, root.url, root.token}.call(404, `POST /v1/tokens {"name": "early", "scopes": ["read"], "account": "nobody"}`)
		n.tombola("token", "create", "early", "--scopes", "read", "--account", "nobody").fails(1, `no account "nobody"`)
	})

	t.Run("staff's limits stand", func(t *testing.T) {
		root := backend{t, root.url, root.token}
		root.call(201, `POST /v1/accounts {"name": "acme"}`)
		own := root.withToken(`{"name": "own", "scopes": ["read", "channels"], "account": "acme"}`)
		root.call(201, `POST /v1/channels {"name": "show", "account": "acme", "max_kbps": 900, "priority": -1}`)
		own.call(200, `PATCH /v1/channels/show {"max_kbps": 500, "priority": -2, "ladder": ["1080p:1080:6000", "360p:360:700"]}`)
		own.call(200, `PATCH /v1/channels/show {"max_kbps": 900, "priority": -1}`)
		const huge = `"ladder": ["a:2160:50000", "b:2160:50000"]`
		for _, change := range []string{`"max_kbps": 0`, `"max_kbps": 901`, `"priority": 0`, huge} {
			own.call(403, "PATCH /v1/channels/show {"+change+"}")
		}
		own.call(403, `POST /v1/channels {"name": "big", "account": "acme", `+huge+"}")
		own.call(204, "DELETE /v1/channels/show")
		require.Subset(t, own.call(201, `POST /v1/channels {"name": "show", "account": "acme"}`), object{"max_kbps": 900.0, "priority": -1.0})
		root.call(200, "PATCH /v1/channels/show {"+huge+"}")
	})

	t.Run("a new name is no way out of them", func(t *testing.T) {
		root := backend{t, root.url, root.token}
		root.call(201, `POST /v1/accounts {"name": "sly"}`)
		own := root.withToken(`{"name": "sly", "scopes": ["read", "channels"], "account": "sly"}`)
		own.call(201, `POST /v1/channels {"name": "one", "account": "sly"}`)
		root.call(200, `PATCH /v1/channels/one {"max_kbps": 900, "priority": -1}`)
		own.call(204, "DELETE /v1/channels/one")
		limits := object{"max_kbps": 900.0, "priority": -1.0, "max_frame_rate": 0.0}
		require.Subset(t, own.call(201, `POST /v1/channels {"name": "two", "account": "sly"}`), limits)
		own.call(403, `PATCH /v1/channels/two {"max_kbps": 0}`)
		own.call(403, `POST /v1/channels {"name": "three", "account": "sly", "max_kbps": 901}`)
		require.Subset(t, own.call(200, "GET /v1/accounts/sly")["limits"], limits)

		own.call(403, `PATCH /v1/accounts/sly/limits {"max_kbps": 0}`)
		root.call(200, `PATCH /v1/accounts/sly/limits {"max_kbps": 0}`)
		require.Regexp(t, `New channels +priority -1, at most 30 frames a second\n`, n.tombola("account", "limit", "sly", "--max-frame-rate", "30").ok())
		require.Subset(t, own.call(201, `POST /v1/channels {"name": "three", "account": "sly"}`), object{"max_kbps": 0.0, "priority": -1.0, "max_frame_rate": 30.0})
	})

	t.Run("staff create a channel with a priority", func(t *testing.T) {
		made := backend{t, root.url, root.token}.call(201, `POST /v1/channels {"name": "first", "account": "demo", "priority": 5}`)
		require.EqualValues(t, 5, made["priority"])
		require.NotEmpty(t, made["stream_key"])
		require.Regexp(t, `Priority +6\n`, n.tombola("channel", "create", "second", "--priority", "6").ok())
	})

	t.Run("money has its own scope", func(t *testing.T) {
		clerk := backend{t, root.url, root.token}.withToken(`{"name": "clerk", "scopes": ["accounts"]}`)
		clerk.call(403, `POST /v1/accounts/demo/fund {"id": "gift", "deposit": 1}`)
		clerk.call(403, `POST /v1/accounts/demo/withdraw {"id": "theft", "deposit": 1}`)
	})

	t.Run("a token expires, with those that it made", func(t *testing.T) {
		root := backend{t, root.url, root.token}
		root.call(422, `POST /v1/tokens {"name": "stale", "scopes": ["read"], "expires": "2001-01-01T00:00:00Z"}`)
		expires := time.Now().Add(5 * time.Second).UTC().Format(time.RFC3339)
		brief := root.withToken(fmt.Sprintf(`{"name": "brief", "scopes": ["read", "tokens"], "expires": %q}`, expires))
		require.Equal(t, expires, brief.call(201, `POST /v1/tokens {"name": "heir", "scopes": ["read"]}`)["expires"])
		time.Sleep(5 * time.Second)
		require.Contains(t, brief.call(401, "GET /v1/accounts")["detail"], "expired at "+expires)
	})
}

// answersOnce is a ledger that is lost after its first change to a channel.
type answersOnce struct {
	tombolav1connect.LedgerServiceClient
}

func (answersOnce) UpdateChannel(context.Context, *tombolav1.UpdateChannelRequest) (*tombolav1.Channel, error) {
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("the ledger did not answer"))
}

func TestStaffsChannelNeverExistsWithoutItsCaps(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1})
	key, err := identity.Load(n.AdminKey())
	require.NoError(t, err)
	admin, owner := manage.New(n.Network, key), manage.New(n.Network, n.accountOwner())
	defer admin.Close()
	defer owner.Close()
	admin.LedgerServiceClient = answersOnce{admin.LedgerServiceClient}

	request := &tombolav1.CreateChannelRequest{Name: "news", Account: "demo", Settings: &tombolav1.ChannelSettings{MaxKbps: new(uint32(900))}}
	_, _ = admin.NewChannelFor(bounded(t), owner, request, false)
	require.Regexp(t, `Most kbit/s +900\n`, n.tombola("channel", "show", "news").ok())
	n.tombola("channel", "set", "news", "--max-kbps", "0", "--key", n.AccountKey("demo")).fails(1, "staff have capped")
}
