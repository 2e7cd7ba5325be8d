package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

func TestAGatewayThatIsShortOfCPURefusesStartsAndSaysSo(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-1" {
			node.Settings["memory_mb"] = 1 << 16
		}
	}})
	gateway := n.Gateways[0]
	var senders []*pushclient.Sender
	for i := range 12 {
		name := fmt.Sprint("next-", i)
		senders = append(senders, (&broadcaster{n: n, account: n.addAccount(name, plenty), channel: name}).via(gateway))
	}
	// Small demands are never blamed for the CPU. Each start is taken to cost what this channel does, so eight are enough.
	large := n.broadcaster("large", gateway)
	repeat(t, time.Second, func() { large.push(large.cut(filler.Source(rand.Uint64(), 0, 6<<20, 2000))) })
	startAll := func() []error {
		refusals := make(chan error)
		for _, sender := range senders {
			go func() {
				_, err := sender.Start(t.Context())
				refusals <- err
			}()
		}
		errs := make([]error, len(senders))
		for i := range errs {
			errs[i] = <-refusals
		}
		return errs
	}

	// It runs for a fifth of the time, as under a quota.
	feed := repeat(t, time.Millisecond, func() {
		gateway.Pause()
		time.Sleep(400 * time.Millisecond)
		gateway.Resume()
		time.Sleep(100 * time.Millisecond)
	})
	eventually(t, "a refusal for CPU", func() bool {
		return slices.ContainsFunc(startAll(), func(err error) bool {
			return errors.Is(err, ingest.ErrOverloaded) && strings.Contains(err.Error(), "this gateway has too little CPU")
		})
	})
	feed()
	_, metrics := httpGet(t, gateway.OpsURL()+"/metrics")
	require.Regexp(t, `\ntombola_admission_refusals_total\{resource="cpu"\} [1-9]`, string(metrics))
}
