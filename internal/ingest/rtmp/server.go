package rtmp

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

const (
	handshakeTimeout = 10 * time.Second
	// connectionBytes covers a broadcast's buffers, here and in the kernel.
	connectionBytes = ingest.ConnectionBytes + readBytes + gatherBytes
	// farewell is how long an encoder gets to read why it was dropped.
	farewell = time.Second
)

// Serve takes broadcasts until ctx ends. It then closes the listener, and
// returns nil once the segments in hand are decided.
func Serve(ctx context.Context, s *ingest.Server, listener net.Listener) error {
	ctx, cancel := ingest.UntilStopped(ctx)
	var conns sync.WaitGroup
	defer conns.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for patient := connlimit.Retrying(listener); ; {
		conn, err := patient.Accept()
		switch {
		case err == nil:
			conns.Go(func() { serve(ctx, s, conn) })
		case ctx.Err() != nil, s.Limits.Draining():
			<-ctx.Done()
			return nil
		default:
			return err
		}
	}
}

func serve(ctx context.Context, s *ingest.Server, conn net.Conn) {
	defer conn.Close()
	r := ingest.Request{Protocol: ingest.ProtocolRTMP, Remote: conn.RemoteAddr().String()}
	peer, err := s.Limits.Enter(conn.RemoteAddr(), func() { conn.Close() })
	if err != nil {
		s.TurnAway(r, err)
		return
	}
	defer peer.Leave()

	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	release := context.AfterFunc(ctx, func() { conn.Close() })
	var encoder *Conn
	err = ingest.Parse(func() (err error) { encoder, r.StreamKey, err = Open(conn); return err })
	if release(); errors.Is(err, ErrMalformed) {
		s.TurnAway(r, ingest.Malformed(err))
		return
	} else if err != nil {
		slog.Debug("no RTMP broadcast", "remote", conn.RemoteAddr(), "error", err)
		return
	}
	encoder.caller.dialled = conn.LocalAddr().String()
	r.Backup = ingest.IsBackup(encoder.path())
	if _, direct := conn.(*tls.Conn); direct {
		encoder.caller.secure = true
	}
	var b *ingest.Broadcast
	var first codedFrame
	err = s.Admit(ctx, &r)
	held := s.Memory.Hold(r.Channel)
	defer held.Release()
	if err == nil {
		err = held.Resize(connectionBytes)
	}
	if err == nil {
		peer.Trust()
		encoder.onRefusal = func(cause error) { s.TurnAway(r, ingest.Malformed(cause)) }
		encoder.tags.onSkip = s.Skipped(ingest.ChannelOf(r.StreamKey))
		encoder.ChargeTo(func(bytes int) error {
			return held.Resize(connectionBytes + bytes/ingest.PieceBytes*ingest.PieceBytes)
		})
		first, err = awaitFirst(ctx, conn, encoder)
	}
	if err == nil {
		welcome, cancel := whileWelcome(ctx, s, encoder, ingest.ChannelOf(r.StreamKey))
		defer cancel()
		b, err = s.Begin(welcome, r)
	}
	if err != nil {
		s.TurnAway(r, err)
		dismiss(conn, encoder, err)
		return
	}

	_ = conn.SetDeadline(time.Time{})
	interrupted := make(chan struct{})
	context.AfterFunc(b.Context(), func() { _ = conn.SetDeadline(time.Now()); close(interrupted) })
	encoder.source.ReadWriter = &broadcastConn{Conn: conn, broadcast: b, pictureBegun: encoder.pictureBegun}
	b.Feed(func() error { return readFrames(encoder, first, b) })
	<-interrupted
	if encoder.leaving {
		b.NoteMove()
	}
	var finished sync.WaitGroup
	defer finished.Wait()
	finished.Go(func() { _ = b.Finish() })
	dismiss(conn, encoder, context.Cause(b.Context()))
	conn.Close()
}

type codedFrame struct {
	codec mpegts.Codec
	mpegts.Frame
}

func nextFrame(encoder *Conn) (f codedFrame, err error) {
	switch f.codec, f.Frame, err = encoder.ReadFrame(); {
	case errors.Is(err, io.EOF):
		return f, ingest.ErrFinished
	case errors.Is(err, io.ErrUnexpectedEOF):
		return f, ingest.Reword(err, "the encoder's connection closed before it said that it had finished; check whether it crashed")
	case errors.Is(err, ErrMalformed):
		return f, ingest.Malformed(err)
	}
	return f, err
}

// awaitFirst tells an encoder to start, and returns its first frame.
func awaitFirst(ctx context.Context, conn net.Conn, encoder *Conn) (first codedFrame, err error) {
	_ = conn.SetDeadline(time.Now().Add(ingest.IdleTimeout))
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	if err = encoder.Accept(); err == nil {
		err = ingest.Parse(func() (err error) { first, err = nextFrame(encoder); return err })
	}
	switch {
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case err != nil && !errors.Is(err, ingest.ErrMalformed) && !ingest.OutOfMemory(err):
		err = ingest.ErrNoMedia
	}
	return first, err
}

func readFrames(encoder *Conn, f codedFrame, b *ingest.Broadcast) (err error) {
	passCues := func() {
		for _, cue := range encoder.tags.cues {
			b.AddCue(mpegts.ID3, cue)
		}
		encoder.tags.cues = nil
	}
	askToRedial := sync.OnceFunc(encoder.askToRedial)
	for ; err == nil && b.Context().Err() == nil; f, err = nextFrame(encoder) {
		b.Expect(encoder.tags.videoTrack != noTrack, encoder.tags.audioTrack != noTrack)
		passCues()
		if err := b.Add(f.codec, f.Frame); err != nil {
			return ingest.Malformed(err)
		}
		if b.ShouldMove() && !encoder.leaving {
			askToRedial()
		}
		if trouble := b.TakeTrouble(); trouble != nil {
			encoder.Warn(trouble)
		}
	}
	passCues()
	return err
}

// dismiss tells an encoder the cause, and reads on for a moment: closing over unread data would reset the connection first.
// One that has finished gets that moment too. GStreamer reports an error unless it is the first to close.
func dismiss(conn net.Conn, encoder *Conn, cause error) {
	_ = conn.SetDeadline(time.Now().Add(farewell))
	// One that is on its way to another gateway might take an error for the end of its broadcast.
	if !errors.Is(cause, ingest.ErrFinished) && !encoder.leaving {
		encoder.Fail(cause)
	}
	_, _ = io.Copy(io.Discard, conn)
}
