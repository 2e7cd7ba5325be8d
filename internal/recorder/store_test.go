package recorder_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/blob/driver"
	"gocloud.dev/blob/memblob"
	"gocloud.dev/gcerrors"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

// A storeFault is how a store misbehaves. The zero value is a healthy one.
type storeFault struct {
	// delay comes before each write, and a tenth of it before each read.
	delay time.Duration
	// errors is the share of requests that fail. Half of the writes that do take effect all the same.
	errors float64
	// down fails every request, full every write, and hung answers none.
	down, full, hung bool
}

// A flakyStore is a bucket in memory.
type flakyStore struct {
	bucket *blob.Bucket

	mu      sync.Mutex
	fault   storeFault
	written map[string]time.Time
	// uploads counts the writes that were tried, and reads all other requests.
	uploads, reads int
}

func newFlakyStore() *flakyStore {
	return &flakyStore{bucket: memblob.OpenBucket(nil), written: map[string]time.Time{}}
}

func (s *flakyStore) set(fault storeFault) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fault = fault
}

func (s *flakyStore) count(counter *int) storeFault {
	s.mu.Lock()
	defer s.mu.Unlock()
	*counter++
	return s.fault
}

// reachedBy returns the store as one process sees it. reach is called before and after each request.
func (s *flakyStore) reachedBy(reach func() error) *recording.Store {
	client := &storeClient{store: s, reach: reach}
	return &recording.Store{Bucket: blob.NewBucket(client), Create: client.create}
}

type storeClient struct {
	driver.Bucket // Recorders call only the methods below.
	store         *flakyStore
	reach         func() error
}

func (c *storeClient) send(ctx context.Context, fault storeFault, delay time.Duration) error {
	if fault.hung {
		delay = time.Hour
	}
	if !pace.Sleep(ctx, 20*time.Millisecond+delay) {
		return ctx.Err()
	}
	if fault.down || rand.Float64() < fault.errors/2 {
		return errDown
	}
	return c.reach()
}

func (c *storeClient) create(ctx context.Context, key string, parts [][]byte) error {
	s := c.store
	fault := s.count(&s.uploads)
	if err := c.send(ctx, fault, fault.delay); err != nil || fault.full {
		return errors.Join(err, errDown)
	}
	err := s.bucket.WriteAll(context.Background(), key, bytes.Join(parts, nil), &blob.WriterOptions{IfNotExist: true, ContentType: "a/b"})
	if gcerrors.Code(err) == gcerrors.FailedPrecondition {
		return recording.ErrExists
	}
	s.mu.Lock()
	s.written[key] = time.Now()
	s.mu.Unlock()
	return errors.Join(err, c.send(ctx, fault, 0))
}

func (c *storeClient) read(ctx context.Context) error {
	fault := c.store.count(&c.store.reads)
	return c.send(ctx, fault, fault.delay/10)
}

func (c *storeClient) ListPaged(ctx context.Context, o *driver.ListOptions) (*driver.ListPage, error) {
	if err := c.read(ctx); err != nil {
		return nil, err
	}
	token := o.PageToken
	if len(token) == 0 {
		token = blob.FirstPageToken
	}
	objects, next, err := c.store.bucket.ListPage(ctx, token, o.PageSize, &blob.ListOptions{Prefix: o.Prefix, Delimiter: o.Delimiter})
	page := &driver.ListPage{NextPageToken: next}
	for _, object := range objects {
		page.Objects = append(page.Objects, &driver.ListObject{Key: object.Key, IsDir: object.IsDir})
	}
	return page, err
}

func (c *storeClient) NewRangeReader(ctx context.Context, key string, offset, length int64, _ *driver.ReaderOptions) (driver.Reader, error) {
	if err := c.read(ctx); err != nil {
		return nil, err
	}
	r, err := c.store.bucket.NewRangeReader(ctx, key, offset, length, nil)
	return rangeReader{r}, err
}

type rangeReader struct{ *blob.Reader }

func (r rangeReader) Attributes() *driver.ReaderAttributes {
	return &driver.ReaderAttributes{Size: r.Size()}
}

func (c *storeClient) Delete(ctx context.Context, key string, _ *driver.DeleteOptions) error {
	if err := c.read(ctx); err != nil {
		return err
	}
	return c.store.bucket.Delete(ctx, key)
}

func (c *storeClient) ErrorCode(err error) gcerrors.ErrorCode { return gcerrors.Code(err) }
