package restreamer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/restream"
)

const (
	// maxHandshakeBytes bounds all that is parsed of a service's answers. The rest is thrown away unread.
	maxHandshakeBytes = 64 << 10
	writeBufferBytes  = 64 << 10
	// publishedStream is the id of the stream that the library publishes on, in its byte order.
	publishedStream = 0x1000000
)

type rtmpConnection struct {
	socket    *rtmpSocket
	streamKey string
	writer    gortmplib.Writer
	// video and audio are nil if there is no such track. parameters has the sets that the service was last told of.
	video, audio *gortmplib.Track
	codec        h26x.Codec
	parameters   []byte
	// early has the sound that came before the tracks could be declared, which takes a keyframe.
	early    []frame
	declared bool
	hungUp   chan struct{}
}

// An rtmpSocket keeps what is written until it is flushed, or until the handshake waits for an answer.
type rtmpSocket struct {
	net.Conn
	tcp net.Conn
	in  io.Reader
	out *bufio.Writer
}

func (s *rtmpSocket) Write(data []byte) (int, error) { return s.out.Write(data) }

func (s *rtmpSocket) Read(data []byte) (int, error) {
	if err := s.out.Flush(); err != nil {
		return 0, err
	}
	return s.in.Read(data)
}

// Close does not wait for TLS's last word, which a service that reads nothing would hold up.
func (s *rtmpSocket) Close() error { return s.tcp.Close() }

func dialRTMP(ctx context.Context, address string, target restream.Target, t tracks) (connection, error) {
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, restream.Unreachable
	}
	socket := &rtmpSocket{Conn: tcp, tcp: tcp}
	if target.Scheme == "rtmps" {
		secure := tls.Client(tcp, &tls.Config{ServerName: target.Host})
		if socket.Conn = secure; secure.HandshakeContext(ctx) != nil {
			_ = socket.Close()
			return nil, restream.TLSFailed
		}
	}
	socket.in, socket.out = io.LimitReader(socket.Conn, maxHandshakeBytes), bufio.NewWriterSize(socket.Conn, writeBufferBytes)
	var client *publisher
	keep := context.AfterFunc(ctx, func() { _ = socket.Close() })
	err = crash.Contain(func() error { client = publish(socket, target); return nil })
	if !keep() || err != nil || client == nil {
		_ = socket.Close()
		return nil, restream.Refused
	}
	c := &rtmpConnection{socket: socket, streamKey: target.StreamKey, codec: h26x.Codec(t.video), hungUp: make(chan struct{})}
	c.describe(client, t)
	go func() {
		defer close(c.hungUp)
		discard(socket.Conn)
	}()
	return c, nil
}

// discard reads until a service hangs up. One that has more to say than acknowledgements waits, so it cannot fill the gateway's link.
func discard(socket io.Reader) {
	for {
		if _, err := io.CopyN(io.Discard, socket, maxHandshakeBytes); err != nil {
			return
		}
		time.Sleep(time.Second)
	}
}

func (c *rtmpConnection) describe(client *publisher, t tracks) {
	c.writer.Conn = client
	if t.video != 0 {
		c.video = new(gortmplib.Track)
		c.writer.Tracks = append(c.writer.Tracks, c.video)
	}
	if t.audio != 0 {
		config := &mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectType(t.audio.ObjectType()), SampleRate: t.audio.SampleRate(), ChannelConfig: t.audio.Layout()}
		c.audio = &gortmplib.Track{Codec: &codecs.MPEG4Audio{Config: config}}
		c.writer.Tracks = append(c.writer.Tracks, c.audio)
	}
}

func (c *rtmpConnection) write(f frame) error {
	if err := c.socket.SetWriteDeadline(time.Now().Add(writeLimit)); err != nil {
		return err
	}
	if f.key && c.takeParameters(f.data) || !c.declared && c.video == nil {
		if err := c.declare(); err != nil {
			return err
		}
	}
	switch {
	case !c.declared && f.video:
		return errors.New("the video does not begin with its parameter sets")
	case !c.declared:
		c.early = append(c.early, f)
		return nil
	case !f.video:
		return c.writer.WriteMPEG4Audio(c.audio, duration(f.pts), aac.Blocks(f.data))
	case c.codec == h26x.Codec(mpegts.HEVC):
		return c.writer.WriteH265(c.video, duration(f.pts), duration(f.dts), c.units(f.data))
	}
	return c.writer.WriteH264(c.video, duration(f.pts), duration(f.dts), c.units(f.data))
}

// takeParameters reports whether a keyframe has other parameter sets than the service was told of.
func (c *rtmpConnection) takeParameters(keyframe []byte) bool {
	vps, sps, pps := h26x.FirstSets(c.codec, keyframe)
	all := slices.Concat(vps, sps, pps)
	if sps == nil || pps == nil || bytes.Equal(all, c.parameters) {
		return false
	}
	if c.parameters, c.video.Codec = all, (&codecs.H264{SPS: sps, PPS: pps}); c.codec == h26x.HEVC {
		c.video.Codec = &codecs.H265{VPS: vps, SPS: sps, PPS: pps}
	}
	return true
}

func (c *rtmpConnection) declare() error {
	if err := c.writer.Initialize(); err != nil {
		return err
	}
	early := c.early
	c.declared, c.early = true, nil
	for _, f := range early {
		if err := c.write(f); err != nil {
			return err
		}
	}
	return nil
}

// units leaves out the delimiter, which only MPEG-TS wants.
func (c *rtmpConnection) units(picture []byte) [][]byte {
	const h264Delimiter, hevcDelimiter = 9, 35
	return slices.DeleteFunc(slices.Collect(h26x.Units(picture)), func(unit []byte) bool {
		return len(unit) == 0 || c.codec == h26x.H264 && unit[0]&0x1f == h264Delimiter || c.codec == h26x.HEVC && unit[0]>>1&0x3f == hevcDelimiter
	})
}

func (c *rtmpConnection) flush() error { return c.socket.out.Flush() }

func (c *rtmpConnection) lost() bool { return isClosed(c.hungUp) }

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// finish tells the service that the stream is over, so that it does not wait for a reconnect.
func (c *rtmpConnection) finish() {
	defer c.abort()
	err := errors.Join(
		c.socket.SetWriteDeadline(time.Now().Add(writeLimit)),
		c.writer.Conn.Write(command("FCUnpublish", 6, nil, c.streamKey)),
		c.writer.Conn.Write(command("deleteStream", 7, nil, float64(publishedStream>>24))),
		c.flush(),
	)
	// A close with an answer still to come would reset the connection, and lose what the service has yet to read.
	if half, ok := c.socket.Conn.(interface{ CloseWrite() error }); ok && err == nil && half.CloseWrite() == nil {
		select {
		case <-c.hungUp:
		case <-time.After(acceptedAfter):
		}
	}
}

func (c *rtmpConnection) abort() { _ = c.socket.Close() }
