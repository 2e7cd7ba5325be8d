package e2e

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

func TestSegmentsLeaveAGatewayThatAloneHearsNoWorker(t *testing.T) {
	t.Parallel()
	relays := map[string]*relay{}
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Customize: func(node *cluster.Node) {
		if node.Role == cluster.Gateway {
			relays[node.Name] = &relay{t: t, doomed: func(hello *tls.ClientHelloInfo) bool { return offers(hello, "tombola-work/") }}
			relays[node.Name].front(node)
		}
	}})
	cutOff, healthy := n.Gateways[0], n.Gateways[1]
	b, upload := n.broadcaster("moves", cutOff, healthy), n.createChannel("upload")
	require.Equal(t, push.Listed, b.push(b.next()).outcome)

	// No gateway would do better, though the idle one has yet to find that out.
	relays[cutOff.Name].cut.Store(true)
	relays[healthy.Name].cut.Store(true)
	require.Equal(t, push.Gap, b.push(b.next()).outcome)
	require.Zero(t, n.attempts(healthy, "first"))
	require.NotContains(t, cutOff.LogTail(200), "sending encoders to other gateways")

	for _, r := range relays {
		r.cut.Store(false)
	}
	for _, g := range []*cluster.Node{healthy, cutOff} {
		b.sender = b.via(g)
		eventually(t, "workers at "+g.Name, func() bool { return b.push(b.next()).outcome == push.Listed })
	}

	b.sender = b.via(cutOff, healthy)
	before := n.attempts(healthy, "first")
	relays[cutOff.Name].cut.Store(true)
	require.Equal(t, push.Listed, b.push(b.next()).outcome, "a segment that unheard workers have is handed back in time")
	require.Equal(t, len(proof.DefaultLadder()), n.attempts(healthy, "first")-before)
	require.Equal(t, push.Listed, b.push(b.next()).outcome)
	require.Equal(t, 2*len(proof.DefaultLadder()), n.attempts(healthy, "first")-before)
	require.Regexp(t, "no workers; connect to another gateway", uploadClip(bounded(t), cutOff, upload.StreamKey, 0))

	relays[cutOff.Name].cut.Store(false)
	eventually(t, "the gateway to take encoders again", func() bool { return uploadClip(bounded(t), cutOff, upload.StreamKey, 1) == nil })
}

func TestTheSegmentInFlightWhenAGatewayLosesItsWorkersIsListedElsewhere(t *testing.T) {
	t.Parallel()
	const symptom = "it is a gap, though another gateway has workers"
	workers := &relay{t: t, doomed: func(hello *tls.ClientHelloInfo) bool { return offers(hello, "tombola-work/") }}
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-1" {
			workers.front(node)
		}
	}})
	b := n.broadcaster("moves", n.Gateways...)
	require.Equal(t, push.Listed, b.push(b.next()).outcome)
	workers.cut.Store(true)
	require.Equal(t, push.Listed, b.push(b.next()).outcome, symptom)
}

func TestTheFundRepaysUnaskedWhatUnheardWorkersMadeOfASegmentThatMoved(t *testing.T) {
	t.Parallel()
	workers := &relay{t: t, doomed: func(hello *tls.ClientHelloInfo) bool { return offers(hello, "tombola-work/") }}
	rules := quickRules()
	rules.BookJobs = 1 // Every book wins.
	n, engine := withHeldEngine(startNetwork(t, cluster.Spec{Ledgers: 1, Rules: rules, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-1" {
			workers.front(node)
		}
	}}))
	n.tombola("fund", "add", "--amount", "1000000", "--id", "first").ok()
	b := n.broadcaster("moves", n.Gateways...)
	held, answer := engine.hold(b.channel), make(chan *segment)
	go func() { answer <- b.push(b.cut(bookFiller())) }()
	// A book is sure to win only if its whole ladder is made.
	require.Eventually(t, func() bool { return held.renditions.Load() >= int64(len(proof.DefaultLadder())) }, testTimeout, time.Millisecond)
	workers.hold.Lock()
	held.open()
	outcome := (<-answer).outcome
	workers.hold.Unlock()
	require.Equal(t, push.Listed, outcome)

	prizes, chargers := n.prizesOf("moves"), map[string]bool{}
	for _, book := range prizes[tombolav1.Book_CHARGE_CHARGED] {
		chargers[string(book.Run)] = true
	}
	require.Len(t, chargers, 1, "gateways that charged")
	account := n.accountNamed("moves")
	require.Positive(t, account.Repaid)
	require.Zero(t, account.Owed)
}

func TestTheUploadInFlightWhenAGatewayLosesItsWorkersIsListedElsewhere(t *testing.T) {
	t.Parallel()
	workers := &relay{t: t, doomed: func(hello *tls.ClientHelloInfo) bool { return offers(hello, "tombola-work/") }}
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-1" {
			workers.front(node)
		}
	}})
	c := n.createChannel("moves")
	require.NoError(t, uploadClip(bounded(t), n.Gateways[0], c.StreamKey, 0))
	workers.cut.Store(true)
	t.Log(uploadClip(bounded(t), n.Gateways[0], c.StreamKey, 1)) // ffmpeg reads no answer.
	awaitSegments(t, c, 2)
	entries, err := n.viewer(c.Name).read(n.Gateways[1], "240p")
	require.NoError(t, err)
	require.False(t, entries[1].gap, "it is a gap, though another gateway has workers")
}
