package standby_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These tests keep a sender that is even, but new or held up, from being taken for a relay.

func TestASecondStallThatBothShareIsNoFailure(t *testing.T) {
	for seed := range *seeds {
		withPair(t, stream, stream, seed, func(s *story) {
			lasting(2*time.Second, s.backup.silent.Store)
			time.Sleep(4 * time.Second)
			for range 2 {
				lasting(4*time.Second, func(on bool) { s.primary.silent.Store(on); s.backup.silent.Store(on) })
				time.Sleep(3*time.Second + s.upTo(5*time.Second))
			}
			s.requireStarts("primary")
		})
	}
}

func TestAPrimaryThatComesAsARelayFallsSilentIsListedFromItsFirstFrame(t *testing.T) {
	const burst = 8 * time.Second
	for after := 300 * time.Millisecond; after < burst; after += time.Second {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				relayed := n.connectAs(relay(burst), "backup", backup)
				time.Sleep(3*burst + after)
				relayed.silent.Store(true)
				n.connectAs(stream, "primary", primary)
				time.Sleep(20 * time.Second)
				listed, _ := n.history()
				require.True(t, slices.ContainsFunc(listed, func(l listing) bool { return l.encoder == "primary" && l.from == 0 }))
			})
		})
	}
}
