package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"sync/atomic"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/takedowns"
	"github.com/tombola-live/tombola/proof"
)

const (
	// RecordingsPrefix begins the key of every pack. It goes on with ACCOUNT/CHANNEL/CREATION/.
	RecordingsPrefix = "v1/recordings/"
	packSuffix       = ".pack"
)

// A Store holds recordings in a folder or an S3 bucket. Any goroutine may call it.
type Store struct {
	Objects Objects
	// Folder is the store's, if it is one.
	Folder string
	// EndOf, if set, tells Delete where a live recording ends with the segments that are not stored yet.
	EndOf func(context.Context, *Head) (End, error)
	// Date, if set, returns the ledger's in Unix ms, or 0 if that is not known. It dates deletions.
	Date func() uint64
	// OnDelete, if set, is told of each recording that Delete has marked.
	OnDelete func(Tip)
	// Sign, if set, signs a manifest that was changed as it was read.
	Sign func(*proof.Manifest)
	// Takedowns are the ledger's, and Commit adds to those. It must be set if they are fed.
	Takedowns takedowns.Copy
	Commit    func(context.Context, *v1.CommitTakedownsRequest) error

	expected     atomic.Pointer[Label]
	lastAgeCheck atomic.Pointer[ageCheck]
	order        listingOrder
	failing      failingReads
	// loggedKeys has those whose trouble has been logged.
	loggedKeys sync.Map
	// kept has the error of each deleted recording, by its Ref, that the store refused to erase at the last try.
	kept sync.Map
}

// Prefix begins the keys of the channel's recordings.
func (c Channel) Prefix() string {
	return fmt.Sprintf("%s%s/%s/%016x/", RecordingsPrefix, c.Account, c.Name, c.CreationID)
}

func (r Ref) prefix() string             { return r.parentPrefix() + r.numbering().name(r.Number) }
func (r Ref) packKey(pack uint32) string { return r.prefix() + packNumbers.name(pack) }

func (r Ref) numbering() numbering {
	switch {
	case r.IsClip():
		return clipNumbers
	case r.IsLate():
		return lateNumbers
	}
	return recordingNumbers
}

// parentPrefix begins the keys of all of the channel's recordings of this kind.
func (r Ref) parentPrefix() string {
	switch {
	case r.IsClip():
		return r.Channel.Prefix() + "clips/"
	case r.IsLate():
		return r.Channel.Prefix() + "late/"
	}
	return r.Channel.Prefix()
}

// Recordings lists a channel's but for the late ones, newest first. Deleted ones are among them until they are forgotten.
func (s *Store) Recordings(ctx context.Context, channel Channel) iter.Seq2[Ref, error] {
	return s.refsLike(ctx, Ref{channel, 1})
}

// refsLike lists those of the first one's channel and kind.
func (s *Store) refsLike(ctx context.Context, first Ref) iter.Seq2[Ref, error] {
	return func(yield func(Ref, error) bool) {
		for number, err := range s.numbers(ctx, first.parentPrefix(), first.numbering()) {
			if !yield(Ref{first.Channel, number}, err) {
				return
			}
		}
	}
}

// Page implements Reader.
func (s *Store) Page(ctx context.Context, head *Head, index int) ([]Entry, error) {
	if index < 0 || index >= len(head.Pages) {
		return nil, ErrNotFound
	}
	if entries := head.PageAtHand(index); entries != nil {
		return entries, nil
	}
	entries, err := s.readPage(ctx, head, index)
	if cannotBeRead(err) && index < head.FullPages() {
		if copied, copyErr := s.readPageCopy(ctx, head, index); !isLost(copyErr) {
			return copied, copyErr
		}
	}
	return entries, err
}

func (s *Store) readPage(ctx context.Context, head *Head, index int) ([]Entry, error) {
	at := head.Pages[index].Location
	data, err := s.read(ctx, head.Ref, at)
	if err != nil {
		return nil, err
	}
	entries, err := head.DecodePage(index, data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", head.Ref.packKey(at.Pack), err)
	}
	return entries, nil
}

// Open implements Reader.
func (s *Store) Open(ctx context.Context, ref Ref, b Blob) (io.ReadCloser, error) {
	r, size, err := s.open(ctx, ref.packKey(b.Pack), int64(b.Offset), int64(b.Bytes))
	if err == nil && uint64(size) < b.Offset+uint64(b.Bytes) {
		return nil, errors.Join(fmt.Errorf("%w: its pack is cut short", ErrDamaged), r.Close())
	}
	return r, err
}

func (s *Store) readRange(ctx context.Context, ref Ref, at Location) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	r, err := s.Open(ctx, ref, Blob{Location: at})
	if err != nil {
		return nil, err
	}
	defer r.Close()
	data := make([]byte, at.Bytes)
	_, err = io.ReadFull(r, data)
	return data, err
}

var errStoreWentBack = errors.New("the store lacks a pack that it had taken, so it is an older copy; what it lacks becomes gaps")

// Write adds a pack to its recording, and succeeds only once the right store lists it as the newest, with the one before it.
// It fails with ErrExists if another has its name, or a later one: a deletion frees the names before its tombstone, so a late write can land there.
func (s *Store) Write(ctx context.Context, pack *Pack) error {
	if err := s.markWithdrawn(ctx, pack.Ref, pack.Manifest.Withdrawn[pack.markedWithdrawn:]); err != nil {
		return err
	}
	if err := s.create(ctx, pack.Ref.packKey(pack.Pack), pack.parts); err != nil {
		return err
	}
	for newest, err := range s.packs(ctx, pack.Ref) {
		switch {
		case err != nil:
			return err
		case newest.number > pack.Pack:
			return ErrExists
		case newest.number < pack.Pack:
			return errNotListed
		}
		switch hole, err := s.followsHole(ctx, pack.Ref, newest); {
		case err != nil:
			return err
		case hole && pack.Ref.IsClip():
			return errStoreWentBack
		case hole: // The mark may have gone too.
			return cmp.Or(s.MarkLive(ctx, pack.Ref), errStoreWentBack)
		}
		s.copyFullPages(ctx, pack.Head)
		return nil
	}
	return errNotListed
}

var errNotListed = errors.New("the store does not list a pack that it has just taken")
