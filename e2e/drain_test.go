package e2e

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
)

// flvSegments returns the clip as RTMP messages: those that configure the codecs, and those of each segment.
func flvSegments(t *testing.T, count uint64) (config []rawmessage.Message, segments [][]rawmessage.Message) {
	cmd := exec.CommandContext(bounded(t), "ffmpeg", "-v", "error", "-i", "-", "-an", "-c", "copy", "-f", "flv", "-")
	cmd.Stdin = clipSegments(count)
	flv, err := cmd.Output()
	require.NoError(t, err)
	number := func(b []byte) int { return int(b[0])<<16 | int(b[1])<<8 | int(b[2]) }
	frames := 0
	for flv = flv[13:]; len(flv) > 0; flv = flv[15+number(flv[1:]):] {
		m := rawmessage.Message{
			ChunkStreamID: 6, MessageStreamID: 1 << 24, Type: flv[0],
			Timestamp: time.Duration(number(flv[4:])) * time.Millisecond, Body: flv[11 : 11+number(flv[1:])],
		}
		switch {
		case message.Type(m.Type) != message.TypeVideo:
		case m.Body[1] == 0:
			config = append(config, m)
		case m.Body[1] == 1:
			if frames%clip.SegmentFrames == 0 {
				segments = append(segments, nil)
			}
			segments[len(segments)-1] = append(segments[len(segments)-1], m)
			frames++
		}
	}
	return config, segments
}

// A movableEncoder says that it obeys Enhanced RTMP's reconnect request.
type movableEncoder struct {
	t      *testing.T
	conn   net.Conn
	writer *rawmessage.Writer
	// statuses has the objects of the gateway's onStatus messages on the connection's own stream.
	statuses chan amf0.Object
	// answered says that the gateway has answered its publish.
	answered *atomic.Bool
}

func connectMovable(t *testing.T, address, tcURL, key string) *movableEncoder {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	_, _, err = handshake.DoClient(conn, false, false)
	require.NoError(t, err)
	counted := bytecounter.NewReadWriter(conn)
	e := &movableEncoder{t, conn, rawmessage.NewWriter(counted, counted.Writer, false), make(chan amf0.Object, 1), new(atomic.Bool)}
	go func() {
		for reader := message.NewReader(counted, counted.Reader, func(uint32) error { return nil }); ; {
			m, err := reader.Read()
			if err != nil {
				return
			}
			if c, ok := m.(*message.CommandAMF0); ok && c.Name == "onStatus" && c.MessageStreamID == 0 {
				e.statuses <- c.Arguments[1].(amf0.Object)
			} else if ok && c.Name == "onStatus" {
				e.answered.Store(true)
			}
		}
	}()
	e.call("connect", 1.0, amf0.Object{{Key: "app", Value: "live"}, {Key: "tcUrl", Value: tcURL}, {Key: "capsEx", Value: 1.0}})
	e.call("createStream", 2.0, nil)
	e.call("publish", 3.0, nil, key)
	return e
}

func (e *movableEncoder) send(messages ...rawmessage.Message) {
	for _, m := range messages {
		require.NoError(e.t, e.writer.Write(&m))
	}
}

func (e *movableEncoder) call(values ...any) {
	body, err := amf0.Data(values).Marshal()
	require.NoError(e.t, err)
	e.send(rawmessage.Message{ChunkStreamID: 3, Type: uint8(message.TypeCommandAMF0), Body: body})
}

// awaitRequest keeps the connection busy, as frames would, and returns the URL that the request names, if any.
func (e *movableEncoder) awaitRequest() (tcURL string) {
	eventually(e.t, "a reconnect request", func() bool {
		e.call("ping", 0.0, nil)
		return len(e.statuses) > 0
	})
	status := <-e.statuses
	require.Subset(e.t, status, amf0.Object{{Key: "level", Value: "status"}, {Key: "code", Value: "NetConnection.Connect.ReconnectRequest"}})
	tcURL, _ = status.GetString("tcUrl")
	return tcURL
}

func (e *movableEncoder) leave() {
	e.call("deleteStream", 4.0, nil, 1.0)
	require.NoError(e.t, e.conn.(*net.TCPConn).CloseWrite())
}

func TestADrainingGatewaySendsEncodersToAnother(t *testing.T) {
	t.Parallel()
	config, segments := flvSegments(t, 4)
	n := startNetwork(t, cluster.Spec{Gateways: 3, Customize: func(node *cluster.Node) {
		if node.Role == cluster.Gateway {
			node.Settings["ingest_host"] = "ingest.example.net"
		}
	}})
	leaving, stays := n.Gateways[0], n.Gateways[1]
	direct, named, upload := n.createChannel("direct"), n.createChannel("named"), n.createChannel("upload")
	address, err := url.Parse(leaving.RTMPURL(""))
	require.NoError(t, err)
	first := connectMovable(t, address.Host, "rtmp://"+address.Host+"/live", direct.StreamKey)
	balanced := connectMovable(t, address.Host, "rtmp://ingest.example.net/live", named.StreamKey)
	for name, e := range map[string]*movableEncoder{direct.Name: first, named.Name: balanced} {
		e.send(config...)
		e.send(segments[0]...)
		e.send(segments[1][:clip.SegmentFrames/2]...)
		eventually(t, name+" to be on air", func() bool {
			_, text := httpGet(t, beside(stays.PlaylistURL(name), "240p.m3u8"))
			return bytes.Contains(text, []byte("#EXTINF"))
		})
	}

	stopped := make(chan error, 1)
	go func() { stopped <- leaving.Stop(bounded(t)) }()
	tcURL := first.awaitRequest()
	first.send(segments[1][clip.SegmentFrames/2:]...)
	first.leave()
	require.Equal(t, "rtmp://ingest.example.net/live", balanced.awaitRequest(), "one that came by a shared name goes back to that name")

	put, err := http.NewRequestWithContext(bounded(t), http.MethodPut, leaving.URL()+"/live/"+upload.StreamKey+"/0.ts", bytes.NewReader(clip.Segment(0)))
	require.NoError(t, err)
	answer, err := http.DefaultClient.Do(put)
	require.NoError(t, err)
	text, _ := io.ReadAll(answer.Body)
	answer.Body.Close()
	require.Equal(t, http.StatusOK, answer.StatusCode, "%s", text)
	require.Contains(t, leaving.URL(), answer.Request.URL.Host, "ffmpeg follows no redirect")
	heir, err := answer.Location()
	require.NoError(t, err)
	require.NotContains(t, leaving.URL(), heir.Host)
	require.Len(t, n.viewer(upload.Name).await(stays, "240p", 1), 1)
	balanced.leave()
	require.NoError(t, <-stopped)

	next := strings.TrimSuffix(strings.TrimPrefix(tcURL, "rtmp://"), "/live")
	require.NotEqual(t, address.Host, next)
	v := n.viewer(direct.Name)
	v.await(stays, "240p", 2)
	_, text = httpGet(t, beside(stays.PlaylistURL(direct.Name), "240p.m3u8"))
	require.NotContains(t, string(text), "#EXT-X-ENDLIST", "leaving on request does not end the broadcast")
	second := connectMovable(t, next, tcURL, direct.StreamKey)
	second.send(config...)
	second.send(append(segments[2], segments[3]...)...)
	second.leave()
	entries := v.await(stays, "240p", 4)
	require.Len(t, entries, 4)
	for _, e := range entries {
		p, err := v.fetch(stays, e)
		require.NoError(t, err)
		require.EqualValues(t, clip.SegmentFrames, p.Source.Frames, "position %d has every frame", e.position)
	}
}
