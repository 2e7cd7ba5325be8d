package e2e

import (
	"encoding/hex"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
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

func TestAConvictionIsNotAnnouncedAgainAfterARestore(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Gateways = 1, 1
	n := startNetwork(t, spec)
	worker, err := identity.Load(n.Workers[0].KeyFile())
	require.NoError(t, err)
	referee, err := identity.Load(n.Referees[0].KeyFile())
	require.NoError(t, err)
	engine := n.inspect().Engines[0].Id
	convict := func(source byte) string {
		ledger, job := client.New(n.Network, referee), proof.Job{Channel: "news", Engine: engine, Source: proof.Hash{source}}
		defer ledger.Close()
		receipt, verdict := proof.Receipt{Job: job, Worker: worker.Key(), Output: proof.Hash{1}}, proof.Receipt{Job: job, Worker: referee.Key()}
		worker.Sign(n.Network.Key, &receipt)
		referee.Sign(n.Network.Key, &verdict)
		conviction, err := ledger.Convict(bounded(t), &tombolav1.ConvictRequest{Receipt: canon.Marshal(&receipt), Verdict: canon.Marshal(&verdict)})
		require.NoError(t, err)
		return hex.EncodeToString(conviction.Id)
	}
	backup, changes := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "changes.jsonl")
	n.tombola("ledger", "backup", backup).ok()
	first, event := convict(1), "worker.convicted/operator-1/"+worker.Key().String()
	h.await(event)
	eventually(t, "the ledger to hear that the event was taken", func() bool {
		text, err := os.ReadFile(filepath.Join(n.Ledgers[0].DataDir(), "changes.jsonl"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(changes, text, 0o600))
		return regexp.MustCompile(`"convicted":true.*\n`).Match(text)
	})

	n.restorePaused(backup)
	n.tombola("ledger", "redo", changes).ok()
	awaitLog(t, n.Gateways[0], 2, "msg=worker.convicted")
	n.tombola("ledger", "release").ok()
	n.tombola("conviction", "overturn", first).ok()
	convict(2)
	h.await(event + "/2@") // A worker's events come in order.
	for _, id := range h.ids() {
		require.NotContains(t, id, event+"@")
	}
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
