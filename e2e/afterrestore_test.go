package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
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

func TestEveryBroadcastGetsOneEndThroughARestore(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Gateways, spec.Workers = 1, 1, 2
	n := startNetwork(t, spec)
	backup, changes := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "changes.jsonl")
	names, keys := []string{"ended-since", "still-on-air", "began-since"}, map[string]string{}
	begin := func(name string) {
		keys[name] = n.createChannel(name).StreamKey
		encodeClip(t, n.Gateways[0].RTMPURL(keys[name]))
		h.await("broadcast.started/" + name + "/1")
	}
	begin("ended-since")
	begin("still-on-air")
	n.tombola("ledger", "backup", backup).ok()
	n.tombola("channel", "end", "ended-since").ok()
	begin("began-since")
	eventually(t, "the ledger to hear that the events were taken", func() bool {
		text, err := os.ReadFile(filepath.Join(n.Ledgers[0].DataDir(), "changes.jsonl"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(changes, text, 0o600))
		return regexp.MustCompile(`"ended-since".*"on_air":false`).Match(text) && regexp.MustCompile(`"began-since".*"on_air":true`).Match(text)
	})

	n.restorePaused(backup)
	time.Sleep(playlist.OffAir + 2*time.Second) // The restored ledger finds its broadcasts lost.
	for range 2 {
		n.tombola("ledger", "redo", changes).ok()
	}
	n.tombola("ledger", "release").ok()
	require.Equal(t, "lost", h.await("broadcast.ended/began-since/1")["reason"])
	require.Equal(t, "lost", h.await("broadcast.ended/still-on-air/1")["reason"])
	// A channel's events come in order.
	encodeClip(t, n.Gateways[0].RTMPURL(keys["ended-since"]))
	eventually(t, "a new start", func() bool {
		return slices.ContainsFunc(h.ids(), regexp.MustCompile(`^broadcast.started/ended-since/\d\d+@`).MatchString)
	})
	for _, name := range names {
		ends := slices.DeleteFunc(h.ids(), func(id string) bool { return !strings.HasPrefix(id, "broadcast.ended/"+name+"/") })
		require.Len(t, slices.Compact(ends), 1, name)
	}
}
