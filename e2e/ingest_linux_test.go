package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/proof"
)

func TestChannelsGetTheAddressesOfASuccessorOnlyIfItServes(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1})
	successor := func(settings ...string) *exec.Cmd {
		cmd := exec.Command(binary, "ingest", "--take-over", "--config", n.Ingests[0].ConfigFile())
		cmd.Env = append(os.Environ(), settings...)
		return cmd
	}
	runProgram(t, successor("TOMBOLA_INGEST_SRT="+parseURL(t, n.Gateways[0].SRTURL("key")).Host)).fails(1, "address already in use")
	c := n.createChannel("safe")
	require.Equal(t, n.Ingests[0].SRTURL(c.StreamKey), c.SRTURL)

	certificate, _ := testCertificate(t)
	background(t, successor("TOMBOLA_INGEST_RTMPS="+n.Ingests[0].Link(), "TOMBOLA_INGEST_TLS_CERT="+certificate, "TOMBOLA_INGEST_TLS_KEY="+certificate))
	var printed object
	eventually(t, "a URL for RTMPS", func() bool {
		n.tombola("channel", "rotate-key", c.Name, "--json").into(&printed)
		return printed["rtmps_url"] != nil
	})
	file := filepath.Join(t.TempDir(), "clip.ts")
	require.NoError(t, os.WriteFile(file, clipSegments(1).Bytes(), 0o600))
	for i, way := range [][2]string{{"flv", "rtmps_url"}, {"mpegts", "srt_encrypted_url"}} {
		runProgram(t, exec.CommandContext(bounded(t), "ffmpeg", "-v", "error", "-nostdin", "-re", "-i", file, "-c", "copy", "-f", way[0], printed[way[1]].(string))).ok()
		require.False(t, n.viewer(c.Name).await(n.Gateways[0], "240p", proof.Position(i+1))[i].gap, way)
	}
}

func TestAnAccountIsNotChargedForTheSegmentThatDiesWithAnIngestProcess(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1, Gateways: 1})
	log, c := n.logWork(), n.createChannel("news")
	encodeClip(t, c.RTMPURL)
	// By then the gateway has been calm for long enough to blame a sender.
	log.awaitOutput(c.Name, 7, 1000)
	n.Ingests[0].Kill()
	billed := func(how string) float64 {
		return gauge(t, n.Gateways[0], `tombola_gateway_billed_total{charge="`+how+`"}`)
	}
	require.Zero(t, billed("flagged"))
	eventually(t, "the segment to wait for staff's approval", func() bool { return billed("flagged") > 0 })
}
