package ingest_test

import (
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
