package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestATokenThatARevokedTokenMadeFundsNothing(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1})
	root := n.serveAPI()
	leaked := root.withToken(`{"name": "leaked", "scopes": ["money", "tokens"]}`)
	spare := leaked.withToken(`{"name": "spare", "scopes": ["money", "tokens"]}`).withToken(`{"name": "spare-2", "scopes": ["money"]}`)
	spare.call(200, `POST /v1/accounts/demo/fund {"id": "before", "deposit": 1}`)
	require.Regexp(t, `(?s)leaked .* root\nroot .* \(command line\)\nspare .* leaked\nspare-2 .* spare\n`, n.tombola("token", "list").ok())
	require.Equal(t, "root", root.call(200, "GET /v1/tokens")["tokens"].([]any)[0].(object)["maker"])

	root.call(204, "DELETE /v1/tokens/leaked")
	spare.call(401, `POST /v1/accounts/demo/fund {"id": "after", "deposit": 1}`)

	site := root.withToken(`{"name": "site", "scopes": ["read"]}`)
	n.tombola("token", "rotate", "root").ok()
	root.call(401, "GET /v1/accounts")
	site.call(200, "GET /v1/accounts")
	require.Contains(t, n.tombola("token", "revoke", "root").ok(), "descend from it: site.")
	site.call(401, "GET /v1/accounts")
}

// The token "site" is for the account acme, and was made by a release whose secrets had no mark.
func TestAnOldTokenDoesNotReachTheNextAccountOfItsName(t *testing.T) {
	t.Parallel()
	for name, lostBeforeUpgrade := range map[string]bool{"lost after the upgrade": false, "lost before it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1})
			backup := filepath.Join(t.TempDir(), "backup")
			n.tombola("ledger", "backup", backup).ok()
			if !lostBeforeUpgrade {
				n.tombola("account", "create", "acme").ok()
			}
			require.NoError(t, os.CopyFS(n.Tokens(), os.DirFS("../internal/admin/api/testdata/released-tokens")))
			root := n.serveAPI()
			site := backend{t, root.url, "site.fr7z77sm4hagck5pio6cz3redl"}
			if !lostBeforeUpgrade {
				eventually(t, "the token to be bound, though it is not used", func() bool {
					bound, _ := filepath.Glob(filepath.Join(n.Tokens(), ".accounts", "[0-9a-f]*"))
					return len(bound) > 0
				})
				site.call(200, "GET /v1/accounts/acme")
				n.restoreAlone(backup)
			}

			root.call(201, `POST /v1/accounts {"name": "acme"}`)
			site.call(403, "GET /v1/accounts/acme")
			site.call(403, `POST /v1/channels {"name": "shop", "account": "acme"}`)
		})
	}
}
