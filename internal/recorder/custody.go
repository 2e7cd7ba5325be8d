package recorder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const (
	// fetchLimit bounds one try, with its wait for memory.
	fetchLimit = 10 * time.Second
	retryEvery = time.Second
)

// takeCustody looks after a segment's bytes until it is released. It needs r.mu.
func (r *Recorder) takeCustody(seg *segment) {
	held, release := context.WithCancelCause(r.life)
	onTime, stopTimer := context.WithDeadline(held, seg.overdue)
	unneeded, fetchNow := context.WithCancel(onTime)
	seg.fetchNow, seg.release = fetchNow, func() { release(errReleased) }
	r.tasks.Go(func() {
		defer stopTimer()
		if <-unneeded.Done(); !r.fetch(held, seg) {
			return
		}
		<-onTime.Done()
		spooled := r.spool(held, seg)
		r.memory.Release(r.memoryFor(seg))
		if <-held.Done(); spooled && released(held) {
			removeSpooled(r.Spool, &seg.listed)
		}
	})
}

// readFromSpool returns a segment's blobs. If its file is gone, it also has them fetched again.
func (r *Recorder) readFromSpool(seg *segment) (map[proof.Hash][]byte, error) {
	_, blobs, err := readSpooled(spoolPath(r.Spool, &seg.listed), true)
	if isGone(err) {
		r.fetchAgain(seg, err)
	}
	return blobs, err
}

// fetchAgain begins a new custody of a segment that the spool has lost. If no gateway has it any more, repair copies it from another recorder.
func (r *Recorder) fetchAgain(old *segment, cause error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.channels[old.channel]
	if c == nil || r.life.Err() != nil {
		return
	}
	if i, queued := c.find(old.cursor()); queued && c.queue[i] == old {
		slog.Warn("a segment in the spool cannot be read", "channel", old.channel.Name, "position", old.entry.Position, "error", cause)
		old.release()
		c.queue[i] = &segment{listed: old.listed, since: old.since, overdue: time.Now().Add(overdueAfter)}
		r.takeCustody(c.queue[i])
		c.queue[i].fetchNow()
	}
}

var errReleased = errors.New("the segment is stored")

// released tells the end of a segment's custody from that of the recorder.
func released(held context.Context) bool { return errors.Is(context.Cause(held), errReleased) }

// memoryFor lets through a segment that is larger than all the memory, alone.
func (r *Recorder) memoryFor(seg *segment) int64 { return min(seg.bytes(), r.MemoryBytes/2) }

func (r *Recorder) move(seg *segment, to place, blobs map[proof.Hash][]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	seg.place, seg.blobs = to, blobs
}

// fetch tries until the segment is in memory, which it has then reserved, or no gateway can have it.
func (r *Recorder) fetch(held context.Context, seg *segment) bool {
	for again := held.Err() == nil; again; again = pace.Sleep(held, retryEvery) {
		blobs, err := r.fetchOnce(held, seg)
		if err == nil {
			r.move(seg, inMemory, blobs)
			return true
		}
		if errors.Is(err, segmentstore.ErrNotFound) || r.expired(seg) {
			slog.Debug("no gateway gave a segment", "channel", seg.channel.Name, "position", seg.entry.Position, "error", err)
			r.move(seg, nowhere, nil)
			return false
		}
	}
	return false
}

func (r *Recorder) fetchOnce(ctx context.Context, seg *segment) (blobs map[proof.Hash][]byte, err error) {
	if seg.entry.Gap() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	if err := r.memory.Acquire(ctx, r.memoryFor(seg)); err != nil {
		return nil, err
	}
	if blobs, err = r.fetchBlobs(ctx, seg); err != nil {
		r.memory.Release(r.memoryFor(seg))
	}
	return blobs, err
}

func (r *Recorder) fetchBlobs(ctx context.Context, seg *segment) (map[proof.Hash][]byte, error) {
	if err := r.fetches.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.fetches.Release(1)
	blobs := map[proof.Hash][]byte{}
	for _, hash := range seg.hashes() {
		data, err := r.Gateways.Fetch(ctx, seg.channel.Name, &seg.entry, hash)
		if err != nil {
			return nil, err
		}
		if proof.Sum(data) != hash {
			return nil, fmt.Errorf("a gateway gave other bytes than %s", hash)
		}
		blobs[hash] = data
	}
	return blobs, nil
}

// expired reports whether gateways that cannot be reached must have dropped a segment. They keep it while its group's clock stands still.
func (r *Recorder) expired(seg *segment) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	c, keptUntil := r.channels[seg.channel], (seg.entry.Until + seg.entry.Until - seg.at).Add(deadlines.Gap)
	if !seg.mayPredateRestore {
		keptUntil = max(keptUntil, seg.at.Add(recording.LongestWait))
	}
	return c == nil || c.next.RestoreEpoch != seg.epoch || c.clock > keptUntil
}

// spool moves a segment from memory to the disk, and reports whether it did so before its custody ended. A recorder that stops tries once.
func (r *Recorder) spool(held context.Context, seg *segment) bool {
	for again := !released(held); again; again = pace.Sleep(held, packInterval) {
		if r.writeToSpool(&seg.listed, seg.blobs) == nil {
			r.move(seg, onDisk, nil)
			return true
		}
	}
	return false
}

var errDiskRefused = errors.New("the disk does not take the segment")

func (r *Recorder) writeToSpool(l *listed, blobs map[proof.Hash][]byte) error {
	if err := writeSpooled(r.Spool, l, blobs); err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.health.disk.note("the recorder's disk", err)
		return fmt.Errorf("%w: %w", errDiskRefused, err)
	}
	spooledTotal.Add(float64(l.bytes()))
	return nil
}
