package ingest

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/rtmp"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	handshakeTimeout = 10 * time.Second
	// farewell is how long an encoder gets to read why it was dropped.
	farewell = time.Second
)

// ServeRTMP takes broadcasts until ctx ends. It then closes the listener, and
// returns nil once the segments in hand are decided.
func (s *Server) ServeRTMP(ctx context.Context, listener net.Listener) error {
	ctx, cancel := untilStopped(ctx)
	var conns sync.WaitGroup
	defer conns.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			conns.Go(func() { s.serveRTMP(ctx, conn) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			slog.Warn("accepting an RTMP connection", "error", err)
			time.Sleep(100 * time.Millisecond) // Out of descriptors, most likely.
		}
	}
}

// untilStopped returns a context that ends with ctx, for a cause that an encoder can be told.
func untilStopped(ctx context.Context) (_ context.Context, cancel func()) {
	inner, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	release := context.AfterFunc(ctx, func() { stop(errStopping) })
	return inner, func() { release(); stop(errStopping) }
}

func (s *Server) serveRTMP(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	guest, err := s.limits.enter(conn.RemoteAddr(), func() { conn.Close() })
	if err != nil {
		turnAway(ProtocolRTMP, conn.RemoteAddr(), err)
		return
	}
	defer guest.leave()

	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	release := context.AfterFunc(ctx, func() { conn.Close() })
	r := Request{Protocol: ProtocolRTMP, Remote: conn.RemoteAddr().String()}
	var encoder *rtmp.Conn
	err = parse(func() (err error) { encoder, r.StreamKey, err = rtmp.Open(conn); return err })
	if release(); err != nil {
		slog.Debug("no RTMP broadcast", "remote", conn.RemoteAddr(), "error", err)
		return
	}
	var b *broadcast
	var first rtmpFrame
	held := s.memory.Hold(ChannelOf(r.StreamKey))
	defer held.Release()
	if err = s.admit(ctx, &r); err == nil {
		err = held.Resize(connectionBytes)
	}
	if err == nil {
		guest.admit()
		encoder.ChargeTo(func(bytes int) error { return held.Resize(connectionBytes + bytes/pieceBytes*pieceBytes) })
		first, err = awaitRTMP(ctx, conn, encoder)
	}
	if err == nil {
		b, err = s.begin(ctx, r)
	}
	if err != nil {
		turnAway(ProtocolRTMP, conn.RemoteAddr(), err)
		dismiss(conn, encoder, err)
		return
	}

	_ = conn.SetDeadline(time.Time{})
	interrupted := make(chan struct{})
	context.AfterFunc(b.ctx, func() { _ = conn.SetDeadline(time.Now()); close(interrupted) })
	b.feed(func() error { return readRTMP(encoder, first, b) })
	<-interrupted
	var finished sync.WaitGroup
	defer finished.Wait()
	finished.Go(func() { _ = b.finish() })
	dismiss(conn, encoder, context.Cause(b.ctx))
	conn.Close()
}

type rtmpFrame struct {
	codec mpegts.Codec
	mpegts.Frame
}

func nextRTMP(encoder *rtmp.Conn) (f rtmpFrame, err error) {
	switch f.codec, f.Frame, err = encoder.ReadFrame(); {
	case errors.Is(err, io.EOF):
		return f, errFinished
	case errors.Is(err, rtmp.ErrMalformed):
		return f, malformed(err)
	}
	return f, err
}

// awaitRTMP tells an encoder to start, and returns its first frame.
func awaitRTMP(ctx context.Context, conn net.Conn, encoder *rtmp.Conn) (first rtmpFrame, err error) {
	_ = conn.SetDeadline(time.Now().Add(idleTimeout))
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	if err = encoder.Accept(); err == nil {
		err = parse(func() (err error) { first, err = nextRTMP(encoder); return err })
	}
	switch {
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case err != nil && !errors.Is(err, ErrMalformed) && !outOfMemory(err):
		err = errNoMedia
	}
	return first, err
}

func readRTMP(encoder *rtmp.Conn, f rtmpFrame, b *broadcast) (err error) {
	for ; err == nil && b.ctx.Err() == nil; f, err = nextRTMP(encoder) {
		if err := b.cutter.Add(f.codec, f.Frame); err != nil {
			return malformed(err)
		}
		if trouble := b.trouble.Swap(nil); trouble != nil {
			encoder.Warn(*trouble)
		}
	}
	return err
}

// dismiss tells an encoder the cause, and reads on for a moment: closing over unread data would reset the connection first.
// One that has finished gets that moment too. GStreamer reports an error unless it is the first to close.
func dismiss(conn net.Conn, encoder *rtmp.Conn, cause error) {
	_ = conn.SetDeadline(time.Now().Add(farewell))
	if !errors.Is(cause, errFinished) {
		encoder.Fail(cause)
	}
	_, _ = io.Copy(io.Discard, conn)
}

func turnAway(protocol string, remote net.Addr, cause error) {
	countRefusal(cause)
	refusalLog.Do(func() {
		slog.Warn("broadcast refused", "protocol", protocol, "remote", remote.String(), "cause", cause)
	})
}
