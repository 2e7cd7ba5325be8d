package sim

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/recording"
)

// A bucket is the store. The world's lock guards it.
type bucket struct {
	objects map[string][]byte
	down    bool
	label   recording.Label
}

// A bucketClient implements recording.Objects for one process.
type bucketClient struct {
	*world
	alive context.Context
}

func (c bucketClient) do(request func(objects map[string][]byte) error) (err error) {
	c.hop()
	c.with(func() {
		if err = errDown; !c.store.down && c.alive.Err() == nil {
			err = request(c.store.objects)
		}
	})
	return err
}

func (c bucketClient) List(_ context.Context, prefix string, _ []byte, _ int) (keys []string, next []byte, err error) {
	err = c.do(func(objects map[string][]byte) error {
		for key := range maps.Keys(objects) {
			if rest, ok := strings.CutPrefix(key, prefix); ok {
				keys = append(keys, prefix+strings.SplitAfterN(rest, "/", 2)[0])
			}
		}
		return nil
	})
	slices.Sort(keys)
	return slices.Compact(keys), nil, err
}

func (c bucketClient) Read(_ context.Context, key string, offset, length int64) (io.ReadCloser, int64, error) {
	var whole []byte
	err := c.do(func(objects map[string][]byte) error {
		var found bool
		if whole, found = objects[key]; !found {
			return fs.ErrNotExist
		}
		return nil
	})
	part := whole[min(offset, int64(len(whole))):]
	if length >= 0 {
		part = part[:min(length, int64(len(part)))]
	}
	return io.NopCloser(bytes.NewReader(part)), int64(len(whole)), err
}

func (c bucketClient) Create(_ context.Context, key string, parts [][]byte) error {
	return c.do(func(objects map[string][]byte) error {
		if _, exists := objects[key]; exists {
			return recording.ErrExists
		}
		objects[key] = bytes.Join(parts, nil)
		return nil
	})
}

func (c bucketClient) Remove(_ context.Context, key string) error {
	return c.do(func(objects map[string][]byte) error { delete(objects, key); return nil })
}

func (w *world) openStore(alive context.Context) *recording.Store {
	return &recording.Store{Objects: bucketClient{w, alive}}
}
