package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// A resender sends pieces of one film to a channel.
type resender struct {
	n         *network
	account   *cluster.Account
	film      uint64
	publisher *broadcaster
}

// A sending returns once the gateway has answered, whatever it said.
type sending func(r *resender, g *cluster.Node, piece uint64)

// published takes the next position of one broadcast.
func published(r *resender, g *cluster.Node, piece uint64) {
	if r.publisher == nil {
		r.publisher = r.n.broadcasterOf(r.account, g)
	}
	r.publisher.cut(filler.Source(r.film, piece, 20<<10, 2000)).pushTo(r.n.t, r.publisher.via(g))
}

// uploadedFrom numbers the pieces from first.
func uploadedFrom(first uint64) sending {
	return func(r *resender, g *cluster.Node, piece uint64) {
		data, _ := filler.Source(r.film, piece, 20<<10, 2000)
		url := fmt.Sprintf("%s/live/%s/%d.ts", g.URL(), r.account.StreamKey(r.account.Name), first+piece)
		response, err := http.Post(url, "video/mp2t", bytes.NewReader(data))
		require.NoError(r.n.t, err)
		response.Body.Close()
	}
}

func TestFailedBytesAreNotListedWhenThePublisherSendsTheirSourceAgain(t *testing.T) {
	t.Parallel()
	t.Run("at the same gateway", func(t *testing.T) { requireFailedBytesStayOut(t, published, published, 0) })
	t.Run("at another gateway", func(t *testing.T) { requireFailedBytesStayOut(t, published, published, 1) })
}

func TestFailedBytesAreNotListedUnderANewNumbering(t *testing.T) {
	t.Parallel()
	t.Run("at the same gateway", func(t *testing.T) { requireFailedBytesStayOut(t, uploadedFrom(5), uploadedFrom(0), 0) })
	t.Run("at another gateway", func(t *testing.T) { requireFailedBytesStayOut(t, uploadedFrom(5), uploadedFrom(0), 1) })
}

// requireFailedBytesStayOut has a piece fail its checks at the first gateway, while no referee runs.
// When it is sent again, two colluders make the same bytes and pass each other's check.
func requireFailedBytesStayOut(t *testing.T, first, again sending, gateway int) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2, Rules: checkingAll()})
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	corrupt := func(node *cluster.Node) (jobs *atomic.Int64) {
		jobs = new(atomic.Int64)
		n.impersonate(node, func(cfg *worker.Config) { cfg.Engine = wrongEngine{honest, jobs} })
		eventually(t, "both workers at both gateways", func() bool {
			return n.metric(n.Gateways[0], "workers")+n.metric(n.Gateways[1], "workers") == 4
		})
		return jobs
	}
	n.Referees[0].Kill()
	r, g, v := &resender{n: n, account: n.addAccount("news", plenty), film: rand.Uint64()}, n.Gateways[gateway], n.viewer("news")
	listed := func() []entry {
		entries, err := v.read(g, "720p")
		if !errors.Is(err, errNotFound) {
			require.NoError(t, err)
		}
		return slices.DeleteFunc(entries, func(e entry) bool { return e.gap })
	}

	corrupt(n.Workers[0])
	first(r, n.Gateways[0], 0)
	const parties, renditions = 2, 4
	eventually(t, "every rendition to be disputed", func() bool { return n.metric(g, "open_disputes") == parties*renditions })

	jobs := corrupt(n.Workers[1])
	eventually(t, "the colluders to make it again", func() bool {
		again(r, g, 0)
		return jobs.Load() > 0
	})
	require.Empty(t, listed(), "bytes that failed a check were listed")

	piece := uint64(0)
	eventually(t, "a listing of bytes that failed no check, so that nothing else kept those out", func() bool {
		piece++
		again(r, g, piece)
		return len(listed()) > 0
	})
}
