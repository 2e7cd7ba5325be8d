package engine

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	// Outputs are looked at every usualLook, or every hurriedLook once a segment or a part is waited for. One that gave floodBytes may fill its socket before then.
	usualLook, hurriedLook, floodedLook = 50 * time.Millisecond, 10 * time.Millisecond, 2 * time.Millisecond
	floodBytes                          = 64 << 10
	// A part is waited for from one chunk before its end. That is longer than a usualLook that has begun.
	partAwaitedMs = 70
)

// await reports true at the clock's next multiple of every, so that one wake-up serves all segments, or false once a process is done.
func await(every time.Duration, done <-chan struct{}) bool {
	now := time.Now()
	select {
	case <-time.After(now.Truncate(every).Add(every).Sub(now)):
		return true
	case <-done:
		return false
	}
}

type readBuffer [256 << 10]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

// A stream is what ffmpeg writes for one rendition.
type stream struct {
	fd, rendition int
	bytes, limit  int
	flv           flvReader
	failed        bool
}

// newStream takes a file that the caller keeps open.
func newStream(output *os.File, rendition, limit int) *stream {
	s := &stream{fd: int(output.Fd()), rendition: rendition, limit: limit}
	_ = unix.SetNonblock(s.fd, true) // It fails only for a file that is closed.
	return s
}

// read returns the frames that have come since it was last called, and how many bytes. It never waits, and fails only once.
func (s *stream) read(buffer []byte) (frames []mpegts.Frame, bytes int, err error) {
	for !s.failed {
		var n int
		var more []mpegts.Frame
		if n, err = unix.Read(s.fd, buffer); n == 0 || errors.Is(err, unix.EAGAIN) {
			return frames, bytes, nil
		} else if err == nil {
			more, err = s.flv.read(buffer[:n])
			frames, bytes, s.bytes = append(frames, more...), bytes+n, s.bytes+n
		}
		if err == nil && s.bytes >= s.limit {
			err = fmt.Errorf("%w: ffmpeg wrote more than %d bytes for it", ErrBadSource, s.limit)
		}
		s.failed = err != nil
	}
	return frames, bytes, err
}
