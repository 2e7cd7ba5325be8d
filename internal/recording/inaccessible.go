package recording

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A store that works may still not give one object: it is archived, its rights are wrong, or its disk fails. That is not damage,
// since it may end, so nothing is given up for it. It is not an outage either, so only its own recording suffers.

const (
	// A read that is not refused outright must fail this often in a row, each time twice, with the store's label read after each.
	failuresOfOneObject = 4
	// A network mount gives I/O errors while its server is away. Only those that last this long mean a bad sector.
	// A pack that is given up is lost for good, so this is well beyond the ten minutes for which a store may be down.
	badSectorPatience = 30 * time.Minute
	rememberedReads   = 4096
)

// ErrInaccessible reports an object that cannot be read now, though the rest of the store can.
var ErrInaccessible = errors.New("the store does not let this recording be read; it may be archived")

// A RefusedError is an answer of Objects that the same request would get again.
type RefusedError struct {
	Cause error
	// Modified is when the object was written, if the store says.
	Modified time.Time
}

func (e *RefusedError) Error() string { return e.Cause.Error() }
func (e *RefusedError) Unwrap() error { return e.Cause }

func isRefusal(err error) bool {
	_, refused := errors.AsType[*RefusedError](err)
	return refused || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

// confirmRefusal repeats a request that is refused. If that is refused too, and the label was read after each, it is ErrInaccessible.
func (s *Store) confirmRefusal(ctx context.Context, request func() error) (err error) {
	for range 2 {
		if err = request(); !isRefusal(err) || s.checkLabel(ctx) != nil {
			return err
		}
	}
	return fmt.Errorf("%w: %w", ErrInaccessible, err)
}

type packRange struct {
	Ref
	Location
}

type failingRead struct {
	since time.Time
	count int
}

// failingReads has those whose last try failed while the store worked.
type failingReads struct {
	mu    sync.Mutex
	reads *simplelru.LRU[packRange, failingRead]
}

func (f *failingReads) add(at packRange) failingRead {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.reads == nil {
		f.reads, _ = simplelru.NewLRU[packRange, failingRead](rememberedReads, nil) // Only a size of 0 is refused.
	}
	read, known := f.reads.Get(at)
	if !known {
		read.since = time.Now()
	}
	read.count++
	f.reads.Add(at, read)
	return read
}

func (f *failingReads) remove(at packRange) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.reads != nil {
		f.reads.Remove(at)
	}
}

// read is for the parts of a pack that are not video. It tells a failure of that pack from one of the store.
func (s *Store) read(ctx context.Context, ref Ref, at Location) (data []byte, err error) {
	for range 2 {
		data, err = s.readRange(ctx, ref, at)
		if ctx.Err() != nil {
			return data, err
		}
		if err == nil || errors.Is(err, ErrDamaged) || errors.Is(err, ErrInaccessible) || s.checkLabel(ctx) != nil {
			s.failing.remove(packRange{ref, at})
			return data, err
		}
	}
	switch failing := s.failing.add(packRange{ref, at}); {
	case errors.Is(err, syscall.EIO) && time.Since(failing.since) > badSectorPatience:
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	case failing.count >= failuresOfOneObject && at.Offset == 0 && errors.Is(err, ErrNotFound):
		return nil, fmt.Errorf("%w: it lists a pack that it does not have", ErrInaccessible)
	case failing.count >= failuresOfOneObject && !errors.Is(err, ErrNotFound):
		return nil, fmt.Errorf("%w: %w", ErrInaccessible, err)
	}
	return nil, err
}

// An inaccessibleHeadError has the number of the recording's newest pack, or 0 if even that cannot be listed.
type inaccessibleHeadError struct {
	error
	ref  Ref
	pack uint32
}

func (e inaccessibleHeadError) Unwrap() error { return e.error }

func (s *Store) headFailed(ref Ref, newestPack uint32, cause error) error {
	if !errors.Is(cause, ErrInaccessible) {
		return cause
	}
	if _, known := s.loggedKeys.LoadOrStore(ref.prefix(), true); !known {
		slog.Warn("a recording cannot be read, so it is left out until it can", "prefix", ref.prefix(), "error", cause)
	}
	return inaccessibleHeadError{cause, ref, newestPack}
}

// OrPlaceholder takes a Reader's head. For an inaccessible one it returns an Unreadable head, which has its date if the store gave one.
// It is for callers that must get past such a recording.
func OrPlaceholder(head *Head, err error) (*Head, error) {
	failure, inaccessible := errors.AsType[inaccessibleHeadError](err)
	if !inaccessible {
		return head, err
	}
	head = &Head{Ref: failure.ref, Pack: failure.pack, Deleted: true, Damaged: true, Inaccessible: true}
	if refusal, ok := errors.AsType[*RefusedError](err); ok && refusal.Modified.Unix() > 0 {
		head.Written = uint64(refusal.Modified.UnixMilli())
	}
	return head, nil
}

// cannotBeRead reports a failure that trying again soon will not mend.
func cannotBeRead(err error) bool { return isLost(err) || errors.Is(err, ErrInaccessible) }
