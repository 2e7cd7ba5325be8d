package restreamer

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/restream"
)

const (
	// maxHandshakeBytes bounds all that is parsed of a service's answers. The rest is thrown away unread.
	maxHandshakeBytes = 64 << 10
	writeBufferBytes  = 64 << 10
)

type rtmpConnection struct {
	socket    *rtmpSocket
	publisher *publisher
	streamKey string
	flv       flvWriter
	hungUp    chan struct{}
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
	c := &rtmpConnection{socket: socket, publisher: client, streamKey: target.StreamKey, flv: flvWriter{tracks: t, send: client.sendTag}, hungUp: make(chan struct{})}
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

func (c *rtmpConnection) write(f frame) error {
	if err := c.socket.SetWriteDeadline(time.Now().Add(writeLimit)); err != nil {
		return err
	}
	return c.flv.write(f)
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
		c.publisher.Write(command("FCUnpublish", 6, nil, c.streamKey)),
		c.publisher.Write(command("deleteStream", 7, nil, c.publisher.stream)),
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
