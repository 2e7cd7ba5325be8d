package e2e

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/bluenviron/gortmplib"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

func TestAFullGatewaySendsNewBroadcastsElsewhereUnlessTheyOutrankItsOwn(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-1" {
			node.Settings["memory_mb"], node.Settings["window"] = 128, "10m"
		}
	}})
	full := n.Gateways[0]
	source := func() ([]byte, uint32) { return filler.Source(rand.Uint64(), 0, 80<<10, 2000) }
	// Over such a window, this one channel needs more than the gateway has.
	running := n.broadcaster("running", full)
	stop := repeat(t, 4*pace, func() { running.push(running.cut(source())) })
	metrics := func() string {
		_, text := httpGet(t, full.OpsURL()+"/metrics")
		return string(text)
	}
	eventually(t, "no headroom", func() bool { return strings.Contains(metrics(), "\ntombola_admission_headroom_channels 0\n") })

	key := n.addAccount("uploader", plenty).StreamKey("uploader")
	var landed string
	eventually(t, "a redirected upload", func() bool {
		data, _ := source()
		response, err := http.Post(full.URL()+"/live/"+key+"/0.ts", "video/mp2t", bytes.NewReader(data))
		require.NoError(t, err)
		response.Body.Close()
		landed = response.Request.URL.String()
		return response.StatusCode == http.StatusOK
	})
	require.False(t, strings.HasPrefix(landed, full.URL()+"/"), landed)

	late := n.broadcaster("late", n.Gateways...)
	require.Equal(t, push.Listed, late.push(late.next()).outcome)

	require.NotEqual(t, full, n.sendSteadily(full, "rtmp", 3).nextSigner(full))

	stop()
	running.requireAllListed()
	require.Regexp(t, `\ntombola_admission_channels\{level="whole"\} 1\n`, metrics())
	require.Regexp(t, `\ntombola_admission_refusals_total\{resource="memory"\} [1-9]`, metrics())

	vip := n.addAccount("vip", plenty)
	n.tombola("channel", "set", "vip", "--key", n.AccountKey("vip"), "--priority", "1").fails(1, "only the admin")
	n.tombola("channel", "set", "vip", "--key", n.AdminKey(), "--priority", "1").ok()
	eventually(t, "the gateway to hear of the priority", func() bool {
		_, err := (&broadcaster{n: n, account: vip, channel: "vip"}).via(full).Start(bounded(t))
		return err == nil
	})
	first := n.broadcasterOf(vip, full)
	eventually(t, "the lower priority to give way", func() bool {
		require.Equal(t, push.Listed, first.push(first.cut(source())).outcome)
		gave := running.push(running.cut(source()))
		return gave.outcome == push.Partial || errors.Is(gave.err, ingest.ErrOverloaded)
	})
	eventually(t, "only the higher priority to count as whole", func() bool {
		return strings.Contains(metrics(), "\ntombola_admission_channels{level=\"whole\"} 1\n")
	})
}

func TestAnEncoderIsToldThatNoGatewayHasRoom(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1, Settings: map[cluster.Role]cluster.Settings{cluster.Gateway: {"memory_mb": 128, "window": "10m"}}})
	for _, g := range n.Gateways {
		n.hog(g)
	}
	key := n.addAccount("encoder", plenty).StreamKey("encoder")
	for _, node := range []*cluster.Node{n.Gateways[0], n.Ingests[0]} {
		address, err := url.Parse(node.RTMPURL(key))
		require.NoError(t, err)
		require.Error(t, (&gortmplib.Client{URL: address, Publish: true}).Initialize(bounded(t)))
		eventually(t, "the cause", func() bool { return strings.Contains(node.LogTail(20), `channel=encoder kind=overloaded`) })
	}
	sender := (&broadcaster{n: n, account: n.addAccount("publisher", plenty), channel: "publisher"}).via(n.Gateways[0])
	eventually(t, "the resource in the status", func() bool {
		_, err := sender.Start(bounded(t))
		return errors.Is(err, ingest.ErrOverloaded) && strings.Contains(n.tombola("status").stdout, "short of memory")
	})
}
