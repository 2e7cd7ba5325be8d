package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/proof"
)

// The backup has the publisher's broadcast, and is from before the encoder's. Both restores are of one file.
func TestSendersAndViewersGoOnThroughTwoRestoresAndNothingGoesBack(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Gateways, spec.Workers, spec.Customize = 1, 2, 2, usualWindowSpec.Customize
	n := startWithIngest(t, spec)
	published, encoded := n.createChannel("published", "--ladder", "240p:240:400"), n.createChannel("encoded", "--ladder", "240p:240:400")
	viewers := []*viewer{n.viewer(published.Name), n.viewer(encoded.Name)}
	publisher := n.publisher(published)
	source := exec.CommandContext(t.Context(), "ffmpeg", "-v", "error", "-nostdin", "-re", "-i", clipFile(t, 120), "-c", "copy", "-f", "mpegts", "-")
	var err error
	publisher.Stdin, err = source.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, source.Start())
	background(t, publisher)
	awaitSegments(t, published, 1)
	backup := filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()
	playFilm(t, 0, 75, "-f", "flv", encoded.RTMPURL)
	awaitSegments(t, encoded, 3)
	backup = n.replayed(backup)

	ffmpeg := watchWithFFmpeg(t, encoded.PlaylistURL)
	for _, v := range viewers {
		defer v.alternate(n.Gateways, nil)()
	}
	listed := func(v *viewer) (count int) {
		for _, e := range v.history() {
			if !e.gap {
				count++
			}
		}
		return count
	}
	for restores := range 3 {
		if restores > 0 {
			n.restoreAlone(backup)
		}
		counts := []int{listed(viewers[0]), listed(viewers[1])}
		eventually(t, "listings of both channels", func() bool { return listed(viewers[0]) > counts[0]+2 && listed(viewers[1]) > counts[1]+2 })
		decoded := ffmpeg.decoded.Load()
		eventually(t, "ffmpeg to play on", func() bool { return ffmpeg.decoded.Load() > decoded+clip.SegmentFrames })
	}
	ffmpeg.stop(t)

	h.mu.Lock()
	defer h.mu.Unlock()
	for _, event := range h.events {
		for _, v := range viewers {
			if strings.HasPrefix(event["id"].(string), "segment.gap/"+v.channel+"/") {
				e, seen := v.history()[place{"240p", proof.Position(event["position"].(float64))}]
				require.False(t, seen && !e.gap, "%v was listed", event)
			}
		}
	}
}

func TestStockPlayersOutlastARestore(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, usualWindowSpec)
	c, players, backup := n.createChannel("newsroom", "--ladder", "240p:240:400"), openStockPlayers(t), filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()
	playFilm(t, 0, 75, "-f", "flv", c.RTMPURL)
	awaitSegments(t, c, 3)
	players.watch(c)
	players.reach(5)
	n.restoreAlone(n.replayed(backup))
	players.reach(36)
}
