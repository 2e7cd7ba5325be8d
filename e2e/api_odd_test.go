package e2e

import (
	"strings"
	"testing"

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
