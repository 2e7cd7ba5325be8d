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

// moveBehindSlowLink returns a sender that has just moved to a gateway whose playlist group answers slowly, and what that gateway then charges.
func moveBehindSlowLink(t *testing.T, bookRounds uint64, window string) (b *broadcaster, r *relay, awaitCharged func() int) {
	// A sudden delay would be a silence, which ends the link.
	const slowest, step = 1200 * time.Millisecond, 100 * time.Millisecond
	var delay atomic.Int64
	r = &relay{
		t: t,
		doomed: func(hello *tls.ClientHelloInfo) bool {
			return !slices.Contains(hello.SupportedCurves, tls.X25519MLKEM768) && offers(hello, "tombola-playlist/")
		},
		wrapAnswers: func(from io.Reader) io.Reader { return newDelayLine(from, &delay) },
	}
	rules := quickRules()
	rules.BookRounds = bookRounds
	settings := map[cluster.Role]cluster.Settings{cluster.Gateway: {"window": window}}
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Rules: rules, Settings: settings, Customize: func(node *cluster.Node) {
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
	billed := func(charge string) int { return n.metric(g, `billed_total{charge="`+charge+`"}`) }
	return b, r, func() int {
		eventually(t, "the bill", func() bool { return billed("charged")+billed("flagged")+billed("refunded") > 0 })
		return billed("charged")
	}
}

// listBehindSlowLink lists that sender's next segment, and returns what the account is charged for it.
func listBehindSlowLink(t *testing.T, afterListing func(*relay)) (charged int) {
	b, r, awaitCharged := moveBehindSlowLink(t, 60, "3m")
	moved := b.push(b.next())
	afterListing(r)
	require.Equal(t, push.Listed, moved.outcome)
	b.n.viewer("news").await(b.n.Gateways[0], "240p", moved.Position+1)
	return awaitCharged()
}

// See journal/bugs/payments/slow-ledger-makes-listings-free.md.
func TestAListingIsChargedThoughEachReadOfThePlaylistTakesOverASecond(t *testing.T) {
	t.Parallel()
	require.Positive(t, listBehindSlowLink(t, func(*relay) {}), "the listing is free")
}

func TestAListingIsChargedThoughItsGatewayThenLosesThePlaylistGroup(t *testing.T) {
	t.Parallel()
	require.Positive(t, listBehindSlowLink(t, func(r *relay) { r.cut.Store(true) }), "the listing is free")
}

func TestAListingIsChargedThoughItsAnswerIsLostAndItHasLeftThePlaylist(t *testing.T) {
	t.Parallel()
	b, r, awaitCharged := moveBehindSlowLink(t, 240, "8s") // A charge may come for 96 s.
	v, other, moved := b.n.viewer("news"), b.n.Gateways[0], b.next()
	go b.sender.Send(t.Context(), &moved.Source, moved.data, time.Now()) //nolint:errcheck // Its gateway hears no answer.
	entries := v.await(other, "240p", moved.Position+1)
	r.cut.Store(true)
	require.False(t, entries[len(entries)-1].gap)
	b.sender = b.via(other)
	defer b.stream()()
	eventually(t, "the entry to leave the playlist", func() bool {
		entries, err := v.read(other, "240p")
		return err == nil && len(entries) > 0 && entries[0].position > moved.Position
	})
	r.cut.Store(false)
	require.Positive(t, awaitCharged(), "the listing is free")
}
