package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// ServePipe broadcasts the MPEG-TS that it reads. It closes the playlist when the input or ctx ends,
// and then fails if any segment was refused.
func (s *Server) ServePipe(ctx context.Context, streamKey string, input io.Reader) error {
	b, err := s.begin(context.WithoutCancel(ctx), Request{StreamKey: streamKey, Protocol: ProtocolPipe})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { b.stop(errFinished) })()

	// A read of a pipe cannot be interrupted, so it has a goroutine of its own.
	pieces := make(chan []byte)
	var end error
	go func() {
		defer close(pieces)
		for buf := make([]byte, 64<<10); end == nil; {
			var n int
			if n, end = input.Read(buf); errors.Is(end, io.EOF) {
				end = errFinished
			}
			select {
			case pieces <- bytes.Clone(buf[:n]):
			case <-b.ctx.Done():
				return
			}
		}
	}()
	b.feed(func() error { return readTS(b, nil, pieces, &end) })
	err = b.finish()
	if refusal := b.trouble.Load(); err == nil && refusal != nil {
		return fmt.Errorf("not all of the stream was taken: %w", *refusal)
	}
	return err
}

// readTS feeds a broadcast head, and then pieces, until it stops or pieces is closed, for the cause that is then in end.
func readTS(b *broadcast, head []byte, pieces <-chan []byte, end *error) error {
	reader := demuxer{mpegts.Reader{OnFrame: b.cutter.Add}, b.server.memory.Hold(b.channel)}
	defer reader.held.Release()
	if _, err := reader.Write(head); err != nil {
		return malformed(err)
	}
	for {
		select {
		case <-b.ctx.Done():
			return nil
		case piece, more := <-pieces:
			if !more {
				if err := reader.Flush(); err != nil {
					return malformed(err)
				}
				return *end
			}
			if _, err := reader.Write(piece); err != nil {
				return malformed(err)
			}
		}
	}
}
