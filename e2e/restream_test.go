package e2e

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/restream"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

// A mediaMTX stands in for another service. It records what it is sent.
type mediaMTX struct {
	t              *testing.T
	dir, rtmp, srt string
}

func startMediaMTX(t *testing.T) mediaMTX {
	if _, err := exec.LookPath("mediamtx"); err != nil {
		t.Skip("mediamtx is not on PATH")
	}
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	udp, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	m := mediaMTX{t, t.TempDir(), tcp.Addr().String(), udp.LocalAddr().String()}
	config := filepath.Join(t.TempDir(), "mediamtx.yml")
	require.NoError(t, os.WriteFile(config, fmt.Appendf(nil, `{rtsp: false, hls: false, webrtc: false, rtmpAddress: %q, srtAddress: %q, readTimeout: 60s, writeQueueSize: 4096,
		paths: {"~^live/": {record: true, recordFormat: mpegts, recordPartDuration: 100ms, recordPath: "%s/%%path/%%s-%%f"}}}`, m.rtmp, m.srt, m.dir), 0o600))
	tcp.Close()
	udp.Close()
	background(t, exec.Command("mediamtx", config))
	return m
}

// recorded returns the hashes of the pictures of each recording of a path. One that began just before its stream's end has none.
func (m mediaMTX) recorded(path string) (recordings [][]string) {
	files, err := filepath.Glob(filepath.Join(m.dir, "live", path, "*.ts"))
	require.NoError(m.t, err)
	for _, file := range files {
		listed := runProgram(m.t, exec.Command("ffprobe", "-v", "error", "-select_streams", "v", "-show_entries", "frame=key_frame", "-of", "csv", file))
		if strings.Contains(listed.stdout, "frame,1") {
			recordings = append(recordings, frameHashes(m.t, file))
		}
	}
	return recordings
}

// receiveRTMP keeps all video that it is sent. received returns the hashes of each connection's pictures, once all have closed.
func receiveRTMP(t *testing.T) (address string, received func() [][]string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener.Addr().String(), receive(t, listener.Accept, func() { listener.Close() }, readH264)
}

// receiveSRT is receiveRTMP for SRT. It holds packets for longer than a restream asks it to, and a close empties that buffer.
func receiveSRT(t *testing.T) (address string, received func() [][]string) {
	config := gosrt.DefaultConfig()
	config.Latency, config.PeerIdleTimeout = 2*time.Second, 5*time.Second
	listener, err := gosrt.Listen("srt", "127.0.0.1:0", config)
	require.NoError(t, err)
	accept := func() (net.Conn, error) {
		request, err := listener.Accept2()
		if err != nil {
			return nil, err
		}
		return request.Accept()
	}
	return listener.Addr().String(), receive(t, accept, listener.Close, readH264OfMPEGTS)
}

func receive(t *testing.T, accept func() (net.Conn, error), stop func(), read func(net.Conn) []byte) (received func() [][]string) {
	t.Cleanup(stop)
	var streams []*[]byte
	var reading sync.WaitGroup
	reading.Go(func() {
		for conn, err := accept(); err == nil; conn, err = accept() {
			stream := new([]byte)
			streams = append(streams, stream)
			reading.Go(func() { defer conn.Close(); *stream = read(conn) })
		}
	})
	return func() (connections [][]string) {
		stop()
		reading.Wait()
		for _, stream := range streams {
			file := filepath.Join(t.TempDir(), "received.h264")
			require.NoError(t, os.WriteFile(file, *stream, 0o600))
			connections = append(connections, frameHashes(t, file))
		}
		return connections
	}
}

func readH264OfMPEGTS(conn net.Conn) (stream []byte) {
	reader := mpegts.Reader{OnFrame: func(codec mpegts.Codec, f mpegts.Frame) error {
		if codec == mpegts.H264 && !f.Damaged {
			stream = append(stream, f.Data...)
		}
		return nil
	}}
	_, _ = io.Copy(&reader, conn) // Its sender may be killed.
	_ = reader.Flush()
	return stream
}

func readH264(conn net.Conn) (stream []byte) {
	server := &gortmplib.ServerConn{RW: conn}
	reader := gortmplib.Reader{Conn: server}
	if server.Initialize() != nil || server.AcceptConn() != nil || reader.Initialize() != nil {
		return nil
	}
	for _, track := range reader.Tracks() {
		if !track.Codec.IsVideo() {
			reader.OnDataMPEG4Audio(track, func(time.Duration, []byte) {})
			continue
		}
		reader.OnDataH264(track, func(_, _ time.Duration, units [][]byte) {
			for _, unit := range units {
				stream = append(append(stream, 0, 0, 0, 1), unit...)
			}
		})
	}
	for reader.Read() == nil {
		continue
	}
	return stream
}

func (n *network) restreams() []vitals.Restream {
	var listed manage.Restreams
	n.tombola("channel", "restream", "list", "news", "--json").into(&listed)
	return listed.Restreams
}

func (n *network) awaitRestreams(states ...restream.State) (all []vitals.Restream) {
	n.t.Helper()
	eventually(n.t, fmt.Sprint("restreams that are ", states), func() bool {
		all = n.restreams()
		return slices.EqualFunc(all, states, func(r vitals.Restream, s restream.State) bool { return r.State == s })
	})
	return all
}

// numberedFilm has no two pictures alike, B-frames, and keyframes that do not fall on the segments' ends.
func numberedFilm(t *testing.T, source string, seconds int) string {
	const flags = "-f lavfi -i %s=s=320x180:r=30 %s -t %d -c:v libx264 -preset veryfast -g 75 -sc_threshold 0 -bf 2 -pix_fmt yuv420p"
	return samples.Encode(t, source+".flv", fmt.Sprintf(flags, source, withSound, seconds))
}

func TestRestreamsGetEveryFrameThroughAReconnectAndAGatewaysDeath(t *testing.T) {
	t.Parallel()
	service := startMediaMTX(t)
	hooks, spec := startHooks(t)
	spec.Ledgers, spec.Gateways, spec.Ingests = 1, 3, 1
	spec.Settings[cluster.Gateway]["restream_networks"] = []string{"127.0.0.1"}
	n := startNetwork(t, spec)
	require.NoError(t, cluster.Start(bounded(t), n.Ingests...))
	c := n.createChannel("news", "--ladder", "240p:240:400", "--reconnect-window-s", "300")
	api := n.serveAPI()
	api.call(201, fmt.Sprintf(`POST /v1/channels/news/restreams {"url": "rtmp://%s/live/by-rtmp"}`, service.rtmp))
	api.call(201, fmt.Sprintf(`POST /v1/channels/news/restreams {"url": "srt://%s?streamid=publish:live/by-srt"}`, service.srt))
	ownRTMP, receivedByRTMP := receiveRTMP(t)
	api.call(201, fmt.Sprintf(`POST /v1/channels/news/restreams {"url": "rtmp://%s/live/key"}`, ownRTMP))
	ownSRT, receivedBySRT := receiveSRT(t)
	api.call(201, fmt.Sprintf(`POST /v1/channels/news/restreams {"url": "srt://%s"}`, ownSRT))
	allLive := slices.Repeat([]restream.State{restream.Live}, 4)

	first, second := numberedFilm(t, "testsrc2", 8), numberedFilm(t, "testsrc", 24)
	encoder := sendFile(t, first, n.Ingests[0].RTMPURL(c.StreamKey))
	n.awaitRestreams(allLive...)
	<-encoder.Done()
	encoder = sendFile(t, second, n.Ingests[0].RTMPURL(c.StreamKey))
	awaitSegments(t, c, 9) // Restreams are some seconds behind, and must have passed the reconnect.
	sender := n.awaitRestreams(allLive...)[2].Gateway
	killed := slices.IndexFunc(n.Gateways, func(g *cluster.Node) bool { return g.Name == sender })
	n.Gateways[killed].Kill()
	c.PlaylistURL = n.Gateways[(killed+1)%3].PlaylistURL(c.Name)
	<-encoder.Done()
	awaitSegments(t, c, (8+24)/2) // An end would refuse the last while it is on its way.
	require.NotContains(t, []string{"", sender}, n.awaitRestreams(allLive...)[2].Gateway)
	n.tombola("channel", "end", "news").ok()
	n.awaitRestreams(restream.Idle, restream.Idle, restream.Idle, restream.Idle)

	sent := slices.Concat(frameHashes(t, first), frameHashes(t, second))
	for way, got := range map[string][][]string{"RTMP": receivedByRTMP(), "SRT": receivedBySRT()} {
		require.GreaterOrEqual(t, len(got), 2, way)
		require.Equal(t, sent[:9*30], got[0][:9*30], "one connection by %s lasts through the encoder's reconnect", way)
		all, last := slices.Concat(got...), got[len(got)-1]
		for i, hash := range sent {
			require.True(t, slices.Contains(all, hash), "picture %d is missing by %s", i, way)
		}
		require.Equal(t, sent[len(sent)-len(last):], last, "the last connection by %s has each picture once, up to the very last", way)
	}
	// MediaMTX's recorder keeps the last frames back. It also leaves out up to 5 s once a stream is 5 s off its clock, as one that catches up can be.
	// So it is asked only for the start, and for the end or for what came 7 s before that.
	for _, path := range []string{"by-rtmp", "by-srt"} {
		recorded := service.recorded(path)
		require.Equal(t, sent[:9*30], recorded[0][:9*30], path)
		later := slices.Concat(recorded[1:]...)
		hasRun := func(fromEnd int) bool {
			return !slices.ContainsFunc(sent[len(sent)-fromEnd:][:35], func(hash string) bool { return !slices.Contains(later, hash) })
		}
		require.True(t, hasRun(40) || hasRun(40+7*30), "%s lacks the end", path)
	}
	require.Equal(t, "news", hooks.await("restream.live/news/")["channel"])
	require.NotEmpty(t, hooks.await("restream.idle/news/")["restream"])
}

func TestARestreamsKeyStaysSecretAndItsFailureIsNamed(t *testing.T) {
	t.Parallel()
	const secret = "a-key-that-must-not-leak"
	service := startMediaMTX(t)
	hooks, spec := startHooks(t)
	spec.Ledgers, spec.Gateways = 1, 1
	spec.Settings[cluster.Gateway]["restream_networks"] = []string{"127.0.0.1"}
	n := startNetwork(t, spec)
	c := n.createChannel("news", "--ladder", "240p:240:400")
	api := n.serveAPI()
	playFilm(t, 0, 80, "-f", "flv", c.RTMPURL)
	awaitSegments(t, c, 1)

	add := func(status int, url string) object {
		answer := api.call(status, fmt.Sprintf(`POST /v1/channels/news/restreams {"url": %q}`, url+secret))
		require.NotContains(t, fmt.Sprint(answer), secret)
		return answer
	}
	good := add(201, "rtmp://"+service.rtmp+"/live/")
	require.Equal(t, good, add(201, "rtmp://"+service.rtmp+"/live/"), "a repeat adds nothing")
	add(201, "rtmp://"+strings.Replace(service.rtmp, "127.0.0.1", "127.0.0.2", 1)+"/live/")
	add(201, "srt://"+service.srt+"?streamid=publish:unknown/")
	add(201, "rtmps://"+service.rtmp+"/live/")
	add(422, "https://"+service.rtmp+"/")
	var causes []restream.Cause
	for _, r := range n.awaitRestreams(restream.Live, restream.Failed, restream.Failed, restream.Failed) {
		causes = append(causes, r.Cause)
	}
	require.Equal(t, []restream.Cause{"", restream.AddressNotAllowed, restream.Refused, restream.TLSFailed}, causes)
	require.NotEmpty(t, hooks.await("restream.failed/news/")["cause"])
	require.Contains(t, n.tombola("channel", "health", "news").ok(), "is failed: its host has only loopback")
	require.NotContains(t, fmt.Sprint(api.call(200, "GET /v1/channels/news/restreams")), secret)

	n.tombola("account", "create", "rival").ok()
	rival := api.withToken(`{"name": "rival", "account": "rival", "scopes": ["read", "channels"]}`)
	rival.call(404, "GET /v1/channels/news/restreams")
	rival.call(404, `POST /v1/channels/news/restreams {"url": "rtmp://127.0.0.2/live/theirs"}`)
	rival.call(404, fmt.Sprint("DELETE /v1/channels/news/restreams/", good["id"]))

	api.call(200, "POST /v1/channels/news/suspend")
	n.awaitRestreams(restream.Idle, restream.Idle, restream.Idle, restream.Idle)
	for i := range restream.MaxPerChannel - 4 {
		add(201, fmt.Sprintf("rtmp://127.0.0.2/live/%d", i))
	}
	add(409, "rtmp://127.0.0.2/live/eleventh")
	api.call(204, fmt.Sprint("DELETE /v1/channels/news/restreams/", good["id"]))
	api.call(404, fmt.Sprint("DELETE /v1/channels/news/restreams/", good["id"]))
	api.call(204, "DELETE /v1/channels/news")
	n.createChannel("news")
	require.Empty(t, n.restreams())

	require.NoError(t, filepath.WalkDir(string(n.Folder), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			data, _ := os.ReadFile(path) // A running node may have removed it.
			require.False(t, bytes.Contains(data, []byte(secret)), path)
		}
		return nil
	}))
}
