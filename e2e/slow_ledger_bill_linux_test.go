package e2e

import (
	"crypto/tls"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// A delayLine gives out each piece of a stream some time after it came. It must be read with at least a piece's room.
type delayLine chan delayedPiece

type delayedPiece struct {
	data []byte
	due  time.Time
}

func newDelayLine(from io.Reader, delay *atomic.Int64) delayLine {
	line := make(delayLine, 10_000)
	go func() {
		defer close(line)
		for {
			data := make([]byte, 4<<10)
			size, err := from.Read(data)
			if err != nil {
				return
			}
			line <- delayedPiece{data[:size], time.Now().Add(time.Duration(delay.Load()))}
		}
	}()
	return line
}

func (l delayLine) Read(into []byte) (int, error) {
	piece, open := <-l
	if !open {
		return 0, io.EOF
	}
	time.Sleep(time.Until(piece.due))
	return copy(into, piece.data), nil
}

// listBehindSlowLink lists a segment at a gateway whose playlist group answers slowly, and returns what the account is charged for it.
// The channel has just moved, so that gateway must read the playlist to learn that its listing shows.
func listBehindSlowLink(t *testing.T, afterListing func(*relay)) (charged int) {
	// A sudden delay would be a silence, which ends the link.
	const slowest, step = 1200 * time.Millisecond, 100 * time.Millisecond
	var delay atomic.Int64
	r := &relay{
		t: t,
		doomed: func(hello *tls.ClientHelloInfo) bool {
			return !slices.Contains(hello.SupportedCurves, tls.X25519MLKEM768) && offers(hello, "tombola-playlist/")
		},
		wrapAnswers: func(from io.Reader) io.Reader { return newDelayLine(from, &delay) },
	}
	rules := quickRules()
	rules.BookRounds = 60
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Rules: rules, Customize: func(node *cluster.Node) {
		if node.Role == cluster.Ledger {
			r.front(node)
		} else if node.Name == "gateway-2" {
			node.Env = []string{"GODEBUG=tlsmlkem=0"} // So the relay knows it.
		}
	}})
	b, g := n.broadcaster("news", n.Gateways[0]), n.Gateways[1]
	n.requireListed(b.push(b.next()))
	b.sender = b.via(g)
	for time.Duration(delay.Add(int64(step))) < slowest {
		time.Sleep(step)
	}
	moved := b.push(b.next())
	afterListing(r)
	require.Equal(t, push.Listed, moved.outcome)
	n.viewer("news").await(n.Gateways[0], "240p", moved.Position+1)

	billed := func(charge string) int { return n.metric(g, `billed_total{charge="`+charge+`"}`) }
	eventually(t, "the bill", func() bool { return billed("charged")+billed("flagged")+billed("refunded") > 0 })
	return billed("charged")
}

// See journal/bugs/payments/slow-ledger-makes-listings-free.md.
func TestAListingIsChargedThoughEachReadOfThePlaylistTakesOverASecond(t *testing.T) {
	t.Parallel()
	require.Positive(t, listBehindSlowLink(t, func(*relay) {}), "the listing is free")
}

func TestAListingIsChargedThoughItsGatewayThenLosesThePlaylistGroup(t *testing.T) {
	t.Parallel()
	const symptom = "the listing is free"
	if knownbug.Fails(t, symptom) {
		return
	}
	require.Positive(t, listBehindSlowLink(t, func(r *relay) { r.cut.Store(true) }), symptom)
}
