package engine

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// An encoder is what differs between engines: it makes the video of one source's renditions.
// One goroutine calls all of its methods but used.
type encoder interface {
	// advance takes what is new in the source, and adds the frames that are ready to the outputs. It returns how many ms
	// of the source it has finished, and whether that is all. It calls the transcoder's wake when there is more to add.
	advance(ctx context.Context, source *arrival, outputs []output) (ms uint32, done bool, err error)
	// stop frees all that it holds. It returns an error if the outputs must not be used.
	stop() error
	used() time.Duration
}

// A transcoder is the part that all engines share. One goroutine follows the source, drives the encoder and makes the callbacks.
type transcoder struct {
	encoder encoder
	woken   chan struct{}

	mu     sync.Mutex
	prefix segment.Prefix
	whole  *validate.Expectation
}

func newTranscoder() *transcoder { return &transcoder{woken: make(chan struct{}, 1)} }

func (t *transcoder) start(kind string, enc encoder, h *proof.Header, renditions []Rendition, progress Progress) Transcoder {
	t.encoder = enc
	outputs := make([]output, len(renditions))
	for i, r := range renditions {
		outputs[i].Rendition = r
	}
	if len(outputs) > 0 {
		go t.run(&arrival{kind: kind, header: *h}, outputs, progress)
	}
	return t
}

// Write implements Transcoder.
func (t *transcoder) Write(p segment.Prefix) {
	t.mu.Lock()
	t.prefix = p
	t.mu.Unlock()
	t.wake()
}

// Close implements Transcoder.
func (t *transcoder) Close(source *validate.Expectation) {
	t.mu.Lock()
	t.whole = source
	t.mu.Unlock()
	t.wake()
}

// Used implements Transcoder.
func (t *transcoder) Used() time.Duration { return t.encoder.used() }

func (t *transcoder) wake() {
	select {
	case t.woken <- struct{}{}:
	default:
	}
}

func (t *transcoder) run(source *arrival, outputs []output, progress Progress) {
	wanted, cancel := context.WithCancel(context.Background())
	defer cancel()
	var abandoned atomic.Int32
	for i := range outputs {
		defer context.AfterFunc(outputs[i].Ctx, func() {
			if int(abandoned.Add(1)) == len(outputs) {
				cancel()
			}
		})()
	}
	failure := t.follow(wanted, source, outputs, progress)
	failure = cmp.Or(t.encoder.stop(), failure)
	for i := range outputs {
		if o := &outputs[i]; failure != nil || o.Ctx.Err() != nil {
			o.Done(nil, cmp.Or(o.Ctx.Err(), failure))
		} else {
			o.Done(o.finish(source))
		}
	}
}

// follow returns when the encoder has made all of the video, or never will.
func (t *transcoder) follow(wanted context.Context, source *arrival, outputs []output, progress Progress) error {
	for reported := uint32(0); ; {
		select {
		case <-t.woken:
		case <-wanted.Done():
			return wanted.Err()
		}
		if err := t.read(source); err != nil {
			return fmt.Errorf("%w: %w", ErrBadSource, err)
		}
		if len(source.prefix.Data) == 0 {
			continue
		}
		ms, done, err := t.encoder.advance(wanted, source, outputs)
		if done || err != nil {
			return err
		}
		if progress == nil || ms <= reported {
			continue
		}
		made := make([][]byte, len(outputs))
		for i := range outputs {
			if outputs[i].Ctx.Err() == nil {
				outputs[i].flush(source, false)
			}
			made[i] = outputs[i].bytes()
		}
		reported = ms
		progress(ms, made)
	}
}

func (t *transcoder) read(source *arrival) error {
	t.mu.Lock()
	p, whole := t.prefix, t.whole
	t.mu.Unlock()
	switch had := source.prefix; {
	case source.whole != nil:
	case whole != nil:
		return source.end(whole)
	case len(p.Data) != len(had.Data) || p.Frames != had.Frames || p.Ms != had.Ms:
		return source.extend(p)
	}
	return nil
}
