package recorder

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/recording/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
)

// A channel's owner and its backup should each have, on their own disks, the live recording's index and every overdue segment.
// Every few seconds each looks at what it does have, and copies the rest from other recorders.

const (
	repairEvery = 5 * time.Second
	// copiesAtOnce bounds the segments that are on their way to this recorder, and so their memory.
	copiesAtOnce = 4
)

// A span is the cursors from one up to another.
type span struct{ from, until recording.Cursor }

// repair takes a channel's turn.
func (r *Recorder) repair(c *channel) {
	r.saveWithdrawals(c.Channel)
	r.copyTip(r.life, c)
	r.readTipIfBehind(c)
	r.mu.Lock()
	saved, tip := c.savedTip, c.tip
	r.mu.Unlock()
	if tip.Head != nil {
		if err := r.saveIndex(r.life, saved, tip); err != nil {
			slog.Debug("a live recording's index was not saved", "channel", c.Name, "error", err)
			tip = recording.Tip{}
		}
	}
	r.checkSpool(c)
	diskRefused := false
	for _, peer := range r.peersFor(c.Name) {
		for _, lacking := range r.lacking(c) {
			if err := r.copySegments(r.life, c, peer, lacking); err != nil {
				slog.Debug("segments were not copied", "channel", c.Name, "from", peer.Name, "error", err)
				diskRefused = diskRefused || errors.Is(err, errDiskRefused)
				break
			}
		}
	}
	r.confirmWithdrawals(c)
	r.mu.Lock()
	defer r.mu.Unlock()
	c.repairing, c.savedTip, c.diskRefusedCopy = false, tip, diskRefused
}

// beginRepair needs r.mu.
func (r *Recorder) beginRepair(c *channel) {
	c.repairing, c.nextRepair = true, time.Now().Add(repairEvery+rand.N(packJitter))
	r.tasks.Go(func() { r.repair(c) })
	if len(c.withdrawals.pending) > 0 && !c.withdrawing {
		c.withdrawing = true
		go r.storeWithdrawals(c) // Like a write, it may hang.
	}
}

// peersFor returns the other recorders. A channel's owner and its backup are among the first two.
func (r *Recorder) peersFor(channel string) []*v1.Recorder {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(recording.Order(r.recorders, channel), func(peer *v1.Recorder) bool { return peer.Name == r.Identity.Certificate.Name })
}

// indexPeers returns the other recorders that are likely to have a channel's index.
func (r *Recorder) indexPeers(channel string) []*v1.Recorder {
	peers := r.peersFor(channel)
	return peers[:min(len(peers), 2)]
}

// copyTip learns of the packs that others have written, and of their withdrawals.
func (r *Recorder) copyTip(ctx context.Context, c *channel) {
	for _, peer := range r.indexPeers(c.Name) {
		request := &pb.GetTipRequest{Channel: c.Proto()}
		r.mu.Lock()
		request.Recording, request.Pack = c.tip.Numbers()
		writesThem := c.owned && c.tipIsCurrent()
		r.mu.Unlock()
		if writesThem {
			return
		}
		reply, _ := r.Peer(peer).GetTip(ctx, request)
		r.noteEncodedWithdrawals(reply.GetWithdrawals())
		if tip, err := recording.DecodeTip(reply.GetData()); err == nil {
			r.learnTip(tip)
		}
	}
}

// readTipIfBehind is for when no peer has given the tip of what others have stored.
func (r *Recorder) readTipIfBehind(c *channel) {
	r.mu.Lock()
	behind := c.stored.Before(c.othersStored)
	r.mu.Unlock()
	if !behind {
		return
	}
	ctx, cancel := context.WithTimeout(r.life, headPatience)
	defer cancel()
	if tip, err := r.Store.Newest(ctx, c.Channel); err == nil && tip.Head != nil {
		r.learnTip(tip)
	}
}

// learnTip takes a tip that did not come from the store just now, if it is later than the channel's.
func (r *Recorder) learnTip(tip recording.Tip) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c := r.channels[tip.Ref.Channel]; c != nil && tip.After(c.tip.Numbers()) {
		c.setTip(tip, time.Time{})
	}
}

// findPage gets one that is not on this recorder's disk.
func (r *Recorder) findPage(ctx context.Context, head *recording.Head, index int) ([]recording.Entry, error) {
	if entries := head.PageAtHand(index); entries != nil {
		return entries, nil
	}
	for _, peer := range r.indexPeers(head.Ref.Channel.Name) {
		reply, _ := r.Peer(peer).GetPage(ctx, &pb.GetPageRequest{Channel: head.Ref.Channel.Proto(), Index: uint32(index)})
		if entries, err := head.DecodePage(index, reply.GetData()); err == nil {
			return entries, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, repairEvery)
	defer cancel()
	return r.Store.Page(ctx, head, index)
}

// checkSpool finds the channel's files that have gone.
func (r *Recorder) checkSpool(c *channel) {
	r.mu.Lock()
	spooled := slices.DeleteFunc(slices.Clone(c.queue), func(seg *segment) bool { return seg.place != onDisk })
	r.mu.Unlock()
	for _, seg := range spooled {
		if _, err := os.Stat(spoolPath(r.Spool, &seg.listed)); isGone(err) {
			r.fetchAgain(seg, err)
		}
	}
}

// lacking returns the spans for which this recorder has nothing, and another may have segments.
func (r *Recorder) lacking(c *channel) (spans []span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	from := c.stored
	lacksUntil := func(until recording.Cursor) {
		if c.othersMayFill(from, until) {
			spans = append(spans, span{from, until})
		}
	}
	for _, seg := range c.queue {
		if seg.place != nowhere {
			lacksUntil(seg.cursor())
			from = seg.cursor().Next()
		}
	}
	lacksUntil(c.next)
	return spans
}

var errNoMoreSegments = errors.New("the recorder has no more segments there")

// copySegments spools all that a peer has of a span.
func (r *Recorder) copySegments(ctx context.Context, c *channel, peer *v1.Recorder, rest span) error {
	for {
		seg, err := r.copySegment(ctx, peer, &pb.GetSegmentRequest{Channel: c.Proto(), From: rest.from.Proto(), Until: rest.until.Proto()})
		if errors.Is(err, errNoMoreSegments) {
			return nil
		} else if err != nil {
			return err
		}
		r.mu.Lock()
		c.insertCopy(seg)
		r.mu.Unlock()
		rest.from = seg.cursor().Next()
	}
}

func (r *Recorder) copySegment(ctx context.Context, peer *v1.Recorder, request *pb.GetSegmentRequest) (*segment, error) {
	if err := r.copies.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.copies.Release(1)
	reply, err := r.Peer(peer).GetSegment(ctx, request)
	if err != nil {
		return nil, err
	} else if len(reply.Data) == 0 {
		return nil, errNoMoreSegments
	}
	l, blobs, err := decodeSegment(bytes.NewReader(reply.Data), int64(len(reply.Data)), true)
	if err != nil {
		return nil, err
	}
	return spooledSegment(r.Spool, l), r.writeToSpool(&l, blobs)
}
