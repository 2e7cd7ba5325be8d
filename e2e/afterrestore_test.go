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

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestAnOpenPlayerGoesOnAfterARestoreHasMadePositionsLeap(t *testing.T) {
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
	leapt := awaitDrained(t, c)
	require.Greater(t, leapt, proof.Position(28))
	encode(t, c.RTMPURL, smallPicture, withSound)
	p.await("a position after the leap", func(s playerState) bool { return s.Position >= leapt && s.State == "Playing, verified" })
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
	backup := filepath.Join(t.TempDir(), "backup")
	n.tombola("ledger", "backup", backup).ok()
	first, event := convict(1), "worker.convicted/operator-1/"+worker.Key().String()
	h.await(event)
	n.awaitArchived(func(d *moneyv1.Batch_Delivered) bool { return d.Convicted })

	n.restorePaused(n.replayed(backup))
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
	backup := filepath.Join(t.TempDir(), "backup")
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
	n.awaitArchived(func(d *moneyv1.Batch_Delivered) bool { return d.Channel == "ended-since" && !d.OnAir })
	n.awaitArchived(func(d *moneyv1.Batch_Delivered) bool { return d.Channel == "began-since" && d.OnAir })

	n.restorePaused(n.replayed(backup))
	n.tombola("ledger", "resume").ok()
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
