package record

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/proof/canon"
)

const (
	magic       = "tombola-lab-record/1\n"
	prefixBytes = 5
	growBytes   = 256 << 10
	maxFrame    = 1 << 30
)

// An Event is a pointer to one of the types in kinds.
type Event = canon.Value

// kinds is part of the format: an event's kind is its index, plus one.
var kinds = []reflect.Type{
	reflect.TypeFor[Segment](), reflect.TypeFor[Playlist](), reflect.TypeFor[Fetch](), reflect.TypeFor[Proof](),
	reflect.TypeFor[Task](), reflect.TypeFor[Reply](), reflect.TypeFor[Cancel](), reflect.TypeFor[Redemption](),
	reflect.TypeFor[Funding](), reflect.TypeFor[Inspection](), reflect.TypeFor[Draw](), reflect.TypeFor[Ban](),
	reflect.TypeFor[Fault](), reflect.TypeFor[Usage](), reflect.TypeFor[Floor](), reflect.TypeFor[PushAttempt](),
	reflect.TypeFor[Acknowledgement](), reflect.TypeFor[Disconnect](), reflect.TypeFor[Finding](),
	reflect.TypeFor[Capture](), reflect.TypeFor[Source](), reflect.TypeFor[Examination](), reflect.TypeFor[Reference](),
	reflect.TypeFor[Playback](), reflect.TypeFor[Mishap](), reflect.TypeFor[Trailer](), reflect.TypeFor[Repay](),
	reflect.TypeFor[Stage](), reflect.TypeFor[LedgerCount](), reflect.TypeFor[LinkStall](),
	reflect.TypeFor[Intrusion](),
	reflect.TypeFor[Recorded](),
	reflect.TypeFor[UnusedCores](),
	reflect.TypeFor[PartReceipt](), reflect.TypeFor[PartList](), reflect.TypeFor[PartFetch](),
	reflect.TypeFor[HostStall](), reflect.TypeFor[StolenTime](),
	reflect.TypeFor[Suspension](), reflect.TypeFor[EngineRun](), reflect.TypeFor[Machine](),
	reflect.TypeFor[Offer](), reflect.TypeFor[KeptSource](),
	reflect.TypeFor[GatewayStall](),
}

func kindOf(e Event) byte {
	t := reflect.TypeOf(e).Elem()
	for i, kind := range kinds {
		if kind == t {
			return byte(i + 1)
		}
	}
	panic(fmt.Sprintf("%T is not an event", e))
}

// A Writer appends to one event file, from any goroutine.
type Writer struct {
	mu     sync.Mutex
	file   *os.File
	end    int64  // of the last frame
	mapped []byte // the file from base on
	base   int64
	frame  []byte
	err    error
}

// Create starts a new event file in a run's folder. The name only helps people to find it.
func Create(dir, name string) (*Writer, error) {
	dir = filepath.Join(dir, "events")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, name+".*.rec")
	if err != nil {
		return nil, err
	}
	if _, err := file.WriteString(magic); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Writer{file: file, end: int64(len(magic))}, nil
}

// Write adds an event. Close reports a failure.
func (w *Writer) Write(e Event) {
	kind := kindOf(e)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.frame = canon.Append(append(w.frame[:0], make([]byte, prefixBytes)...), e)
	binary.BigEndian.PutUint32(w.frame[1:], uint32(len(w.frame)-prefixBytes))
	if w.err == nil && w.end+int64(len(w.frame)) > w.base+int64(len(w.mapped)) {
		w.err = w.grow()
	}
	if w.err != nil {
		return
	}
	room := w.mapped[w.end-w.base:]
	copy(room, w.frame)
	room[0] = kind
	w.end += int64(len(w.frame))
}

// grow writes the zeros out, so that a full disk is an error here and not a signal later.
func (w *Writer) grow() error {
	if err := w.unmap(); err != nil {
		return err
	}
	more := len(w.frame) + growBytes
	if _, err := w.file.WriteAt(make([]byte, more), w.end); err != nil {
		return err
	}
	w.base = w.end - w.end%int64(os.Getpagesize())
	var err error
	w.mapped, err = unix.Mmap(int(w.file.Fd()), w.base, int(w.end-w.base)+more, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

func (w *Writer) unmap() error {
	if w.mapped == nil {
		return nil
	}
	mapped := w.mapped
	w.mapped = nil
	return unix.Munmap(mapped)
}

// Close trims the file. Later events are dropped.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := errors.Join(w.err, w.unmap(), w.file.Truncate(w.end), w.file.Close())
	w.err = os.ErrClosed
	if err != nil {
		return fmt.Errorf("record %s is incomplete: %w", w.file.Name(), err)
	}
	return nil
}

// Files lists a run's event files.
func Files(dir string) ([]string, error) {
	entries, err := os.ReadDir(filepath.Join(dir, "events"))
	var paths []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), ".rec") {
			paths = append(paths, filepath.Join(dir, "events", entry.Name()))
		}
	}
	return paths, err
}

// Read visits every event of a run, one file after another. The visitor may keep the events.
func Read(dir string, visit func(Event)) error {
	paths, err := Files(dir)
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := ReadFile(path, visit); err != nil {
			return err
		}
	}
	return nil
}

// ReadFile visits the events of one file.
func ReadFile(path string, visit func(Event)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := read(bufio.NewReaderSize(file, 256<<10), visit); err != nil {
		return fmt.Errorf("record %s: %w", path, err)
	}
	return nil
}

func read(r *bufio.Reader, visit func(Event)) error {
	switch line, err := r.ReadSlice('\n'); {
	case len(line) == 0 && errors.Is(err, io.EOF):
		return nil // Its process was killed as it started.
	case string(line) != magic:
		return fmt.Errorf("it does not begin with %q", magic)
	}
	var body []byte
	for {
		prefix, err := r.Peek(prefixBytes)
		if len(prefix) == 0 && errors.Is(err, io.EOF) || len(prefix) > 0 && prefix[0] == 0 {
			return nil
		}
		if err != nil {
			return fmt.Errorf("it ends inside an event: %w", err)
		}
		kind, size := int(prefix[0]), int(binary.BigEndian.Uint32(prefix[1:]))
		if kind > len(kinds) || size > maxFrame {
			return fmt.Errorf("no event has kind %d and %d bytes", kind, size)
		}
		if cap(body) < prefixBytes+size {
			body = make([]byte, prefixBytes+size)
		}
		if _, err := io.ReadFull(r, body[:prefixBytes+size]); err != nil {
			return fmt.Errorf("it ends inside an event: %w", err)
		}
		e := reflect.New(kinds[kind-1]).Interface().(Event)
		if err := canon.Unmarshal(body[prefixBytes:prefixBytes+size], e); err != nil {
			return fmt.Errorf("%T: %w", e, err)
		}
		visit(e)
	}
}
