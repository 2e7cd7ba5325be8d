package publisher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tombola-live/tombola/internal/ingest"
)

// ServePipe broadcasts the MPEG-TS that it reads. It closes the playlist when the input or ctx ends,
// and then fails if any segment was refused, or if none was listed.
func ServePipe(ctx context.Context, s *ingest.Server, streamKey string, input io.Reader) error {
	b, err := s.Begin(context.WithoutCancel(ctx), ingest.Request{StreamKey: streamKey, Protocol: ingest.ProtocolPipe})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { b.Stop(ingest.ErrFinished) })()

	// A read of a pipe cannot be interrupted, so it has a goroutine of its own.
	pieces := make(chan []byte)
	var end error
	go func() {
		defer close(pieces)
		for buf := make([]byte, 64<<10); end == nil; {
			var n int
			if n, end = input.Read(buf); errors.Is(end, io.EOF) {
				end = ingest.ErrFinished
			}
			select {
			case pieces <- bytes.Clone(buf[:n]):
			case <-b.Context().Done():
				return
			}
		}
	}()
	b.Feed(func() error { return b.ReadTS(nil, pieces, &end) })
	err = b.Finish()
	if refusal := b.TakeTrouble(); err == nil && refusal != nil && (ingest.IsRefusal(refusal) || !b.HasListed()) {
		return fmt.Errorf("not all of the stream was taken: %w", refusal)
	}
	if err == nil && b.Number() == 0 && ctx.Err() == nil {
		return errors.New("the input ended before any video; see what the program that writes it says")
	}
	return err
}
