package recording

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"sync/atomic"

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
	// OnDelete, if set, is told of each recording that Delete has marked.
	OnDelete func(Tip)

	expected atomic.Pointer[Label]
}

// Prefix begins the keys of the channel's recordings.
func (c Channel) Prefix() string {
	return fmt.Sprintf("%s%s/%s/%016x/", RecordingsPrefix, c.Account, c.Name, c.CreationID)
}

// Numbers are inverted in keys, so that a listing begins with the newest.
func (r Ref) prefix() string { return fmt.Sprintf("%s%08x/", r.parentPrefix(), ^r.Number) }
func (r Ref) packKey(pack uint32) string {
	return fmt.Sprintf("%s%08x%s", r.prefix(), ^pack, packSuffix)
}

// numbers lists the recordings or the packs under a prefix, newest first. It passes over what an interrupted write leaves:
// a draft in a folder, and in MinIO an empty prefix with the pack's name.
func (s *Store) numbers(ctx context.Context, prefix, suffix string) iter.Seq2[uint32, error] {
	return func(yield func(uint32, error) bool) {
		for key, err := range s.keys(ctx, prefix) {
			inverted, notNumber := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(key, prefix), suffix), 16, 32)
			if (err != nil || notNumber == nil) && !yield(^uint32(inverted), err) {
				return
			}
		}
	}
}

// Recordings lists a channel's, newest first. Deleted ones are among them until they are forgotten.
func (s *Store) Recordings(ctx context.Context, channel Channel) iter.Seq2[Ref, error] {
	return s.refsUnder(ctx, channel, channel.Prefix())
}

func (s *Store) refsUnder(ctx context.Context, channel Channel, prefix string) iter.Seq2[Ref, error] {
	return func(yield func(Ref, error) bool) {
		for number, err := range s.numbers(ctx, prefix, "/") {
			if !yield(Ref{channel, number}, err) {
				return
			}
		}
	}
}

func (s *Store) newestPack(ctx context.Context, ref Ref) (uint32, error) {
	for pack, err := range s.numbers(ctx, ref.prefix(), packSuffix) {
		return pack, err
	}
	return 0, errNoPack
}

// Head implements Reader.
func (s *Store) Head(ctx context.Context, ref Ref) (*Head, error) {
	pack, err := s.newestPack(ctx, ref)
	if err != nil {
		return nil, err
	}
	head, err := s.headOf(ctx, ref, pack)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", ref.packKey(pack), err)
	}
	return head, nil
}

// errNoPack is for a recording that was never begun. ErrNotFound alone is also for a pack that a deletion has just removed.
var errNoPack = fmt.Errorf("%w: it has no pack", ErrNotFound)

func (s *Store) headOf(ctx context.Context, ref Ref, pack uint32) (*Head, error) {
	prefix, err := s.read(ctx, ref, Location{pack, 0, prefixBytes})
	if err != nil {
		return nil, err
	}
	at, err := headLocation(pack, prefix)
	if err != nil {
		return nil, err
	}
	data, err := s.read(ctx, ref, at)
	if err != nil {
		return nil, err
	}
	return decodeHead(ref, pack, data)
}

// Page implements Reader.
func (s *Store) Page(ctx context.Context, head *Head, index int) ([]Entry, error) {
	if index < 0 || index >= len(head.Pages) {
		return nil, ErrNotFound
	}
	if entries := head.PageAtHand(index); entries != nil {
		return entries, nil
	}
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
	r, _, err := s.open(ctx, ref.packKey(b.Pack), int64(b.Offset), int64(b.Bytes))
	return r, err
}

func (s *Store) read(ctx context.Context, ref Ref, at Location) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	r, err := s.Open(ctx, ref, Blob{Location: at})
	if err != nil {
		return nil, err
	}
	defer r.Close()
	data, err := io.ReadAll(r)
	if err == nil && len(data) != int(at.Bytes) {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}

// Tip returns a recording's head, with its open page unless it is closed.
func (s *Store) Tip(ctx context.Context, ref Ref) (tip Tip, err error) {
	tip.Head, err = s.Head(ctx, ref)
	if err == nil && !tip.Closed() && tip.Manifest.Entries%proof.PageEntries != 0 {
		tip.OpenPage, err = s.Page(ctx, tip.Head, len(tip.Pages)-1)
	}
	return tip, err
}

// Newest returns the tip of a channel's newest recording. Its Head is nil if there is none.
func (s *Store) Newest(ctx context.Context, channel Channel) (Tip, error) {
	for ref, err := range s.Recordings(ctx, channel) {
		if err != nil {
			return Tip{}, err
		}
		if tip, err := s.Tip(ctx, ref); !errors.Is(err, errNoPack) {
			return tip, err
		}
	}
	return Tip{}, nil
}

// Write adds a pack to its recording, and succeeds only once the right store lists it as the newest. It fails with ErrExists if
// another has its name, or a later one: a deletion frees the names before its tombstone, so a late write can land there.
func (s *Store) Write(ctx context.Context, pack *Pack) error {
	if err := s.create(ctx, pack.Ref.packKey(pack.Pack), pack.parts); err != nil {
		return err
	}
	switch newest, err := s.newestPack(ctx, pack.Ref); {
	case err != nil && !errors.Is(err, errNoPack):
		return err
	case newest > pack.Pack:
		return ErrExists
	case newest < pack.Pack:
		return errors.New("the store does not list a pack that it has just taken")
	}
	return nil
}
