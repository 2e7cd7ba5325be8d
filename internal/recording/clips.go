package recording

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A clip is a recording whose packs hold copies of another's segments, so it outlives that one. An MP4 of it lies beside them.

// FirstClip is the number of a channel's first. No recording's is that high.
const FirstClip = 1 << 31

// IsClip reports whether the number is a clip's.
func (r Ref) IsClip() bool { return r.Number >= FirstClip }

// IsClip reports whether an ID is a clip's.
func IsClip(id string) bool {
	_, number, _ := ParseID(id)
	return Ref{Number: number}.IsClip()
}

// Clips lists a channel's, newest first.
func (s *Store) Clips(ctx context.Context, channel Channel) iter.Seq2[Ref, error] {
	return s.refsLike(ctx, Ref{channel, FirstClip})
}

// mp4Key changes with each withdrawal, since no object is ever replaced.
func (h *Head) mp4Key() string {
	if len(h.Manifest.Withdrawn) == 0 {
		return h.Ref.prefix() + "video.mp4"
	}
	var withdrawn []byte
	for _, w := range h.Manifest.Withdrawn {
		withdrawn = canon.Append(withdrawn, &w)
	}
	return h.Ref.prefix() + "video-" + proof.Sum(withdrawn).String() + ".mp4"
}

// MP4Tag tells a clip's MP4 of this size from any other that the clip has had.
func (h *Head) MP4Tag(size int64) proof.Hash {
	return proof.Sum(fmt.Appendln(nil, h.Manifest.ID, h.mp4Key(), size))
}

// RemoveMP4 is for that of a head which a later one has replaced.
func (s *Store) RemoveMP4(ctx context.Context, clip *Head) error { return s.remove(ctx, clip.mp4Key()) }

// WriteMP4 stores a clip's, unless another recorder has, and returns its size.
func (s *Store) WriteMP4(ctx context.Context, clip *Head, parts [][]byte) (size uint64, _ error) {
	for _, part := range parts {
		size += uint64(len(part))
	}
	if err := s.create(ctx, clip.mp4Key(), parts); !errors.Is(err, ErrExists) {
		return size, err
	}
	return size, nil
}

// CountBytes adds a file that lies beside the packs to the head's total.
func (d *Draft) CountBytes(size uint64) { d.head.Bytes += size }

// ReadMP4 returns up to length bytes of a clip's, and the size of the whole.
func (s *Store) ReadMP4(ctx context.Context, clip *Head, offset, length int64) (data []byte, size int64, _ error) {
	r, size, err := s.open(ctx, clip.mp4Key(), offset, length)
	if err != nil {
		return nil, 0, err
	}
	defer r.Close()
	data, err = io.ReadAll(r)
	return data, size, err
}
