package e2e

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestEveryCallWithoutABodyRefusesOneAndEveryListIsAnArray(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1, Recorders: 1})
	require.NoError(t, cluster.Start(bounded(t), n.Recorders...))
	root := n.serveAPI()
	root.call(201, `POST /v1/accounts {"name": "acme"}`)
	root.call(201, `POST /v1/channels {"name": "acme", "account": "acme", "ladder": null}`)
	document := root.call(200, "GET /openapi.json")

	refused, parameter := 0, regexp.MustCompile(`\{\w+\}`)
	for path, methods := range document["paths"].(object) {
		for method, operation := range methods.(object) {
			if operation.(object)["requestBody"] == nil && strings.HasPrefix(path, "/v1/") {
				line := strings.ToUpper(method) + " " + parameter.ReplaceAllString(path, "acme")
				require.Contains(t, fmt.Sprint(root.call(422, line+` {"until": "2027-01-10T00:00:00Z"}`)), "body.until message:unexpected property", line)
				root.call(422, line+" until=tomorrow")
				refused++
			}
		}
	}
	require.Greater(t, refused, 20)
	require.Equal(t, "idle", root.call(200, "GET /v1/channels/acme")["state"], "a refusal changes nothing")
	root.call(200, "POST /v1/channels/acme/suspend {}")
	root.call(200, "POST /v1/channels/acme/resume null")

	for name, schema := range document["components"].(object)["schemas"].(object) {
		required, _ := schema.(object)["required"].([]any)
		for _, field := range required {
			require.NotEqual(t, "[array null]", fmt.Sprint(schema.(object)["properties"].(object)[field.(string)].(object)["type"]), "%s.%s", name, field)
		}
	}
	for _, path := range []string{
		"channels?state=live", "channels/acme", "channels/acme/health", "channels/acme/recordings", "channels/acme/clips",
		"accounts", "accounts/acme/signing-keys", "accounts/acme/storage", "usage", "fund", "operators/operator-1/statement", "tokens",
	} {
		answer, err := json.Marshal(root.call(200, "GET /v1/"+path))
		require.NoError(t, err)
		require.NotContains(t, string(answer), ":null", path)
	}
}
