package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestTheAPIAnswersOddInputByItsCause(t *testing.T) {
	t.Parallel()
	b := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1}).serveAPI()
	b.call(422, "GET /v1/channels/caf%e9")
	b.call(422, "GET /v1/channels?after=caf%e9")
	b.call(422, `POST /v1/tokens {"name":"a","scopes":["read"],"expires":"9999-12-31T23:59:59-05:00"}`)
	b.call(422, `POST /v1/tokens {"name":"a","scopes":["read"],"expires":"0001-01-01T00:00:00Z"}`)
	b.call(200, `POST /v1/accounts/demo/fund {"deposit":1,"id":"`+strings.Repeat("é", 128)+`"}`)
	b.call(422, `POST /v1/accounts/demo/fund {"deposit":1,"id":"`+strings.Repeat("é", 129)+`"}`)
}

func TestTheAPIRefusesANullThatItsSchemaForbids(t *testing.T) {
	t.Parallel()
	staff := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1}).serveAPI()
	const token, channel = `POST /v1/tokens {"name": "site", "scopes": ["read"], `, `POST /v1/channels {"name": "news", "account": "demo", `
	for field, call := range map[string]string{
		"account":         token + `"account": null}`,
		"Account":         token + `"Account": null}`,
		"expires":         token + `"expires": null}`,
		"playback_policy": channel + `"playback_policy": null}`,
		"recording.mode":  channel + `"recording": {"mode": null}}`,
	} {
		require.Contains(t, staff.call(422, call)["detail"], `"`+field+`" is null`)
	}
	staff.call(201, channel+`"ladder": null}`)
}

func TestACustomersListOfAccountsEnds(t *testing.T) {
	t.Parallel()
	staff := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1}).serveAPI()
	customer := staff.withToken(`{"name": "site", "account": "demo", "scopes": ["read"]}`)
	require.Len(t, customer.call(200, "GET /v1/accounts?after=a")["accounts"], 1)
	require.Empty(t, customer.call(200, "GET /v1/accounts?after=demo")["accounts"])
}

func TestTheAPIRefusesAFieldThatIsGivenTwice(t *testing.T) {
	t.Parallel()
	staff := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1}).serveAPI()
	const token, channel = `POST /v1/tokens {"name": "site", "scopes": ["read"], `, `POST /v1/channels {"name": "news", "account": "demo", `
	for field, call := range map[string]string{
		"Account":         token + `"account": "demo", "Account": ""}`,
		"Playback_policy": channel + `"playback_policy": "signed", "Playback_policy": "x"}`,
		"recording":       channel + `"recording": {"mode": "x"}, "recording": {}}`,
		"MODE":            channel + `"recording": {"mode": "automatic", "MODE": "x"}}`,
	} {
		require.Contains(t, staff.call(422, call)["detail"], `"`+field+`" is given twice`)
	}
}
