package ingest_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

func TestAnIssuedKeyIsFoundAmongOtherWords(t *testing.T) {
	issued := ingest.NewStreamKey("my-show_2")
	for _, spelling := range []string{
		"live/KEY", "live/KEY/", "live/KEY/stream.1", "live/mp4:KEY", "live/KEY.flv", "live/KEY \n", "live?vhost=a.example.com/KEY", "live/show.sd?token=KEY&v=1.5",
		"#!::h=live.example.com,r=live/show,s=KEY", "publish:live/show:user.name:KEY",
	} {
		assert.Equal(t, issued, ingest.KeyIn(strings.Replace(spelling, "KEY", issued, 1)), spelling)
	}
}

func TestSRTTakesTheUsualSpellingsOfAKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	for _, id := range []string{"#!::u=KEY", "#!::r=live/KEY,m=publish", "#!::h=live/KEY,m=publish", "#!::r=show,s=KEY", "%23!::r%3DKEY", "publish:KEY", "publish/live/KEY", "/live/KEY"} {
		conn, err := dialSRT(w.srt, strings.Replace(id, "KEY", key, 1))
		require.NoError(t, err, id)
		require.NoError(t, conn.Close())
	}
	for _, id := range []string{"read:KEY", "play/live/KEY", "#!::u=KEY,m=request"} {
		_, err := dialSRT(w.srt, strings.Replace(id, "KEY", key, 1))
		require.ErrorContains(t, err, rejectedWith(1405), id)
	}
	_, err := dialSRT(w.srt, "#!::u=show.wrong")
	require.ErrorContains(t, err, rejectedWith(1401))
	assert.Zero(t, w.number(), "no broadcast began")
}

// rejectedWith is how gosrt shows the code that libsrt reports as this.
func rejectedWith(code uint32) string { return packet.HandshakeType(1000 + code).String() }

func TestSRTThatIsNotMPEGTSIsRefusedByNameAndThenByCode(t *testing.T) {
	t.Parallel()
	for container, name := range map[string]string{"flv": "FLV", "mkv": "Matroska", "h264": "bare H.264", "m2ts": "of 192"} {
		t.Run(container, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, &pipeline{})
			stream := read(t, samples.Encode(t, "in."+container, "-f lavfi -i testsrc2=s=128x72:r=30 -t 0.3 -c:v libx264"))
			for attempt := 1; attempt <= 2; attempt++ {
				conn, err := dialSRT(w.srt, key)
				require.NoError(t, err)
				for piece := range slices.Chunk(stream[:2000], 1000) {
					_, _ = conn.Write(piece)
				}
				await(t, "the refusal", func() bool { return w.server.Troubles.Recent()["show"].Count == attempt })
				_ = conn.Close()
			}
			w.awaitTrouble(t, "malformed", name)
			_, err := dialSRT(w.srt, key)
			require.ErrorContains(t, err, rejectedWith(1415))
			mended, err := dialSRT(w.srt, key)
			require.NoError(t, err)
			require.NoError(t, mended.Close())
		})
	}
}

func TestSRTOptionsThatTheLibraryRejectsAreReported(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	for option, cause := range map[string]string{"tlpktdrop=0": "tlpktdrop", "nakreport=0": "nakreport"} {
		ffmpegFails(t, "-f", "lavfi", "-i", "sine", "-t", "1", "-c:a", "aac", "-f", "mpegts", srt.URL(w.srt, key)+"&"+option)
		w.awaitTrouble(t, "malformed", cause)
	}

	_, err := dialSRT(asVersion(t, w.srt, 0x010304), key)
	require.ErrorContains(t, err, packet.HandshakeType(gosrt.REJ_VERSION).String())
	w.awaitTrouble(t, "malformed", "older than 1.4.1")
}

// asVersion returns the address of a relay that makes its caller's handshake that of another version of libsrt.
func asVersion(t *testing.T, server string, version uint32) string {
	request := func(version uint32) []byte {
		return fmt.Appendf(nil, "\x00\x01\x00\x03\x00%c%c%c", version>>16, version>>8&0xff, version&0xff)
	}
	return relay(t, server, func(datagram []byte) {
		copy(datagram, bytes.Replace(datagram, request(gosrt.SRT_VERSION), request(version), 1))
	})
}
