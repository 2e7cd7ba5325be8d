package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// revokeAdmin revokes the key on which consoles and APIs run, and returns the path of another.
func (n *network) revokeAdmin() (key string) {
	key = filepath.Join(n.t.TempDir(), "key")
	n.tombola("network", "issue", "admin", "second", "--out", key).ok()
	n.tombola("network", "revoke", "admin", "admin", "--key", key).ok()
	return key
}

func TestAConsoleLocksOnceItsKeyIsRevoked(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 1, Workers: -1})
	link := n.startConsole()
	p := page{t, openBrowser(t, link)}
	p.openTable("accounts")
	p.shows("#main", "demo")
	p.eval(`document.querySelector("#evidence").showModal() ?? ""`)

	n.revokeAdmin()
	isLocked := func(p page) {
		p.shows("#alert", `"admin" is revoked`)
		p.shows("#state", "Locked")
		require.NotContains(t, p.eval(`document.body.innerText`), "demo")
		require.Equal(t, "false", p.eval(`String(document.querySelector("#evidence").open)`))
	}
	isLocked(p)
	isLocked(page{t, openBrowser(t, link)})
	n.tombola("status").fails(1, `"admin" is revoked`)
}

// Some calls need only an account's key, or the API's folder.
func TestAnAPIRefusesEveryCallOnceItsKeyIsRevoked(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 1, Workers: -1})
	staff := n.serveAPI()
	staff.call(201, `POST /v1/accounts {"name":"shop"}`)
	staff.call(200, `POST /v1/accounts/shop/fund {"id":"in","deposit":100}`)
	customer := staff.withToken(`{"name":"customer","account":"shop","scopes":["channels"]}`)

	key := n.revokeAdmin()
	for _, call := range []string{
		`POST /v1/accounts/shop/withdraw {"id":"out","deposit":1}`, `POST /v1/tokens {"name":"new","scopes":["money"]}`,
		"GET /v1/tokens", "DELETE /v1/tokens/customer", "GET /v1/accounts/shop",
	} {
		require.Contains(t, staff.call(403, call)["detail"], `"admin" is revoked`)
	}
	customer.call(403, `POST /v1/channels {"name":"show","account":"shop"}`)
	require.Contains(t, staff.call(503, "GET /readyz")["detail"], "is revoked")
	var account struct{ Deposit int }
	n.tombola("account", "show", "shop", "--json", "--key", key).into(&account)
	require.Equal(t, 100, account.Deposit)
}

func TestAnAPIWhoseKeyIsRevokedRefusesAScrapeBeforeAnyOtherCall(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 1, Workers: -1})
	staff := n.serveAPI()
	n.revokeAdmin()
	require.Contains(t, staff.call(403, "GET /metrics")["detail"], `"admin" is revoked`)
}
