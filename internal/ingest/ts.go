package ingest

import (
	"cmp"
	"context"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file reads MPEG-TS, which SRT, uploads and the pipe all carry.

// A Demuxer is an mpegts.Reader whose unfinished frames are counted.
type Demuxer struct {
	mpegts.Reader
	Held *budget.Hold
}

// Write implements io.Writer.
func (d *Demuxer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		piece := rest[:min(len(rest), PieceBytes)]
		// A frame's buffer grows by a quarter at a time. Rounding keeps the hold still for most packets.
		if err := d.Held.Resize((d.Buffered()*5/4/PieceBytes + 2) * PieceBytes); err != nil {
			return 0, err
		}
		if _, err := d.Reader.Write(piece); err != nil {
			return 0, err
		}
		rest = rest[len(piece):]
	}
	return len(data), nil
}

// AwaitFrame reads MPEG-TS until it has held a frame, and returns all that it read, which held then counts.
func AwaitFrame(ctx context.Context, pieces <-chan []byte, held *budget.Hold) (head []byte, err error) {
	const maxHeadBytes = 2 * mpegts.MaxFrameBytes
	ctx, cancel := context.WithTimeoutCause(ctx, IdleTimeout, ErrNoMedia)
	defer cancel()
	found := false
	reader := mpegts.Reader{OnFrame: func(mpegts.Codec, mpegts.Frame) error { found = true; return nil }, Converts: true}
	for more := true; more && len(head) < maxHeadBytes; {
		var piece []byte
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case piece, more = <-pieces:
		}
		// Both head and the reader's frame grow by a quarter at a time.
		if err := held.Resize((len(head) + len(piece)) * 5 / 2); err != nil {
			return nil, err
		}
		// Another container can have enough of the look of MPEG-TS to keep a reader searching.
		known := len(head) >= mpegts.RecognizeBytes
		if head = append(head, piece...); !known && (len(head) >= mpegts.RecognizeBytes || !more && len(head) > 0) {
			if err := mpegts.Recognize(head); err != nil {
				return nil, Malformed(err)
			}
		}
		err := Parse(func() error {
			if !more {
				return reader.Flush()
			}
			_, err := reader.Write(piece)
			return err
		})
		if found {
			return head, nil
		}
		if err != nil {
			return nil, Malformed(err)
		}
	}
	return nil, ErrNoMedia
}

// ReadTS feeds the broadcast head, and then pieces, until it stops or pieces is closed, for the cause that is then in end.
func (b *Broadcast) ReadTS(head []byte, pieces <-chan []byte, end *error) error {
	reader := Demuxer{Held: b.server.Memory.Hold(b.channel)}
	reader.OnSkip, reader.OnCue, reader.Converts = b.server.Skipped(b.channel), b.AddCue, true
	reader.OnFrame = func(codec mpegts.Codec, frame mpegts.Frame) error {
		b.Expect(reader.Lists())
		return b.Add(codec, frame)
	}
	defer reader.Held.Release()
	if _, err := reader.Write(head); err != nil {
		return Malformed(err)
	}
	for {
		var piece []byte
		more := true
		b.Await(func() {
			select {
			case <-b.ctx.Done():
			case piece, more = <-pieces:
			}
		})
		switch {
		case !more:
			defer b.input.gotFrame.Store(false) // The last frame may have come long ago, and a standby goes on from then.
			return cmp.Or(Malformed(reader.Flush()), *end)
		case piece == nil && b.ctx.Err() != nil:
			return nil
		}
		before := reader.Unfinished()
		if _, err := reader.Write(piece); err != nil {
			return Malformed(err)
		}
		if reader.Unfinished() > before {
			b.NotePartOfFrame()
		}
		if err := b.Advance(reader.PictureBegun()); err != nil {
			return Malformed(err)
		}
	}
}
