package e2e

import (
	"encoding/json"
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

func TestANewOwnerStopsAThiefsWithdrawals(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1})
	for _, c := range []struct{ kind, amount, field, key string }{
		{"account", "--deposit", "deposit", n.AccountKey("north")},
		{"operator", "--amount", "balance", n.OperatorKey("north")},
	} {
		run := func(verb string, args ...string) exited {
			return n.tombola(append([]string{c.kind, verb, "north"}, args...)...)
		}
		holds := func(free, unlocking int) {
			var shown map[string]any
			require.NoError(t, json.Unmarshal([]byte(run("show", "--json").ok()), &shown))
			require.Equal(t, []any{float64(free), float64(unlocking)}, []any{shown[c.field], shown["unlocking"]}, c.kind)
		}
		run("create").ok()
		run("fund", "--id", "invoice", c.amount, "1000").ok()
		run("withdraw", "--id", "theft", c.amount, "900").ok()
		run("cancel-withdrawals", "--key", c.key).fails(1, "admin")
		run("set-owner", "--reason", "stolen").fails(1, "move that file away")
		stolen := filepath.Join(t.TempDir(), "stolen.key")
		require.NoError(t, os.Rename(c.key, stolen))

		require.Regexp(t, `(?s)Former owner .*: stolen\n.*Cancelled +withdrawal "theft" of 900`, run("set-owner", "--reason", "stolen").ok())
		holds(1000, 0)
		run("withdraw", "--id", "again", c.amount, "1", "--key", stolen).fails(1, "this key")
		run("withdraw", "--id", "theft", c.amount, "900").fails(1, "staff have cancelled")

		run("withdraw", "--id", "first", c.amount, "10").ok()
		run("withdraw", "--id", "second", c.amount, "20").ok()
		heir := proof.NewSigner().Key().String()
		run("set-owner", "--owner", heir, "--reason", "sold", "--keep-withdrawals").ok()
		require.Regexp(t, "Not cancelled +30", run("set-owner", "--owner", heir, "--reason", "a repeat").ok())
		holds(970, 30)
		run("cancel-withdrawals", "--id", "third").fails(1, "no withdrawal")
		run("cancel-withdrawals", "--id", "first").ok()
		run("cancel-withdrawals", "--id", "first").ok()
		holds(980, 20)
		require.Contains(t, run("cancel-withdrawals", "--json").ok(), `"id": "second"`)
		holds(1000, 0)
	}
}
