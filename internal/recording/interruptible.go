package recording

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/semaphore"
)

// folderCallsAtOnce bounds the threads that a hung folder can take.
const folderCallsAtOnce = 4096

// An interruptibleFolder gives up on a call when its context ends. A call on a network mount that hangs cannot be ended,
// so it goes on in the background, and may take effect later, as a request to S3 may.
type interruptibleFolder struct {
	folder folder
	calls  *semaphore.Weighted
}

func await[T any](ctx context.Context, calls *semaphore.Weighted, call func() (T, error)) (none T, _ error) {
	var value T
	done := make(chan error, 1)
	if calls.Acquire(ctx, 1) == nil {
		go func() {
			defer calls.Release(1)
			var err error
			value, err = call()
			done <- err
		}()
	}
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, fmt.Errorf("the folder does not answer: %w", ctx.Err())
	}
}

// List gives all keys in one page.
func (f interruptibleFolder) List(ctx context.Context, prefix string, _ []byte, _ int) (keys []string, next []byte, err error) {
	keys, err = await(ctx, f.calls, func() ([]string, error) { return f.folder.list(prefix) })
	return keys, nil, err
}

func (f interruptibleFolder) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, int64, error) {
	read, err := await(ctx, f.calls, func() (fileRange, error) { return f.folder.read(key, offset, length) })
	return io.NopCloser(bytes.NewReader(read.data)), read.fileSize, err
}

func (f interruptibleFolder) Create(ctx context.Context, key string, parts [][]byte) error {
	body, release := joined(parts)
	defer release()
	_, err := await(ctx, f.calls, func() (any, error) { return nil, f.folder.create(key, body) })
	return err
}

func (f interruptibleFolder) Remove(ctx context.Context, key string) error {
	_, err := await(ctx, f.calls, func() (any, error) { return nil, f.folder.remove(key) })
	return err
}
