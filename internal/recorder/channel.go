package recorder

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// stalledAfter is how long a recorder waits for others to store an overdue segment that they have too. Any sooner would double the load on a slow store.
const stalledAfter = 30 * time.Second

// A view is what the last feed said of a channel.
type view struct {
	// next follows the last position that was listed.
	next  recording.Cursor
	clock playview.Time
	// epochSeen is the clock at the first feed of next's epoch.
	epochSeen playview.Time
	// seenFrom is where the feed began, or last skipped positions.
	seenFrom proof.Position
	// recordedSince is when recording was turned on, if it is, and turnedOff when it last was turned off.
	recordedSince, turnedOff playview.Time
	// stretches say the same exactly, as far back as they reach.
	stretches []playlist.Stretch
	// arrived is the position from which this cell has had the channel, or first recorded it. Earlier ones were listed on another clock.
	arrived   proof.Position
	arrivedAt playview.Time
	// leaving says that the channel waits to move to another cell.
	leaving bool
	// reconnecting says that the channel's reconnect window keeps its playlist open.
	reconnecting bool
	// othersHeld is the first segment that another recorder may yet store, or nil.
	othersHeld *recording.Cursor
}

// othersHoldBefore reports whether another recorder may yet store something that comes before a cursor.
func (v *view) othersHoldBefore(c recording.Cursor) bool {
	return v.clock == 0 || v.othersHeld != nil && v.othersHeld.Before(c)
}

// A channel is one that the recorder follows.
type channel struct {
	recording.Channel
	view
	owned, backedUp bool
	lease           lease
	// lastListed is when the newest entry was.
	lastListed playview.Time

	// queue has the segments from stored on, in order. It may have holes.
	queue  []*segment
	stored recording.Cursor
	// passed has those before stored that the recorder holds, and that the store has yet to be seen to have. They are in order too.
	passed     []*segment
	settling   bool
	nextSettle time.Time
	// othersStored is how far other recorders have stored, and othersAdvanced when that last grew.
	othersStored   recording.Cursor
	othersAdvanced time.Time

	// tip is that of the newest recording, as of tipRead, which is zero unless it was read from the store or written to it.
	tip     recording.Tip
	tipRead time.Time
	// tipTaken is when it became known here.
	tipTaken  time.Time
	announced announcedGaps
	// vanished is a later recording, of which a store that has gone back has nothing.
	vanished *recording.Head

	writing   bool
	nextWrite time.Time
	// failures counts the writes that have failed in a row.
	failures int
	// packSegments bounds the next pack.
	packSegments int

	repairing  bool
	nextRepair time.Time
	// diskRefusedCopy says that the last repair could not spool a segment.
	diskRefusedCopy bool
	// savedTip is the one whose index is on the disk.
	savedTip recording.Tip

	withdrawals withdrawals
	// withdrawing says that storeWithdrawals is running, and withdrawingFromClips that withdrawFromClips is.
	withdrawing, withdrawingFromClips bool
}

// apply takes the channel's part of a feed, and returns the segments that are new.
func (c *channel) apply(whole *v1.Feed, feed *v1.ChannelFeed) (added []*segment, err error) {
	var change playlistv1.Change
	if err := proto.Unmarshal(feed.Change, &change); err != nil {
		return nil, fmt.Errorf("the feed of channel %q: %w", c.Name, err)
	}
	if epoch := whole.RestoreEpoch; epoch != c.next.RestoreEpoch || c.clock == 0 {
		c.view = view{next: recording.Cursor{RestoreEpoch: epoch}, epochSeen: playview.Time(feed.Clock)}
		c.lastListed = c.epochSeen
	}
	c.owned, c.backedUp = feed.RecorderRole == v1.ChannelFeed_RECORDER_ROLE_OWNER, feed.RecorderRole == v1.ChannelFeed_RECORDER_ROLE_BACKUP
	c.clock, c.othersHeld, c.reconnecting, c.leaving = playview.Time(feed.Clock), nil, change.Reconnecting, feed.Leaving
	if feed.OthersHeld != nil {
		c.othersHeld = new(recording.CursorFromProto(feed.OthersHeld))
	}
	c.noteOthersStored(recording.CursorFromProto(feed.OthersStored))
	fed := channelFeed{feed, &change, playlist.Stretches(change.RecordingLog), c.next}
	for _, seg := range fed.segments() {
		c.lastListed = max(c.lastListed, seg.at)
		if !seg.cursor().Before(c.next) && c.insert(seg) {
			added = append(added, seg)
		}
	}
	c.noteFedWithdrawals(&change, whole)
	if len(feed.Change) > 0 {
		if from := proof.Position(change.From); from > c.next.Position {
			c.seenFrom = from
		}
		c.next.Position = max(c.next.Position, endOf(&change))
		c.recordedSince, c.turnedOff, c.stretches = playview.Time(feed.RecordedSince), playview.Time(feed.EarlierUntil), fed.stretches
		c.arrived = playlist.FirstOrdered(change.RecordingLog)
		c.arrivedAt = playview.Time(playlist.StepAt(change.RecordingLog, c.arrived).GetAt())
	}
	return added, nil
}

// noteOthersStored keeps a live recording's segments until the tip that has them is here. Its writer may die just as the store goes down.
func (c *channel) noteOthersStored(stored recording.Cursor) {
	if !c.stored.Before(stored) {
		return
	}
	if c.othersStored.Before(stored) {
		c.othersStored, c.othersAdvanced, c.nextRepair = stored, time.Now(), time.Time{}
		if !c.owned {
			c.failures = 0 // It has no more turns at the store, by which to see that it works again.
		}
	}
	if mayServeIt := (c.owned || c.backedUp) && isOpen(c.tip); !mayServeIt {
		c.advance(stored)
	}
}

// endOf returns the position after a change's entries, which skip those that a broadcast leapt over.
func endOf(change *playlistv1.Change) proof.Position {
	if n := len(change.Entries); n > 0 {
		return proof.Position(change.Entries[n-1].Position + 1)
	}
	return proof.Position(change.From)
}

func (c *channel) find(cursor recording.Cursor) (index int, found bool) {
	return findIn(c.queue, cursor)
}

func findIn(segments []*segment, cursor recording.Cursor) (index int, found bool) {
	return slices.BinarySearchFunc(segments, cursor, func(seg *segment, cursor recording.Cursor) int { return seg.cursor().Compare(cursor) })
}

// insert queues a segment, unless it is stored or queued already.
func (c *channel) insert(seg *segment) bool {
	i, found := c.find(seg.cursor())
	if found || seg.cursor().Before(c.stored) {
		return false
	}
	c.queue = slices.Insert(c.queue, i, seg)
	return true
}

// insertCopy queues a segment that has been copied to the spool, in place of one whose bytes were nowhere.
func (c *channel) insertCopy(seg *segment) {
	if i, found := c.find(seg.cursor()); found {
		c.queue[i].release()
		c.queue[i] = seg
	} else if !c.insert(seg) {
		c.pass(seg)
	}
}

// advance notes that the channel's recordings have come as far as a cursor.
func (c *channel) advance(stored recording.Cursor) {
	if c.stored.Before(stored) {
		c.stored = stored
	}
	n, _ := c.find(c.stored)
	for _, seg := range c.queue[:n] {
		c.pass(seg)
	}
	c.queue = slices.Delete(c.queue, 0, n)
}

// setTip takes a tip that was the newest when it was asked for, or later, unless it is a late answer that another has overtaken.
// So the tip goes back only if the store has, as one does that is restored from its backup.
func (c *channel) setTip(tip recording.Tip, asked time.Time) {
	if tip.Head != nil && !tip.Ref.InSequence() {
		return // Its number is above every other recording's, and it may end at segments that are not stored yet.
	}
	if c.tip.After(tip.Numbers()) && !asked.After(c.tipTaken) {
		return
	}
	if tip.After(c.tip.Numbers()) {
		c.nextRepair = time.Time{}
	}
	switch number, _ := tip.Numbers(); {
	case c.vanished != nil && c.vanished.Ref.Number <= number:
		c.vanished = nil
	case c.tip.Head != nil && c.tip.Ref.Number > number && c.tip.Manifest.Entries > 0:
		c.vanished = c.tip.Head
	}
	if c.tip, c.tipRead, c.tipTaken = tip, asked, time.Now(); tip.Head != nil {
		c.advance(tip.Next)
	}
}

// drop lets the first n segments go. It is only for those that have no video here.
func (c *channel) drop(n int) {
	for _, seg := range c.queue[:n] {
		seg.release()
	}
	c.queue = slices.Delete(c.queue, 0, n)
}

func (c *channel) progress() *v1.Progress {
	p := &v1.Progress{Channel: c.Proto(), Next: c.next.Proto(), Stored: c.stored.Proto(), HasWithdrawals: len(c.withdrawals.pending) > 0}
	if i := slices.IndexFunc(c.queue, func(seg *segment) bool { return seg.place != nowhere }); i >= 0 {
		p.Held = c.queue[i].cursor().Proto()
	}
	for _, seg := range slices.Backward(c.queue) {
		if seg.place == onDisk {
			p.OnDiskUntil = seg.cursor().Next().Proto()
			break
		}
	}
	return p
}

func (c *channel) storeIsBehind() bool {
	return len(c.queue) > 0 && time.Since(c.queue[0].since) > overdueAfter
}

// isStoredWhole reports whether this recorder has read that the channel's recordings are closed, and knows of nothing more for them.
func (c *channel) isStoredWhole() bool {
	return c.owned && len(c.queue) == 0 && c.tipIsCurrent() && !isOpen(c.tip) && c.vanished == nil && !c.othersMayFill(c.stored, c.next)
}

// tipIsCurrent reports whether no later pack is known of.
func (c *channel) tipIsCurrent() bool {
	return c.failures == 0 && c.tipRead.After(c.othersAdvanced)
}

func isOpen(tip recording.Tip) bool { return tip.Head != nil && !tip.Closed() }

// shouldWrite reports whether it is this recorder's turn to go to the store.
func (c *channel) shouldWrite() bool {
	if time.Now().Before(c.nextWrite) {
		return false
	}
	unstored, _ := c.find(c.othersStored)
	if unstored == len(c.queue) {
		return c.owned && (!c.tipIsCurrent() || c.vanished != nil || isOpen(c.tip) && c.graceIsOver(c.tip.Head))
	}
	first := c.queue[unstored]
	if c.owned {
		return first.place != atGateways || !c.tipIsCurrent()
	}
	othersWillStore := c.othersHoldBefore(first.cursor().Next()) && time.Since(later(c.othersAdvanced, first.since)) < stalledAfter
	return first.place != atGateways && time.Now().After(first.overdue) && !othersWillStore
}

func (c *channel) shouldRepair() bool {
	hasWork := c.owned || c.backedUp || len(c.withdrawals.pending) > 0
	return hasWork && !c.repairing && time.Now().After(c.nextRepair)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// finished reports whether there is nothing more to do for the channel. A backup stays for as long as it may have to end the recording.
func (c *channel) finished() bool {
	if len(c.passed) > 0 || c.settling || c.leaving && c.owned {
		return false
	}
	if len(c.queue) > 0 || len(c.withdrawals.pending) > 0 || len(c.withdrawals.fedSince) > 0 || c.repairing || c.reconnecting || c.clock < c.lastListed.Add(2*grace) {
		return false
	}
	return !c.owned || c.tipIsCurrent() && !isOpen(c.tip)
}
