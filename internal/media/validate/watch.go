package validate

import (
	"fmt"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	// MaxDecoderBytes bounds the source's pictures that a transcoder holds. Every worker gives that much.
	MaxDecoderBytes = 1 << 30
	// picturesInTransit are those that have left the decoder, and are in queues and filters.
	picturesInTransit = 12
)

// CheckVideo refuses a picture that is too large or too small, or that needs more memory than a worker gives.
func CheckVideo(p h26x.Picture, c h26x.Coding) error {
	if pictures := c.Buffers + picturesInTransit; pictures*c.BufferBytes > MaxDecoderBytes {
		return fmt.Errorf("transcoding the video takes %d pictures of %d MiB, and a worker gives %d MiB; send fewer reference frames, or a smaller picture",
			pictures, c.BufferBytes>>20, MaxDecoderBytes>>20)
	}
	return CheckPicture(p)
}

// A Watch refuses video that a worker cannot take: a picture that is too large, needs too much memory, or changes.
// Its zero value is ready.
type Watch struct {
	pictures *h26x.Watch
	read     int
}

// Extend takes a longer start of a source with video than the last time, and reads only the frames that are new.
func (w *Watch) Extend(info *mpegts.Info) error {
	if w.pictures == nil {
		if err := CheckVideo(info.Picture, info.Coding); err != nil {
			return err
		}
		w.pictures = h26x.NewWatch(h26x.Codec(info.Video.Codec), info.Picture, info.Coding)
	}
	for ; w.read < len(info.Video.Units); w.read++ {
		for piece := range info.Video.Pieces(w.read) {
			w.pictures.Add(piece)
		}
		if err := w.pictures.EndFrame(); err != nil {
			return err
		}
	}
	return nil
}
