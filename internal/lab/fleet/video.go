package fleet

import (
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// abandonedAfter is longer than a worker waits for a source that has stopped.
const abandonedAfter = 10 * time.Second

// A recording is the real video that a link has carried for one attempt, whether or not the worker took it.
type recording struct {
	data    []byte
	grownAt time.Time
	// end is set once the trailer's head has been read.
	end *record.Source
}

// A recorder follows the sources on one link. It belongs to the link's reader.
type recorder struct {
	recordings map[work.TaskID]*recording
	// unread is the attempt whose payload the current frame carries, with the size of that, until it has been read.
	unread      work.TaskID
	unreadBytes int
	pending     bool
}

// expect notes that the current frame has more of an attempt's source, and drops the sources that were cut short.
func (r *recorder) expect(attempt work.TaskID, bytes int, end *record.Source) {
	maps.DeleteFunc(r.recordings, func(id work.TaskID, old *recording) bool {
		return id != attempt && time.Since(old.grownAt) > abandonedAfter
	})
	if r.recordings[attempt] == nil {
		r.recordings[attempt] = new(recording)
	}
	r.recordings[attempt].end, r.unread, r.unreadBytes, r.pending = end, attempt, bytes, true
}

// add takes the current frame's payload, and returns the recording if that ends it.
func (r *recorder) add(payload []byte) *recording {
	grown := r.recordings[r.unread]
	if grown.data, grown.grownAt = append(grown.data, payload...), time.Now(); grown.end == nil {
		return nil
	}
	delete(r.recordings, r.unread)
	return grown
}

// keepSource saves real video, which the lab cannot make again, since a gateway cut it.
func (a *agent) keepSource(e *record.Source, data []byte) {
	if err := keep(record.SourceFile(a.RunDir, proof.Sum(data)), data); err != nil {
		slog.Error("a source is missing from the record", "error", err)
	}
	a.record.Write(e)
}

// keep writes a file whole or not at all, unless another worker has. It does not wait for the disk.
func keep(path string, data []byte) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "part-")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
