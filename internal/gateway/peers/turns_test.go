package peers

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestEveryGatewayIsAskedOnceBeforeAnyIsAskedAgain(t *testing.T) {
	var gateways []*v1.Gateway
	for i := range 150 {
		gateways = append(gateways, &v1.Gateway{Name: fmt.Sprint("gateway-", i)})
	}
	var asked []*v1.Gateway
	for turns := (turns{seed: "any"}); len(asked) < len(gateways); {
		asked = append(asked, turns.take(gateways, 1)...)
		asked = append(asked, turns.take(gateways, askedPeers)...)
	}
	require.ElementsMatch(t, gateways, asked)
	require.Len(t, new(turns).take(gateways[:2], askedPeers), 2)
	require.Empty(t, new(turns).take(nil, 1))
}
