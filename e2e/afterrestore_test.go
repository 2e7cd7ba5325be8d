package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

func TestAnOpenPlayerGoesOnAfterARestoreHasTakenPositionsBack(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c, backup := n.createChannel("newsroom"), filepath.Join(t.TempDir(), "backup")
	require.Equal(t, http.StatusOK, n.pushClip(c.StreamKey))
	n.tombola("ledger", "backup", backup).ok()
	flv, err := os.ReadFile(samples.Encode(t, "source.flv", "-f lavfi -i testsrc2="+smallPicture+" -t 56 -c:v libx264 -preset veryfast -g 30 -bf 0 -pix_fmt yuv420p"))
	require.NoError(t, err)
	samples.SendFLV(t, c.RTMPURL, flv, false)
	encoder := encode(t, c.RTMPURL, smallPicture, withSound)
	p := openPlayer(t, c.WatchURL)
	p.await("a late position", func(s playerState) bool { return s.Position > 28 })

	encoder.Kill()
	n.restoreAlone(backup)
	awaitLog(t, n.Gateways[0], 2, "gateway is serving")
	awaitDrained(t, c)
	encode(t, c.RTMPURL, smallPicture, withSound)
	p.await("an early position", func(s playerState) bool { return s.Position < 28 && s.State == "Playing, verified" })
}

func TestABroadcastThatBeganAfterTheBackupGetsItsEnd(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the broadcast had no end") {
		return
	}
	h, spec := startHooks(t)
	spec.Ledgers, spec.Gateways, spec.Workers = 1, 1, 2
	n := startNetwork(t, spec)
	c, backup := n.createChannel("news"), filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()
	encoder := encode(t, c.RTMPURL, smallPicture, withSound)
	h.await("broadcast.started/news/1")
	n.Ledgers[0].Pause()
	encoder.Kill()
	n.restoreAlone(backup)
	time.Sleep(playlist.OffAir + 2*time.Second)
	require.Regexp(t, "broadcast.ended/news/1", fmt.Sprint(h.ids()), "the broadcast had no end")
}
