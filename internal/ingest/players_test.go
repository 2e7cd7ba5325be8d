package ingest_test

import (
	"context"
	"net"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/rtmp"
	"github.com/tombola-live/tombola/internal/ingest/srt"
)

func dialSRT(address, id string) (gosrt.Conn, error) {
	config := gosrt.DefaultConfig()
	config.StreamId = id
	return gosrt.Dial("srt", address, config)
}

func TestAKeyHolderThatSendsNoMediaLeavesTheBroadcastOnAir(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	_, failure := encoder(t, w.rtmpURL(key))
	w.awaitBroadcast(t, 1)

	var players sync.WaitGroup
	for _, address := range []string{
		"srt://" + w.srt + "?timeout=1000000&streamid=#!::m=request,r=" + key,
		"srt://" + w.srt + "?timeout=1000000&streamid=" + key,
		w.rtmpURL(key),
		w.http + "/live/" + key + "/index.m3u8",
		w.http + "/live/" + key + "/0.ts",
	} {
		for _, command := range []string{"ffprobe " + address, "ffmpeg -nostdin -i " + address + " -f null -"} {
			players.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				words := strings.Fields(command)
				err := exec.CommandContext(ctx, words[0], words[1:]...).Run()
				assert.ErrorAs(t, err, new(*exec.ExitError), command)
				assert.NoError(t, ctx.Err(), command)
			})
		}
	}
	players.Wait()
	for _, mode := range []string{"request", "bidirectional", ""} {
		_, err := dialSRT(w.srt, "#!::r="+key+",m="+mode)
		require.ErrorContains(t, err, "rejected", "m=%s", mode)
	}

	noise, err := dialSRT(w.srt, key)
	require.NoError(t, err)
	_, err = noise.Write([]byte("not MPEG-TS"))
	require.NoError(t, err)
	defer noise.Close()
	address, err := url.Parse(w.rtmpURL(key))
	require.NoError(t, err)
	silent := &gortmplib.Client{URL: address, Publish: true}
	require.NoError(t, silent.Initialize(t.Context()))
	defer silent.Close()

	before := len(w.listed())
	await(t, "two more segments", func() bool { return len(w.listed()) > before+1 || w.number() > 1 })
	w.stop()
	assert.EqualValues(t, 1, w.number())
	assert.Empty(t, w.ends)
	assert.Contains(t, failure(), "it is stopping")
}

func (p *pipeline) number() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.current.Number
}

// A fullPipeline admits nobody.
type fullPipeline struct{ pipeline }

func (*fullPipeline) Admit(context.Context, ingest.Start) (uint64, error) {
	return 0, ingest.ErrOverloaded
}

// The handshake is the only place where SRT can give a cause.
func TestAnEncoderIsRefusedBeforeItSendsMedia(t *testing.T) {
	t.Parallel()
	udp, err := srt.Listen("127.0.0.1:0")
	require.NoError(t, err)
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := ingest.NewServer(&fullPipeline{})
	go srt.Serve(t.Context(), server, udp)  //nolint:errcheck // It ends with the test.
	go rtmp.Serve(t.Context(), server, tcp) //nolint:errcheck // It ends with the test.

	_, err = dialSRT(udp.Addr().String(), key)
	require.ErrorContains(t, err, "rejected")
	assert.Contains(t, ffmpegFails(t, strings.Fields(camera+"rtmp://"+tcp.Addr().String()+"/live/"+key)...), "overloaded")
}
