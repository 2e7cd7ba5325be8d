package e2e

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// beginOnce is beginArrival for a request that is not tried again.
func (log *workLog) beginOnce(b *broadcaster, g *cluster.Node) *arrival {
	a := b.arriving(streamedBytes)
	a.sendBy(b.viaReporting(func(attempt pushclient.Attempt) {
		if attempt.Path == push.PathSegment {
			a.stream.Abort(attempt.Err)
		}
	}, g))
	a.writeUntil(625)
	log.awaitOutput(b.channel, a.Position, 625)
	return a
}

// resend sends all of a segment to a gateway, on the clock of its first sending.
func (a *arrival) resend(g *cluster.Node) *segment {
	second := a.again()
	second.began = a.began
	second.writeUntil(a.ms())
	answer := second.sendBy(a.b.via(g))
	second.finish()
	return <-answer
}

func TestGatewayThatLosesASegmentBeforeItsEndPaysNothingForIt(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*arrival, *cluster.Node){
		"its sender is silent": func(*arrival, *cluster.Node) {},
		"its sender hangs up":  func(a *arrival, _ *cluster.Node) { a.stream.Abort(errors.New("the test has stopped it")) },
		"it is paused": func(_ *arrival, g *cluster.Node) {
			g.Pause()
			time.AfterFunc(time.Second, g.Resume)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, log := startLogged(t, 3)
			first := n.Gateways[0]
			a := log.beginOnce(n.broadcaster("moves", first), first)
			leave(a, first)
			n.requireListed(a.resend(n.Gateways[1]))
			a.finish() // A trailer that was held up comes after all.
			log.awaitAnswers(a.Channel, a.Position)
			log.requireOwesOnly(first, nil)
			n.requireBoughtOnce(n.Gateways[1])
		})
	}
}

func TestSenderThatTurnsToAnotherGatewayAndFinishesNowherePays(t *testing.T) {
	t.Parallel()
	n, log := startLogged(t, 2)
	first := n.Gateways[0]
	a := log.beginOnce(n.broadcaster("dodges", first), first)
	a.stream.Abort(errors.New("the test has stopped it"))
	a.again().sendBy(a.b.via(n.Gateways[1]))
	eventually(t, "the second gateway to take it", func() bool { return n.attempts(n.Gateways[1], "first") > 0 })
	var atFirst []loggedAttempt
	for _, attempt := range log.awaitAnswers(a.Channel, a.Position) {
		if attempt.link.gateway == first.Name {
			atFirst = append(atFirst, attempt)
		}
	}
	log.requireOwesOnly(first, log.requirePaidFor(atFirst, a.ms()))
}

func TestRepeatWithOtherBytesIsNotSplicedOntoTheFirst(t *testing.T) {
	t.Parallel()
	n, log := startLogged(t, 2)
	g := n.Gateways[0]
	a := log.beginOnce(n.broadcaster("other", g), g)
	other := *a.segment
	other.data, _ = filler.Source(1, 0, streamedBytes, 2000)
	a.b.sender.Sign(&other.Source, other.data)
	a.segment = &other
	require.Equal(t, other.Hash, n.requireListed(a.resend(g)).Source.Hash)
	for _, attempt := range log.awaitAnswers(a.Channel, a.Position) {
		require.Zero(t, attempt.declined)
	}
	n.requireNobodyConvicted()
}

// withHeader adds a header to each request.
type withHeader struct {
	http.RoundTripper
	name string
}

func (w withHeader) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(w.name, "1")
	return w.RoundTripper.RoundTrip(r)
}

// Older publishers say so on every resend of a segment whose first gateway has died. See journal/bugs/payments/bought-twice-after-a-death.md.
func TestWordOfABrokenConnectionTakesNoSegmentFromAGatewayThatWorksOnIt(t *testing.T) {
	t.Parallel()
	n, engine := startWithHeldEngine(t)
	holder, next := n.Gateways[0], n.Gateways[1]
	b, held := n.broadcaster("resent", holder), engine.hold("resent")
	client := pushclient.NewHTTPClient()
	client.Transport = withHeader{client.Transport, "Tombola-Orphaned"}
	resender, err := pushclient.NewSender(pushclient.SenderConfig{
		Client: client, Network: n.Network.Key, Signer: b.account.Owner.Signer, StreamKey: b.account.StreamKey(b.channel), Gateways: []string{next.URL()},
	})
	require.NoError(t, err)
	s := b.next()
	var pushes sync.WaitGroup
	pushes.Go(func() { s.pushTo(t, b.sender) })
	<-held.reached
	pushes.Go(func() { s.pushTo(t, resender) })
	time.Sleep(time.Second)
	bought := n.attempts(next, "first")
	held.open()
	pushes.Wait()
	silent := slices.ContainsFunc(n.Ledgers, func(l *cluster.Node) bool { return strings.Contains(l.LogTail(1000), "a gateway has fallen silent") })
	require.True(t, bought == 0 || silent, "it was bought again, though its gateway answered")
}

func TestGatewayThatKnowsThatItCannotListPassesNoTrailerOn(t *testing.T) {
	t.Parallel()
	n, relay := startWithCuttableGateway(t, transport.CallProtocol)
	log, g := n.logWork(), n.Gateways[0]
	other := n.broadcaster("other", g)
	a := log.beginOnce(n.broadcaster("ends", g), g)
	relay.cut.Store(true)
	var knows atomic.Bool
	stop := repeat(t, 200*time.Millisecond, func() {
		go other.next().pushTo(t, other.viaReporting(func(attempt pushclient.Attempt) {
			if attempt.Err != nil && strings.Contains(attempt.Err.Error(), "money group") {
				knows.Store(true)
			}
		}, g))
	})
	eventually(t, "the gateway to miss the money group", knows.Load)
	stop()
	a.finish()
	for _, attempt := range log.awaitAnswers(a.Channel, a.Position) {
		require.True(t, attempt.trailer == nil || attempt.trailer.Hash != a.Hash, "its workers were given the trailer")
	}
}
