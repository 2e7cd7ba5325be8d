package e2e

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

func TestSegmentPushedToTwoGatewaysAtOnceIsListedOnce(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	b, v := n.broadcaster("twice", n.Gateways...), n.viewer("twice")
	ways := []*pushclient.Sender{b.via(n.Gateways[0]), b.via(n.Gateways[1])}
	v.alternate(n.Gateways, v.play)

	var told []*segment
	for range 20 {
		s := b.next()
		for _, answer := range together(ways, func(way *pushclient.Sender) *segment { return s.pushTo(t, way) }) {
			require.Equal(t, push.Listed, answer.outcome, "%s", answer)
			told = append(told, answer)
		}

		// Two different segments for one position: one is listed, and the other's sender is told.
		rivals := []*segment{b.next()}
		b.broadcast.Next--
		rivals = append(rivals, b.next())
		answers := together([]int{0, 1}, func(i int) *segment { return rivals[i].pushTo(t, ways[i]) })
		if answers[0].err != nil {
			slices.Reverse(answers)
		}
		require.Equal(t, push.Listed, answers[0].outcome, "%s", answers[0])
		require.ErrorIs(t, answers[1].err, playview.ErrConflict)
		told = append(told, answers[0])
	}
	require.Len(t, v.confirm(told...), 40)
}

func TestOfTwoPublishersThatClaimAChannelAtOnceOneIsFenced(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	account, v := n.addAccount("claimed", plenty), n.viewer("claimed")
	var told []*segment
	for range 8 {
		rivals := together(n.Gateways, func(g *cluster.Node) *broadcaster { return n.broadcasterOf(account, g) })
		answers := together(rivals, func(b *broadcaster) *segment { return b.push(b.next()) })
		if answers[0].Broadcast < answers[1].Broadcast {
			slices.Reverse(answers)
		}
		require.Equal(t, push.Listed, answers[0].outcome, "%s", answers[0])
		require.ErrorIs(t, answers[1].err, playview.ErrFenced)
		told = append(told, answers[0])
	}
	require.Len(t, v.confirm(told...), 8)
}

func TestReplayOfAnOldBroadcastChangesNothing(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	old, v := n.broadcaster("replayed", n.Gateways...), n.viewer("replayed")
	recorded := []*segment{old.push(old.next()), old.push(old.next())}
	// These were signed and never sent. The new broadcast takes their positions.
	recorded = append(recorded, old.next(), old.next(), old.next())
	current := n.broadcasterOf(old.account, n.Gateways...)
	current.push(current.next())

	for _, g := range n.Gateways {
		way := old.via(g)
		for _, s := range recorded {
			require.ErrorIs(t, s.pushTo(t, way).err, playview.ErrFenced, "position %d at %s", s.Position, g.Name)
		}
		require.ErrorIs(t, way.End(t.Context(), old.broadcast.Number, old.broadcast.Next), playview.ErrFenced)
	}

	current.push(current.next())
	current.requireAllListed()
	require.Len(t, v.confirm(slices.Concat(old.answers(), current.answers())...), 4)
}

// encodeClip starts an encoder that sends two minutes of the clip in real time.
func encodeClip(t *testing.T, rtmpURL string) *cluster.Process {
	return encodeClipAs(t, "flv", rtmpURL)
}

func encodeClipAs(t *testing.T, format, url string) *cluster.Process {
	recording := filepath.Join(t.TempDir(), "clip.ts")
	require.NoError(t, os.WriteFile(recording, clipSegments(60).Bytes(), 0o600))
	return background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-i", recording, "-c", "copy", "-f", format, url))
}

func TestEncodersThatReplaceEachOtherContinueOnePlaylist(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	c, v := n.createChannel("relay"), n.viewer("relay")

	var proofs map[proof.Position]*proof.Proof
	encoders := uint64(0)
	awaitNext := func() {
		encoders++
		awaitPlaylist(t, c.PlaylistURL, "240p", "a first segment", func(*m3u8.Media) bool { return true })
		eventually(t, "a segment of the new encoder", func() bool {
			proofs = v.review(0)
			return proofs[v.next-1] != nil && proofs[v.next-1].Source.Broadcast == encoders
		})
	}
	connect := func(g *cluster.Node) *cluster.Process {
		defer awaitNext()
		return encodeClip(t, g.RTMPURL(c.StreamKey))
	}
	dropped := func(encoder *cluster.Process) {
		eventually(t, "the replaced encoder to be dropped", func() bool { return encoder.State() != nil })
		require.False(t, encoder.State().Success())
	}

	rival := connect(n.Gateways[0])
	frozen := connect(n.Gateways[1])
	dropped(rival)
	// Its connection stays open and silent, as when a network fails.
	frozen.Signal(syscall.SIGSTOP)
	crashed := connect(n.Gateways[1])
	frozen.Signal(syscall.SIGCONT)
	n.awaitEncoders(c, "primary rtmp on air", "primary rtmp standby")
	crashed.Kill()
	awaitNext()
	frozen.Kill()
	connect(n.Gateways[0])

	history, broadcast := v.history(), uint64(1)
	require.Len(t, proofs, int(v.next-v.first), "every position has a segment")
	for _, position := range slices.Sorted(maps.Keys(proofs)) {
		now := proofs[position].Source.Broadcast
		require.GreaterOrEqual(t, now, broadcast)
		if position > v.first {
			require.Equal(t, now > broadcast, history[place{"240p", position}].discontinuity, "a discontinuity at position %d", position)
		}
		broadcast = now
	}
}
