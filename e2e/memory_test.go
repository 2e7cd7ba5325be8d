package e2e

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

const largeBytes = 2 << 20

func TestAFullPeerRefusesWorkBeforeItIsPaidFor(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]func(*broadcaster) *segment{
		"whole":    func(b *broadcaster) *segment { return b.push(b.cut(filler.Source(rand.Uint64(), 0, largeBytes, 2000))) },
		"streamed": func(b *broadcaster) *segment { return b.rush(largeBytes) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Zero(t, fillPeer(t, send), "tasks were bought for the refused segment")
		})
	}
}

// Neither a first frame nor the segment before foretells these, so they can be refused only at their trailers.
func TestAFullPeerIsSentNoSegmentThatTurnsOutLarge(t *testing.T) {
	t.Parallel()
	fillPeer(t, func(b *broadcaster) *segment {
		if small := b.push(b.next()); small.outcome != push.Listed {
			return small
		}
		return b.rush(largeBytes)
	})
}

// rush sends a first frame, and the rest as soon as the gateway has the position, or has had a second to take it.
func (b *broadcaster) rush(bytes int) *segment {
	a := b.arriving(bytes)
	s, finish := *a.segment, sync.OnceFunc(a.finish)
	a.began = a.began.Add(-2 * time.Second)
	defer time.AfterFunc(time.Second, finish).Stop()
	s.outcome, s.err = b.sender.Stream(b.n.t.Context(), s.Header(), a.stream, finish)
	return &s
}

// fillPeer sends until the other gateway has no room for a copy. It returns how many tasks the last call of send bought.
func fillPeer(t *testing.T, send func(*broadcaster) *segment) int {
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Customize: func(node *cluster.Node) {
		if node.Role == cluster.Gateway {
			node.Settings["window"] = "10m"
		}
		if node.Name == "gateway-2" {
			node.Settings["memory_mb"] = 128
		}
	}})
	roomy := n.Gateways[0]
	running, late := n.broadcaster("running", roomy), n.broadcaster("late", roomy)

	// 64 MiB has room for far fewer than 200 of these.
	var last *segment
	var sent, bought int
	for sent < 200 {
		sent, bought = sent+1, n.attempts(roomy, "first")
		if last = send(running); last.outcome != push.Listed {
			break
		}
	}
	require.Greater(t, sent, 24, "most of the memory is used: %s", last)
	require.ErrorContains(t, last.err, "memory is full", last)
	_, metrics := httpGet(t, roomy.OpsURL()+"/metrics")
	require.Contains(t, string(metrics), "\ntombola_store_copy_failures_total 0\n")

	_, err := late.sender.Start(bounded(t))
	require.ErrorContains(t, err, "no new broadcast")
	return n.attempts(roomy, "first") - bought
}
