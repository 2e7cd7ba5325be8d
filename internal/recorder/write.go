package recorder

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const (
	// packInterval is the least time between a channel's packs, unless one was full. Up to packJitter more spreads the channels out.
	packInterval, packJitter = 10 * time.Second, 500 * time.Millisecond
	// storeLimit ends a write that the store does not finish.
	storeLimit = time.Minute
	// A backlog's packs must fit in that, on a line that other channels share. So their length halves after a failure,
	// grows by a segment after a success, and doubles after one within quickWrite.
	firstPackSegments, quickWrite = 15, storeLimit / 16
	// A tip that is older than tipLife is read again, since its recording may have been deleted.
	tipLife = 2 * packInterval
)

// write takes a channel's turn at the store, and sets the time of the next.
func (r *Recorder) write(c *channel) {
	began := time.Now()
	pause, err := r.storeNextPack(r.life, c)
	r.mu.Lock()
	defer r.mu.Unlock()
	c.writing, r.writes = false, r.writes-1
	if err == nil {
		c.failures, c.nextWrite = 0, began.Add(pause)
		return
	}
	c.nextWrite = time.Now().Add(min(retryEvery<<min(c.failures, 4), packInterval) + rand.N(packJitter))
	c.failures, c.packSegments = c.failures+1, max(min(c.packSegments, len(c.queue))/2, 1)
	if errors.Is(err, recording.ErrExists) {
		c.othersAdvanced = time.Now()
		collisions.Inc()
	} else if r.life.Err() == nil {
		r.health.store.note("the store", err)
		storeFailures.Inc()
	}
}

// storeNextPack writes one if there is any to write, and returns how long the next should wait.
func (r *Recorder) storeNextPack(ctx context.Context, c *channel) (pause time.Duration, err error) {
	tip, err := r.freshTip(ctx, c)
	if err != nil {
		return 0, err
	}
	tip, p := r.planNext(c, tip)
	if p.empty() {
		return tickInterval, nil
	}
	if tip.Pack == 0 {
		if err := r.Store.MarkLive(ctx, tip.Ref); err != nil {
			return 0, err
		}
	}
	pack, sent, err := r.writePack(ctx, r.draft(c, tip), p)
	if errors.Is(err, errSpoolLost) {
		return tickInterval, nil // The next plan waits for those segments, or does without them.
	} else if err != nil {
		return 0, err
	}
	r.noteStored(c, pack, p, sent)
	if p.ends || p.full {
		return 0, nil
	}
	return packInterval + rand.N(packJitter), nil
}

// planNext returns a channel's next pack, and the tip that it follows.
func (r *Recorder) planNext(c *channel, tip recording.Tip) (recording.Tip, *plan) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if gone := c.vanished; gone != nil {
		tip = recording.Tip{Head: gone.BeforeFirstEntry()}
		p := planAfter(tip.Head)
		p.loseUntil(gone.Next)
		p.ends = gone.Manifest.Ready
		return tip, p
	}
	if len(c.queue) == 0 && !c.owned && !c.backedUp {
		return tip, new(plan) // The recording may be another cell's, and so on another clock.
	}
	last := c.lastKnown(tip.Head)
	c.drop(leftFromBackup(last, c.queue))
	c.drop(mayBeStored(last, c.queue))
	p := planPack(last, c.queue, &c.view, c.packSegments)
	if number, _ := tip.Numbers(); p.begins {
		tip = recording.Begin(recording.Ref{Channel: c.Channel, Number: number + 1}, p.private)
	}
	return tip, p
}

// lastKnown gives a head that cannot say where its recording ends the end that recorders remember, if any.
func (c *channel) lastKnown(head *recording.Head) *recording.Head {
	if head == nil || !head.EndUnknown() {
		return head
	}
	known := *head
	known.Next = c.stored
	return &known
}

// freshTip returns one that the store itself has given or taken lately.
func (r *Recorder) freshTip(ctx context.Context, c *channel) (recording.Tip, error) {
	r.mu.Lock()
	tip, fresh := c.tip, c.tipIsCurrent() && time.Since(c.tipRead) < tipLife
	r.mu.Unlock()
	if fresh {
		return tip, nil
	}
	asked := time.Now()
	tip, err := r.Store.Newest(ctx, c.Channel)
	if err != nil {
		return tip, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if tip.Head != nil && tip.Inaccessible && tip.Pack > 0 && !tip.After(c.tip.Numbers()) {
		tip = c.tip // It was read or written here before the store stopped giving it.
	}
	c.setTip(tip, asked)
	return c.tip, nil
}

func (r *Recorder) draft(c *channel, tip recording.Tip) *recording.Draft {
	draft := tip.Draft()
	r.mu.Lock()
	defer r.mu.Unlock()
	if draft.NoteDate(r.date); c.announced.ref == tip.Ref {
		draft.NoteAnnounced(c.announced.count)
	}
	return draft
}

var errSpoolLost = errors.New("the spool has lost a segment")

func (r *Recorder) writePack(ctx context.Context, draft *recording.Draft, p *plan) (_ *recording.Pack, sent time.Time, _ error) {
	reserved := min(p.spooledBytes, r.MemoryBytes/4)
	if reserved > 0 {
		if err := r.catchUpMemory.Acquire(ctx, reserved); err != nil {
			return nil, sent, err
		}
		defer r.catchUpMemory.Release(reserved)
		if err := r.readBack(p); err != nil {
			return nil, sent, err
		}
	}
	pack, sent := r.sign(draft, p), time.Now()
	ctx, cancel := context.WithTimeout(ctx, storeLimit)
	defer cancel()
	if err := r.Store.Write(ctx, pack); err != nil {
		return nil, sent, err
	}
	writeSeconds.Observe(time.Since(sent).Seconds())
	return pack, sent, nil
}

// readBack gives a plan the blobs that are in the spool.
func (r *Recorder) readBack(p *plan) (lost error) {
	for i := range p.steps {
		s := &p.steps[i]
		if s.entry.Gap != 0 || s.blobs != nil {
			continue
		}
		var err error
		if s.blobs, err = r.readFromSpool(s.segment); isGone(err) {
			lost = errSpoolLost
		} else if err != nil {
			return err
		}
	}
	return lost
}

func (r *Recorder) sign(draft *recording.Draft, p *plan) *recording.Pack {
	draft.NoteTracks(p.tracks)
	for _, s := range p.steps {
		if draft.Add(s.entry, s.listed, s.blobs); s.segment != nil {
			draft.AddRungs(s.segment.ladder)
		}
	}
	draft.Withdraw(r.pendingWithdrawals(draft.Channel()))
	return draft.Sign(r.Network, r.Identity, p.ends)
}

func (r *Recorder) noteStored(c *channel, pack *recording.Pack, p *plan, sent time.Time) {
	storedBytes.Add(float64(p.bytes))
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range p.steps {
		if s.segment != nil && s.entry.Gap != proof.GapLost {
			s.segment.written = true
		}
	}
	c.setTip(pack.Tip, sent)
	switch quick := time.Since(sent) < quickWrite; {
	case quick:
		c.packSegments = max(c.packSegments, 2*p.segments)
	case p.full:
		c.packSegments = p.segments + 1
	}
	for _, s := range p.steps {
		if s.entry.Gap == proof.GapLost {
			r.health.noteLost()
		}
	}
	go r.announce(c, pack.Head)
}
