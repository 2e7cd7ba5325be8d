package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// lowLatencyChannel is addAccount for a channel with that setting, all of whose jobs are checked.
func (n *network) lowLatencyChannel(name string, gateway *cluster.Node) *cluster.Account {
	settings := &v1.ChannelSettings{LowLatency: new(true), CheckPercent: new(uint32(100))}
	account := &cluster.Account{Name: name, Deposit: plenty, Channels: []cluster.Channel{{Name: name, Settings: settings}}}
	require.NoError(n.t, n.AddAccounts(bounded(n.t), account))
	eventually(n.t, "every worker", func() bool { return n.metric(gateway, "workers") == len(n.Workers) })
	return account
}

func (n *network) lowLatencyBroadcaster(name string, gateway *cluster.Node) *broadcaster {
	return n.broadcasterOf(n.lowLatencyChannel(name, gateway), gateway)
}

// arrivingWithMarks is arriving, for a publisher that does as its gateway asks.
func (b *broadcaster) arrivingWithMarks() *arrival {
	a := b.arriving(streamedBytes)
	a.stream.LowLatency = b.sender.LowLatency()
	return a
}

// earlyParts counts those that a gateway has committed before their segment's listing.
func (n *network) earlyParts(g *cluster.Node) int { return n.metric(g, "part_wait_seconds_count") }

func TestPartsAreCheckedAndShownWhileTheirSegmentArrives(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	g := n.Gateways[0]
	b := n.lowLatencyBroadcaster("news", g)
	a, v := b.arrivingWithMarks(), n.viewer("news")
	answer := a.sendBy(b.sender)
	// A frame lasts 125 ms. Filler does not say that it has no B-frames, so a part needs the two frames after it.
	for part, ms := range []uint32{625, 1000, 1250, 1625} {
		a.writeUntil(ms)
		eventually(t, "the next part", func() bool { return len(v.parts(n.Gateways[1], a.Position)) == part+1 })
	}
	a.finish()
	n.requireListed(<-answer)
	v.requireWholeInParts(n.Gateways[1], a.Position)

	// A publisher that signs no marks gets whole segments, and so does a channel without the setting, whatever its publisher signs.
	plain := n.broadcaster("sport", g)
	require.False(t, plain.sender.LowLatency())
	for _, b := range []*broadcaster{b, plain} {
		a := b.arriving(streamedBytes)
		a.stream.LowLatency = b == plain
		answer := a.sendBy(b.sender)
		a.finish()
		n.requireListed(<-answer)
		require.Empty(t, n.viewer(b.channel).parts(g, a.Position))
	}
	n.requireNobodyConvicted()
}

// A baitingEngine spoils the first picture of each output, and never ends one. So its worker signs for parts alone.
type baitingEngine struct{ engine.Engine }

func (e baitingEngine) Start(h *proof.Header, renditions []engine.Rendition, progress engine.Progress) engine.Transcoder {
	for i := range renditions {
		renditions[i].Done = func([]byte, error) {}
	}
	return e.Engine.Start(h, renditions, func(ms uint32, outputs [][]byte) {
		for i, output := range outputs {
			if end, ok := mpegts.EndOfFrames(output, true, 1); ok {
				outputs[i] = bytes.Clone(output)
				outputs[i][end-1] ^= 1
			}
		}
		progress(ms, outputs)
	})
}

// No referee runs until the segment's gateway is dead, and the segment never has a trailer.
func TestAWrongPartConvictsThoughItsSegmentNeverEnds(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2})
	g, referee, cheat := n.Gateways[0], n.Referees[0], n.Workers[0]
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	n.impersonate(cheat, func(cfg *worker.Config) { cfg.Engine = baitingEngine{honest} })
	referee.Kill()
	b := n.lowLatencyBroadcaster("news", g)
	a := b.arrivingWithMarks()
	a.sendBy(b.sender)
	a.writeUntil(600)
	eventually(t, "the ledger to have both parties' parts of each rendition", func() bool {
		unfiled, _ := filepath.Glob(filepath.Join(g.DataDir(), "disputes", "*.evidence.v1"))
		return n.metric(n.Gateways[1], "open_disputes") == 2*len(proof.DefaultLadder()) && len(unfiled) == 0
	})
	require.Zero(t, n.earlyParts(g))
	g.Kill()

	require.NoError(t, referee.Start())
	eventually(t, "a ruling on every dispute", func() bool { return n.metric(n.Gateways[1], "open_disputes") == 0 })
	eventually(t, "a conviction with its evidence", func() bool {
		files, _ := filepath.Glob(filepath.Join(n.Ledgers[0].DataDir(), "evidence", "*"))
		return len(files) == 3
	})
	convictions := n.inspect().Convictions
	require.Len(t, convictions, 1)
	require.Equal(t, cheat.Key[:], convictions[0].Worker)
	require.Contains(t, n.tombola("conviction", "replay", n.status().Convictions[0].ID).ok(), "agrees with the referee")
}

// The gateway signs the marks here. The clip has B-frames and sound.
func TestHonestFFmpegWorkersAgreeOnEveryPartOfALiveStream(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2, Engine: engine.FFmpeg})
	g, path := n.Gateways[0], filepath.Join(t.TempDir(), "clip.ts")
	key := n.lowLatencyChannel("news", g).StreamKey("news")
	require.NoError(t, os.WriteFile(path, clip.Segment(0), 0o600))
	background(t, exec.Command("ffmpeg", "-v", "error", "-re", "-stream_loop", "-1", "-i", path, "-c", "copy", "-f", "flv", g.RTMPURL(key)))
	eventually(t, "the parts of five segments", func() bool {
		require.Zero(t, n.metric(g, "disputes_recorded_total"))
		return n.earlyParts(g) >= 24
	})
	n.requireNobodyConvicted()
}
