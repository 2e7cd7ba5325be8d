package e2e

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/push"
)

// The first gateway wakes with unsampled outputs in hand, while the second is still checking its own.
func TestGatewayThatWasTakenOverListsNothingUnchecked(t *testing.T) {
	t.Parallel()
	n, g := startWithHeldEngine(t)
	first, second := n.Gateways[0], n.Gateways[1]
	b := n.broadcaster("taken", second)
	require.Equal(t, push.Listed, b.push(b.next()).outcome)

	seg, early := b.next(), g.hold(b.channel)
	atFirst, atSecond := make(chan *segment, 1), make(chan *segment, 1)
	go func() { atFirst <- seg.pushTo(t, b.via(first)) }()
	<-early.reached
	first.Pause()
	checks := n.attempts(second, "check")
	late := g.hold(b.channel)
	go func() { atSecond <- seg.pushTo(t, b.via(second)) }()
	eventually(t, "the second gateway takes over", func() bool { return n.attempts(second, "check") > checks })

	early.open()
	first.Resume()
	eventually(t, "the first gateway's listing is answered", func() bool {
		_, metrics := httpGet(t, first.OpsURL()+"/metrics")
		return len(atFirst) > 0 || !bytes.Contains(metrics, []byte("\ntombola_playlist_taken_over_total 0\n"))
	})
	late.open()
	answer := <-atSecond
	require.Equal(t, push.Listed, answer.outcome)
	require.Equal(t, second.Name, n.viewer(b.channel).confirm(answer)[seg.Position].Gateway.Name)
	<-atFirst
}
