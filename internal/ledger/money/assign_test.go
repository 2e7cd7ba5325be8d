package money_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestKeysThatNoLongerWorkTakeNoGatewayFromASmallFleet(t *testing.T) {
	w := newWorld(t, shortRules())
	for i := range 9 {
		name := fmt.Sprint("gateway", i)
		w.must(gateway(name), start(name))
	}
	w.advance(1)
	require.Len(t, w.poll("w0", 0).Gateways, 10)

	for i := range 120 {
		name := fmt.Sprint("old", i)
		if w.addOperator(name, name+"-key"); i%2 == 0 {
			w.convict(name + "-key")
		} else {
			w.must(as(name), &pb.RetireWorkerRequest{RequestId: w.id(), Worker: key(name + "-key")})
		}
	}
	w.advance(1)
	require.Len(t, w.poll("w0", 0).Gateways, 10)

	for i := range 120 {
		w.addOperator(fmt.Sprint("new", i), fmt.Sprint("new-key", i))
	}
	w.advance(1)
	snapshot := w.m.Snapshot()
	require.Len(t, w.poll("w0", 0).Gateways, 3)
	w.m = money.New()
	require.NoError(t, w.m.Restore(snapshot))
	require.Len(t, w.poll("w0", 0).Gateways, 3)
}

func TestScalingGatewaysUpLeavesNoneWithoutAWorker(t *testing.T) {
	names := []string{"a", "b", "c", "d", "e", "f", "g"}
	for gateways := 4; gateways <= len(names); gateways++ {
		for workers := 2; workers <= 16; workers += 2 {
			bare := 0
			for fleet := range 500 {
				served := map[string]bool{}
				for worker := range workers {
					for _, name := range money.Assigned(uint64(fleet*workers+worker), names[:gateways], money.Reach(3, gateways, workers)) {
						served[name] = true
					}
				}
				bare += min(gateways-len(served), 1)
			}
			require.LessOrEqual(t, bare, 3, "of 500 networks with %d gateways and %d workers", gateways, workers)
		}
	}
	require.Equal(t, 3, money.Reach(3, 6, 13), "a fleet that is large enough keeps to the rule")
}
