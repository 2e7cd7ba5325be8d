package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestAPublishersStandbyThatCouldNotGoOnAirIsDropped(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2})
	c := n.createChannel("capped", "--ladder", "240p:240:400", "--max-frame-rate", "20")
	sendTo(t, c.RTMPURL)
	n.awaitEncoders(c, "primary rtmp on air")
	backupURL := func() string {
		_, url := n.listeningPublisher(c)
		return strings.Replace(url, "/live/", "/backup/", 1)
	}
	fits := sendTo(t, backupURL())
	n.awaitEncoders(c, "primary rtmp on air", "backup push standby")
	tooFast := playFilm(t, 0, 120, "-f", "flv", backupURL())
	eventually(t, "the standby to be dropped", func() bool { return tooFast.State() != nil })
	require.EqualValues(t, 1, n.awaitEncoders(c, "primary rtmp on air", "backup push standby").Broadcast)
	require.Nil(t, fits.State())
}
