package thumbnail

import (
	"context"
	"errors"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/tombola-live/tombola/proof"
)

const (
	// queuePerDecoder is a page of pictures, and under two seconds' work.
	queuePerDecoder = 64
	makeLimit       = 5 * time.Second
	// keptPixels bounds each width's cache to about 30 MB.
	keptPixels = 2048 * usualWidth * usualWidth
)

// ErrBusy refuses a picture that would have to wait long for a decoder.
var ErrBusy = errors.New("the recorder has more thumbnails to make than CPU for them")

var requests = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "tombola_recorder_thumbnails_total", Help: "Thumbnails that were not at hand, by result: made, busy or failed."}, []string{"result"})

// A Decoder makes a JPEG of a segment's first frame.
type Decoder interface {
	JPEG(ctx context.Context, segment []byte, width int) ([]byte, error)
}

// A Maker makes each picture once, however many ask for it. Any goroutine may call it.
type Maker struct {
	decoder         Decoder
	queue, decoders *semaphore.Weighted
	making          singleflight.Group
	// made has the recent pictures of each width, by their segments' hashes.
	made map[int]*lru.Cache[proof.Hash, []byte]
}

// NewMaker returns one that runs so many decoders at once.
func NewMaker(decoder Decoder, atOnce int) *Maker {
	m := &Maker{
		decoder: decoder, queue: semaphore.NewWeighted(int64(queuePerDecoder * atOnce)), decoders: semaphore.NewWeighted(int64(atOnce)),
		made: map[int]*lru.Cache[proof.Hash, []byte]{},
	}
	for _, width := range widths {
		m.made[width], _ = lru.New[proof.Hash, []byte](keptPixels / width / width) // Only a size of 0 is refused.
	}
	return m
}

// Picture returns that of the segment with this hash. If none is at hand it calls read, which may outlive ctx.
func (m *Maker) Picture(ctx context.Context, hash proof.Hash, width int, read func(context.Context) ([]byte, error)) ([]byte, error) {
	made := m.made[width]
	if made == nil {
		return nil, errWidth
	}
	outcome := m.making.DoChan(fmt.Sprint(hash, width), func() (any, error) {
		if picture, ok := made.Get(hash); ok {
			return picture, nil
		}
		picture, err := m.make(context.WithoutCancel(ctx), width, read)
		if requests.WithLabelValues(resultOf(err)).Inc(); err == nil {
			made.Add(hash, picture)
		}
		return picture, err
	})
	select {
	case result := <-outcome:
		return result.Val.([]byte), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (m *Maker) make(ctx context.Context, width int, read func(context.Context) ([]byte, error)) ([]byte, error) {
	if !m.queue.TryAcquire(1) {
		return nil, ErrBusy
	}
	defer m.queue.Release(1)
	ctx, cancel := context.WithTimeout(ctx, makeLimit)
	defer cancel()
	segment, err := read(ctx)
	if err != nil {
		return nil, err
	}
	if err := m.decoders.Acquire(ctx, 1); err != nil {
		return nil, ErrBusy
	}
	defer m.decoders.Release(1)
	return m.decoder.JPEG(ctx, segment, width)
}

func resultOf(err error) string {
	switch {
	case err == nil:
		return "made"
	case errors.Is(err, ErrBusy):
		return "busy"
	}
	return "failed"
}
