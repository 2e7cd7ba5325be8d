package recording

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"time"
)

// A mount can come and go, and a proxy can answer in a service's place. So the store's label is read beside each request that
// changes or lists something, and "nothing is there" is believed only if it is said twice, with the right label before and after.

// requestLimit ends any request but one for video.
const requestLimit = 30 * time.Second

// Errors of Objects.Create.
var (
	ErrExists = errors.New("another recorder has written this pack")
	ErrFull   = errors.New("the store is full")
)

// Objects are whatever folder or bucket is at a store's location. A key that is missing is fs.ErrNotExist.
// A request that is not allowed is fs.ErrPermission, or a RefusedError.
type Objects interface {
	// List returns a page of what is directly under a prefix. The first page has no token, and the last no next.
	List(ctx context.Context, prefix string, token []byte, size int) (keys []string, next []byte, _ error)
	// Read also returns the size of the whole. A negative length reads to the end.
	Read(ctx context.Context, key string, offset, length int64) (_ io.ReadCloser, size int64, _ error)
	// Create writes an object that outlasts a crash, all or nothing, unless its key is taken.
	// Once it has returned, it no longer reads the parts.
	Create(ctx context.Context, key string, parts [][]byte) error
	// Remove succeeds only once an object's bytes are gone. Given a prefix, it removes only what List does not show:
	// the folder if it is empty, and old versions.
	Remove(ctx context.Context, key string) error
}

// listPage implements pageReader.
func (s *Store) listPage(ctx context.Context, prefix string, token []byte, size int) (keys []string, next []byte, err error) {
	for range 2 {
		err = s.confirmRefusal(ctx, func() (err error) {
			limited, cancel := context.WithTimeout(ctx, requestLimit)
			defer cancel()
			keys, next, err = s.Objects.List(limited, prefix, token, size)
			return err
		})
		if err == nil {
			err = s.checkLabel(ctx)
		}
		if err != nil {
			return nil, nil, err
		}
		if len(keys) > 0 {
			break
		}
	}
	return keys, next, nil
}

// open reads no label if it finds the key, which came from a listing or from a head that has the bytes' hash.
func (s *Store) open(ctx context.Context, key string, offset, length int64) (r io.ReadCloser, size int64, err error) {
	for range 2 {
		err = s.confirmRefusal(ctx, func() (err error) {
			r, size, err = s.Objects.Read(ctx, key, offset, length)
			return err
		})
		if !errors.Is(err, fs.ErrNotExist) {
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
