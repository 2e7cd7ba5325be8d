package recording

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"
	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/proof"
)

// ErrExists reports that another writer has taken an object's name.
var ErrExists = errors.New("another recorder has written this pack")

const (
	// RecordingsPrefix begins the key of every pack. It goes on with ACCOUNT/CHANNEL/CREATION/.
	RecordingsPrefix = "v1/recordings/"
	packSuffix       = ".pack"
	// A listing asks for few keys at first, since most callers want only the newest.
	firstListing, largestListing = 4, 1000
	deletesAtOnce                = 16
)

// A Store holds recordings in a folder or an S3 bucket. Any goroutine may call it.
type Store struct {
	Bucket *blob.Bucket
	// Create writes an object that outlasts a crash, all or nothing. It fails with ErrExists if the key is taken.
	// Once it has returned, it no longer reads the parts.
	Create func(ctx context.Context, key string, parts [][]byte) error
	// Folder is the store's, if it is one.
	Folder string
	// OnDelete, if set, is told of each recording that Delete has marked.
	OnDelete func(Tip)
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

// keys lists what is directly under a prefix, in order.
func (s *Store) keys(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for token, size := blob.FirstPageToken, firstListing; len(token) > 0; size = min(16*size, largestListing) {
			objects, next, err := s.Bucket.ListPage(ctx, token, size, &blob.ListOptions{Prefix: prefix, Delimiter: "/"})
			if err == nil && len(objects) == 0 {
				err = s.folderIsThere()
			}
			if err != nil {
				yield("", err)
				return
			}
			for _, object := range objects {
				if !yield(object.Key, nil) {
					return
				}
			}
			token = next
		}
	}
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

// Head implements Reader.
func (s *Store) Head(ctx context.Context, ref Ref) (*Head, error) {
	for pack, err := range s.numbers(ctx, ref.prefix(), packSuffix) {
		if err != nil {
			return nil, err
		}
		head, err := s.headOf(ctx, ref, pack)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", ref.packKey(pack), err)
		}
		return head, nil
	}
	return nil, errNoPack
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
	r, err := s.Bucket.NewRangeReader(ctx, ref.packKey(b.Pack), int64(b.Offset), int64(b.Bytes), nil)
	if gcerrors.Code(err) == gcerrors.NotFound {
		if err = s.folderIsThere(); err == nil {
			err = ErrNotFound
		}
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

func (s *Store) read(ctx context.Context, ref Ref, at Location) ([]byte, error) {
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

// Write adds a pack to its recording, or fails with ErrExists.
func (s *Store) Write(ctx context.Context, pack *Pack) error {
	return s.Create(ctx, pack.Ref.packKey(pack.Pack), pack.parts)
}

// Delete replaces a recording's packs with one whose head says that it is deleted, and where the channel had come to.
// So no recorder stores those segments again. A broadcast that is on air goes on in a new recording. It is safe to repeat.
func (s *Store) Delete(ctx context.Context, ref Ref) error {
	for {
		head, err := s.Head(ctx, ref)
		if err != nil {
			return err
		}
		if head.Deleted {
			if s.OnDelete != nil {
				s.OnDelete(Tip{Head: head})
			}
			return s.removeAll(ctx, ref, ref.packKey(head.Pack))
		}
		last := *head
		last.Deleted, last.Pages, last.Bytes = true, nil, 0
		last.Manifest = proof.Manifest{ID: head.Manifest.ID, Channel: head.Manifest.Channel}
		err = s.Create(ctx, ref.packKey(head.Pack+1), new(newPackBody()).finish(&last))
		if err != nil && !errors.Is(err, ErrExists) {
			return err
		}
	}
}

// Forget removes what Delete has left. While the channel can broadcast, that is safe only once it has a later recording.
func (s *Store) Forget(ctx context.Context, ref Ref) error {
	return errors.Join(s.removeAll(ctx, ref, ""), s.removeEmptyFolder(ref.prefix()))
}

// removeAll lists first, because a folder's listing fails if a file goes meanwhile.
func (s *Store) removeAll(ctx context.Context, ref Ref, except string) error {
	var keys []string
	for key, err := range s.keys(ctx, ref.prefix()) {
		if err != nil {
			return err
		}
		keys = append(keys, key)
	}
	var deletes errgroup.Group
	deletes.SetLimit(deletesAtOnce)
	for _, key := range keys {
		if key != except {
			deletes.Go(func() error { return s.remove(ctx, key) })
		}
	}
	return deletes.Wait()
}

func (s *Store) remove(ctx context.Context, key string) error {
	if err := s.Bucket.Delete(ctx, key); gcerrors.Code(err) != gcerrors.NotFound {
		return err
	}
	return s.folderIsThere()
}
