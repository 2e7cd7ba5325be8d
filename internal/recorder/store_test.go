package recorder_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/blob/memblob"
	"gocloud.dev/gcerrors"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const labelKey = "v1/store.json"

// A storeFault is how a store misbehaves. The zero value is a healthy one.
type storeFault struct {
	// delay comes before each write, and a tenth of it before each read.
	delay time.Duration
	// errors is the share of requests that fail. Half of the writes that do take effect all the same.
	errors float64
	// down fails every request, full every write, and hung answers none.
	down, full, hung bool
	// lateAnswers comes after each write has taken effect.
	lateAnswers time.Duration
	// packedPerSecond, if set, is how many segments pass a line that all writes share.
	packedPerSecond int
	// unmounted puts an empty bucket in the store's place, and swapped another store of the same network.
	unmounted, swapped bool
	// failingReads has the error for each key that cannot be read.
	failingReads *map[string]error
}

// A flakyStore is a bucket in memory.
type flakyStore struct {
	label                recording.Label
	bucket, empty, other *blob.Bucket

	mu      sync.Mutex
	fault   storeFault
	written map[string]time.Time
	// uploads counts the writes that were tried, and reads all other requests. sending counts the writes that are on the line.
	uploads, reads, sending int
	// labelReads counts the reads that were of the label.
	labelReads int
}

func newFlakyStore(network proof.Key) *flakyStore {
	labelled := func(id string) *blob.Bucket {
		bucket := memblob.OpenBucket(nil)
		label, _ := json.Marshal(recording.Label{Network: network, ID: id})
		_ = bucket.WriteAll(context.Background(), labelKey, label, nil)
		return bucket
	}
	return &flakyStore{
		label: recording.Label{Network: network, ID: "ours"}, bucket: labelled("ours"), empty: memblob.OpenBucket(nil), other: labelled("other"),
		written: map[string]time.Time{},
	}
}

// mounted returns the bucket that requests reach now.
func (s *flakyStore) mounted() inMemory {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.fault.unmounted:
		return inMemory{s.empty}
	case s.fault.swapped:
		return inMemory{s.other}
	}
	return inMemory{s.bucket}
}

// direct returns the store with no faults.
func (s *flakyStore) direct() *recording.Store {
	store := &recording.Store{Objects: inMemory{s.bucket}}
	store.Expect(s.label)
	return store
}

// transfer takes a write's share of the line.
func (s *flakyStore) transfer(ctx context.Context, segments float64) {
	share := func(joining int) float64 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.sending += joining
		return float64(s.fault.packedPerSecond) / float64(max(s.sending, 1))
	}
	defer share(-1)
	for rate := share(1); rate > 0 && segments > 0 && pace.Sleep(ctx, time.Second/10); rate = share(0) {
		segments -= rate / 10
	}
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
	return &recording.Store{Objects: &storeClient{store: s, reach: reach}}
}

type storeClient struct {
	store *flakyStore
	reach func() error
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

func (c *storeClient) Create(ctx context.Context, key string, parts [][]byte) error {
	s := c.store
	fault := s.count(&s.uploads)
	s.transfer(ctx, float64(bytes.Count(bytes.Join(parts, nil), []byte("proof of "))))
	if err := c.send(ctx, fault, fault.delay); err != nil || fault.full {
		return errors.Join(err, errDown)
	}
	if err := s.mounted().Create(context.Background(), key, parts); err != nil {
		return err
	}
	s.mu.Lock()
	s.written[key] = time.Now()
	s.mu.Unlock()
	return c.send(ctx, fault, fault.lateAnswers)
}

func (c *storeClient) read(ctx context.Context) error {
	fault := c.store.count(&c.store.reads)
	return c.send(ctx, fault, fault.delay/10)
}

func (c *storeClient) List(ctx context.Context, prefix string, token []byte, size int) ([]string, []byte, error) {
	if err := c.read(ctx); err != nil {
		return nil, nil, err
	}
	return c.store.mounted().List(ctx, prefix, token, size)
}

func (c *storeClient) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, int64, error) {
	if key == labelKey {
		c.store.count(&c.store.labelReads)
	}
	if err := c.read(ctx); err != nil {
		return nil, 0, err
	}
	if failing := c.store.count(new(int)).failingReads; failing != nil && (*failing)[key] != nil {
		return nil, 0, (*failing)[key]
	}
	return c.store.mounted().Read(ctx, key, offset, length)
}

func (c *storeClient) Remove(ctx context.Context, key string) error {
	if err := c.read(ctx); err != nil {
		return err
	}
	return c.store.mounted().Remove(ctx, key)
}

// inMemory implements recording.Objects.
type inMemory struct{ bucket *blob.Bucket }

func (m inMemory) Create(ctx context.Context, key string, parts [][]byte) error {
	return storeError(m.bucket.WriteAll(ctx, key, bytes.Join(parts, nil), &blob.WriterOptions{IfNotExist: true, ContentType: "a/b"}))
}

func (m inMemory) List(ctx context.Context, prefix string, token []byte, size int) (keys []string, next []byte, _ error) {
	if token == nil {
		token = blob.FirstPageToken
	}
	objects, next, err := m.bucket.ListPage(ctx, token, size, &blob.ListOptions{Prefix: prefix, Delimiter: "/"})
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys, next, err
}

func (m inMemory) Read(ctx context.Context, key string, offset, length int64) (io.ReadCloser, int64, error) {
	r, err := m.bucket.NewRangeReader(ctx, key, offset, length, nil)
	if err != nil {
		return nil, 0, storeError(err)
	}
	return r, r.Size(), nil
}

func (m inMemory) Remove(ctx context.Context, key string) error {
	return storeError(m.bucket.Delete(ctx, key))
}

func storeError(err error) error {
	switch gcerrors.Code(err) {
	case gcerrors.NotFound:
		return fs.ErrNotExist
	case gcerrors.FailedPrecondition:
		return recording.ErrExists
	default:
		return err
	}
}
