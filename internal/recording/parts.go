package recording

import (
	"io"
	"sync"
)

// joined reads some pieces as one, until release is called.
func joined(parts [][]byte) (_ *io.SectionReader, release func()) {
	reader, size := &partsReader{parts: parts}, int64(0)
	for _, part := range parts {
		size += int64(len(part))
	}
	return io.NewSectionReader(reader, 0, size), reader.release
}

type partsReader struct {
	mu    sync.Mutex
	parts [][]byte
}

func (r *partsReader) ReadAt(p []byte, offset int64) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, part := range r.parts {
		skipped := min(offset, int64(len(part)))
		offset -= skipped
		if n += copy(p[n:], part[skipped:]); n == len(p) {
			return n, nil
		}
	}
	return n, io.EOF
}

// release ends all reading. net/http may go on sending a request after it has returned an answer or an error.
func (r *partsReader) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.parts = nil
}
