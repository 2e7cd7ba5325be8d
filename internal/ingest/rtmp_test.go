package ingest_test

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/samples"
)

// GStreamer says its goodbye in several messages, and fails if the server closes after the first.
func TestAnEncoderThatHasFinishedMayCloseFirst(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	sent := record(t, samples.Encode(t, "short.flv", "-f lavfi -i sine -t 0.2 -c:a aac"), w.rtmp)
	await(t, "the first broadcast's end", w.ended)
	conn, err := net.Dial("tcp", w.rtmp)
	require.NoError(t, err)
	defer conn.Close()
	began := time.Now()
	_, err = conn.Write(sent)
	require.NoError(t, err)
	heard, err := io.ReadAll(conn)
	require.NoError(t, err)
	assert.GreaterOrEqual(t, time.Since(began), time.Second)
	assert.NotContains(t, string(heard), "Rejected")
}

// record returns what ffmpeg sends to publish a file.
func record(b testing.TB, path, server string) []byte {
	tap, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer tap.Close()
	recorded := make(chan []byte, 1)
	go func() {
		var sent bytes.Buffer
		defer func() { recorded <- sent.Bytes() }()
		near, err := tap.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		if far, err := net.Dial("tcp", server); err == nil {
			defer far.Close()
			go io.Copy(near, far) //nolint:errcheck // It ends with the connections.
			_, _ = io.Copy(io.MultiWriter(&sent, far), near)
		}
	}()
	samples.FFmpeg(b, "-i", path, "-c", "copy", "-f", "flv", "rtmp://"+tap.Addr().String()+"/live/"+key)
	return <-recorded
}
