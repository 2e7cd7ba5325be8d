package e2e

import (
	"path/filepath"
	"testing"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestATokenDoesNotReachTheNextAccountOfItsName(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1})
	root, backup := n.serveAPI(), filepath.Join(t.TempDir(), "backup")
	signUp := func(account, token string) backend {
		root.call(201, `POST /v1/accounts {"name": "`+account+`"}`)
		made := root.call(201, `POST /v1/tokens {"name": "`+token+`", "scopes": ["read", "channels"], "account": "`+account+`"}`)
		return backend{t, root.url, made["token"].(string)}
	}
	kept := signUp("kept", "kept")
	n.tombola("ledger", "backup", backup).ok()
	first := signUp("acme", "first")
	n.restoreAlone(backup)

	second := signUp("acme", "second")
	second.call(201, `POST /v1/channels {"name": "shop", "account": "acme"}`)
	first.call(403, "POST /v1/channels/shop/rotate-key")
	first.call(403, "GET /v1/accounts/acme")
	kept.call(200, "GET /v1/accounts/kept")
}
