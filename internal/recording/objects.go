package recording

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"time"
)

// A mount can come and go, and a proxy can answer in a service's place. So the store's label is read beside each request that
// changes or lists something, and "nothing is there" is believed only if it is said twice, with the right label before and after.

const (
	// requestLimit ends any request but one for video.
	requestLimit = 30 * time.Second
	// A listing asks for few keys at first, since most callers want only the newest.
	firstListing, largestListing = 4, 1000
)

// Errors of Objects.Create.
var (
	ErrExists = errors.New("another recorder has written this pack")
	ErrFull   = errors.New("the store is full")
)

// Objects are whatever folder or bucket is at a store's location. A key that is missing is fs.ErrNotExist.
type Objects interface {
	// List returns, in order, a page of what is directly under a prefix. The first page has no token, and the last no next.
	List(ctx context.Context, prefix string, token []byte, size int) (keys []string, next []byte, _ error)
	// Read also returns the size of the whole. A negative length reads to the end.
	Read(ctx context.Context, key string, offset, length int64) (_ io.ReadCloser, size int64, _ error)
	// Create writes an object that outlasts a crash, all or nothing, unless its key is taken.
	// Once it has returned, it no longer reads the parts.
	Create(ctx context.Context, key string, parts [][]byte) error
	// Remove also takes a prefix that has nothing under it.
	Remove(ctx context.Context, key string) error
}

// keys lists what is directly under a prefix, in order.
func (s *Store) keys(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var token []byte
		for size := firstListing; ; size = min(16*size, largestListing) {
			keys, next, err := s.listPage(ctx, prefix, token, size)
			if err == nil && len(keys) == 0 {
				keys, next, err = s.listPage(ctx, prefix, token, size)
			}
			if err != nil {
				yield("", err)
				return
			}
			for _, key := range keys {
				if !yield(key, nil) {
					return
				}
			}
			if token = next; len(token) == 0 {
				return
			}
		}
	}
}

func (s *Store) listPage(ctx context.Context, prefix string, token []byte, size int) (keys []string, next []byte, err error) {
	limited, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	if keys, next, err = s.Objects.List(limited, prefix, token, size); err != nil {
		return nil, nil, err
	}
	return keys, next, s.checkLabel(ctx)
}

// open reads no label if it finds the key, which came from a listing or from a head that has the bytes' hash.
func (s *Store) open(ctx context.Context, key string, offset, length int64) (r io.ReadCloser, size int64, err error) {
	for range 2 {
		if r, size, err = s.Objects.Read(ctx, key, offset, length); !errors.Is(err, fs.ErrNotExist) {
			return r, size, err
		}
		if err := s.checkLabel(ctx); err != nil {
			return nil, 0, err
		}
	}
	return nil, 0, ErrNotFound
}

func (s *Store) exists(ctx context.Context, key string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	r, _, err := s.open(ctx, key, 0, 0)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, r.Close()
}

func (s *Store) create(ctx context.Context, key string, parts [][]byte) error {
	if err := s.checkLabel(ctx); err != nil {
		return err
	}
	return s.Objects.Create(ctx, key, parts)
}

// createSmall is for an object with no video.
func (s *Store) createSmall(ctx context.Context, key string, parts ...[]byte) error {
	ctx, cancel := context.WithTimeout(ctx, 2*requestLimit)
	defer cancel()
	return s.create(ctx, key, parts)
}

func (s *Store) remove(ctx context.Context, key string) error {
	if err := s.checkLabel(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	if err := s.Objects.Remove(ctx, key); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
