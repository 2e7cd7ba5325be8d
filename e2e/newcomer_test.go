package e2e

import (
	"sync"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

func TestAnEncoderThatIsRefusedLeavesTheOneOnAir(t *testing.T) {
	t.Parallel()
	const source = "-f lavfi -i sine=r=44100 -f lavfi -i testsrc2=r=15:s="
	const encode = " -c:v libx264 -preset ultrafast -g 30 -c:a "
	good := contents(t, samples.Encode(t, "good.flv", source+"160x90 -t 9"+encode+"aac"))
	refused := map[string][]byte{
		"the channel's cap": contents(t, samples.Encode(t, "large.flv", source+"320x180 -t 3"+encode+"aac")),
		"Nellymoser":        contents(t, samples.Encode(t, "other.flv", source+"160x90 -t 3"+encode+"nellymoser")),
	}
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	c := n.createChannel("show", "--max-pixels", "160x90")
	var onAir sync.WaitGroup
	var told string
	onAir.Go(func() { told = samples.SendFLV(t, c.RTMPURL, good, true) })
	awaitPlaylist(t, c.PlaylistURL, "240p", "a segment", func(m *m3u8.Media) bool { return len(m.Segments) > 0 })
	for cause, stream := range refused {
		require.Contains(t, samples.SendFLV(t, n.Gateways[1].RTMPURL(c.StreamKey), stream, false), cause)
	}
	onAir.Wait()
	require.NotContains(t, told, "Rejected")
	_, breaks := saveRuns(t, c, awaitPlaylist(t, c.PlaylistURL, "240p", "the end", func(m *m3u8.Media) bool { return m.Endlist }))
	require.Empty(t, breaks)
}
