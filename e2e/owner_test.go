package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/proof"
)

func TestStaffGiveAnAccountWhoseKeyIsLostANewOwner(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1})
	root, lost := n.serveAPI(), filepath.Join(t.TempDir(), "lost.key")
	first := root.call(201, `POST /v1/accounts {"name": "acme"}`)["owner"]
	root.call(200, `POST /v1/accounts/acme/fund {"id": "invoice", "deposit": 50000000, "reserve": 5000000}`)
	customer := root.withToken(`{"name": "site", "scopes": ["read", "channels"], "account": "acme"}`)
	streamKey := customer.call(201, `POST /v1/channels {"name": "shop", "account": "acme"}`)["stream_key"].(string)
	setOwner := []string{"account", "set-owner", "acme", "--reason", "the API's disk died"}
	n.tombola(setOwner...).fails(1, "move that file away")
	require.NoError(t, os.Rename(n.AccountKey("acme"), lost))
	const withdrawal = `POST /v1/accounts/acme/withdraw {"id": "payout", "deposit": 1000}`
	require.Contains(t, root.call(409, withdrawal)["detail"], "account set-owner")
	n.tombola(append(setOwner, "--key", lost)...).fails(1, "admin")

	require.Regexp(t, "Former owner +"+first.(string)+", replaced at 20.* the API's disk died", n.tombola(setOwner...).ok())
	require.EqualValues(t, 1000, root.call(200, withdrawal)["unlocking"])
	n.tombola("account", "withdraw", "acme", "--id", "thief", "--deposit", "1", "--key", lost).fails(1, "does not own")
	require.Equal(t, first, customer.call(200, "GET /v1/accounts/acme")["former_owners"].([]any)[0].(object)["key"])
	require.Equal(t, 200, n.pushClip(streamKey), "its channels go on")
	require.Equal(t, 200, n.pushClip(customer.call(201, `POST /v1/channels {"name": "news", "account": "acme"}`)["stream_key"].(string)))
}

func TestAFormerOwnersKeySignsNoMoreVideo(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2})
	thief := n.broadcaster("news", n.Gateways...)
	require.NoError(t, thief.next().pushTo(t, thief.sender).err)

	n.tombola("account", "set-owner", "news", "--owner", proof.NewSigner().Key().String(), "--reason", "the key was stolen").ok()
	const refusal = "no longer owns its account"
	for _, g := range n.Gateways {
		require.ErrorContains(t, thief.next().pushTo(t, thief.via(g)).err, refusal, g.Name)
		_, err := thief.via(g).Start(bounded(t))
		require.ErrorContains(t, err, refusal, g.Name)
	}
}
