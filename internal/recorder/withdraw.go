package recorder

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	pb "github.com/tombola-live/tombola/api/tombola/recording/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
)

// A feed names a wrong output until some recorder confirms that it is withdrawn. Until the store has that, each keeps it on its disk too.
// The store may come back older. So for as long as one is fed, readers apply it too, and it is stored once more before it is confirmed.

const (
	withdrawalsFile = "withdrawals"
	// confirmAfter leaves the other recorders time to hear of it. One that is away may have the segment on its disk.
	confirmAfter = time.Hour
)

// withdrawals are those that a recorder has heard of for one channel.
type withdrawals struct {
	// pending has yet to reach the store. It is never changed in place.
	pending []recording.Withdrawal
	// known has those that are done too, without their dates.
	known map[recording.Withdrawal]bool
	// fedSince has those of the last feed, and the group's clock when each was first fed.
	fedSince map[playview.WrongOutput]playview.Time
	// fed has the same, in each epoch. They were last made pending again at repeated.
	fed      []recording.Withdrawal
	repeated playview.Time
}

func (c *channel) noteWithdrawal(w recording.Withdrawal) {
	undated := recording.Withdrawal{Cursor: w.Cursor, ResultID: w.ResultID}
	if !c.withdrawals.known[undated] {
		c.withdrawals.known[undated] = true
		c.withdrawals.pending, c.nextRepair = append(slices.Clip(c.withdrawals.pending), w), time.Time{}
	}
}

// noteFedWithdrawals takes the wrong outputs in a channel's part of a feed. Positions are used again after a restore, and a broadcast
// may go on through one. So each is withdrawn in every epoch since its broadcast began, and in none before.
func (c *channel) noteFedWithdrawals(change *playlistv1.Change, feed *v1.Feed) {
	lastFed := c.withdrawals.fedSince
	if c.withdrawals.fed = nil; len(change.Withdrawals) == 0 {
		c.withdrawals.fedSince = nil
		return
	}
	c.withdrawals.fedSince = map[playview.WrongOutput]playview.Time{}
	for _, fed := range change.Withdrawals {
		wrong := playview.WrongOutputOf(fed)
		c.withdrawals.fedSince[wrong] = cmp.Or(lastFed[wrong], c.clock)
		for _, epoch := range earlierEpochsSince(wrong.Broadcast, feed) {
			c.withdrawals.fed = append(c.withdrawals.fed, withdrawalIn(epoch, wrong))
		}
		if isListed := fed.Position < change.From+uint64(len(change.Entries)); !isListed {
			continue
		}
		w := withdrawalIn(feed.RestoreEpoch, wrong)
		if stillInPlaylist := fed.Position >= change.Oldest; stillInPlaylist {
			// A playlist keeps an entry for under a minute, but longer while its encoder is away or the ledger is down.
			w.ListedAfter = uint64(max(feed.UnixMs-time.Hour.Milliseconds(), 0))
		}
		c.withdrawals.fed = append(c.withdrawals.fed, w)
	}
	for _, w := range c.withdrawals.fed {
		c.noteWithdrawal(w)
	}
}

// earlierEpochsSince returns those that ended after a broadcast began. An epoch's broadcasts are numbered from its own value on.
func earlierEpochsSince(broadcast uint64, feed *v1.Feed) []uint64 {
	if broadcast >= feed.RestoreEpoch {
		return nil
	}
	epochs := feed.EarlierEpochs
	for len(epochs) > 1 && epochs[1] <= broadcast {
		epochs = epochs[1:]
	}
	return epochs
}

func withdrawalIn(epoch uint64, wrong playview.WrongOutput) recording.Withdrawal {
	return recording.Withdrawal{Cursor: recording.Cursor{RestoreEpoch: epoch, Position: wrong.Position}, ResultID: wrong.ResultID}
}

// confirmWithdrawals lets the ledger forget those that are done. If it fails, the next repair tries again.
func (r *Recorder) confirmWithdrawals(c *channel) {
	ctx, cancel := context.WithTimeout(r.life, callLimit)
	defer cancel()
	for _, done := range r.withdrawalsToConfirm(c) {
		if err := r.Events.Withdrawn(ctx, c.Name, done); err != nil {
			slog.Debug("a withdrawal has yet to be confirmed", "channel", c.Name, "error", err)
			return
		}
	}
}

func (r *Recorder) withdrawalsToConfirm(c *channel) (done []playview.WrongOutput) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(c.withdrawals.pending) > 0 {
		return nil
	}
	for wrong, since := range c.withdrawals.fedSince {
		switch due := since.Add(confirmAfter); {
		case due <= c.withdrawals.repeated:
			done = append(done, wrong)
		case due <= c.clock:
			c.withdrawals.pending, c.withdrawals.repeated = c.withdrawals.fed, c.clock
			return done
		}
	}
	return done
}

// noteEncodedWithdrawals takes those of a file, or of another recorder.
func (r *Recorder) noteEncodedWithdrawals(data []byte) {
	channel, all := decodeWithdrawals(data)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range all {
		r.channel(channel).noteWithdrawal(w)
	}
}

// decodeWithdrawals returns none for data that is damaged.
func decodeWithdrawals(data []byte) (channel recording.Channel, all []recording.Withdrawal) {
	var m pb.Withdrawals
	if proto.Unmarshal(data, &m) != nil || len(m.Withdrawals) == 0 {
		return channel, nil
	}
	for _, w := range m.Withdrawals {
		all = append(all, recording.Withdrawal{
			Cursor: recording.CursorFromProto(w.Cursor), ResultID: playview.ResultIDFromBytes(w.ResultId), ListedAfter: w.ListedAfterUnixMs,
		})
	}
	return recording.ChannelFromProto(m.Channel), all
}

func encodeWithdrawals(channel recording.Channel, pending []recording.Withdrawal) []byte {
	m := &pb.Withdrawals{Channel: channel.Proto()}
	for _, w := range pending {
		m.Withdrawals = append(m.Withdrawals, &pb.Withdrawal{Cursor: w.Proto(), ResultId: w.ResultID[:], ListedAfterUnixMs: w.ListedAfter})
	}
	data, _ := proto.Marshal(m) // It has no field that can be invalid.
	return data
}

func (r *Recorder) pendingWithdrawals(channel recording.Channel) []recording.Withdrawal {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c := r.channels[channel]; c != nil {
		return c.withdrawals.pending
	}
	return nil
}

// Withdrawals implements library.Recorder.
func (r *Recorder) Withdrawals(channel recording.Channel) (mayLack []recording.Withdrawal, heard int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c := r.channels[channel]; c != nil {
		return slices.Concat(c.withdrawals.pending, c.withdrawals.fed), len(c.withdrawals.known)
	}
	return nil, 0
}

// saveWithdrawals may fail, and is tried at each repair. A file that is out of date only has some withdrawals repeated.
func (r *Recorder) saveWithdrawals(channel recording.Channel) {
	if pending := r.pendingWithdrawals(channel); len(pending) > 0 {
		_ = r.index.write(channel, withdrawalsFile, encodeWithdrawals(channel, pending))
	}
}

// storeWithdrawals applies the pending ones to recordings, and then to clips. Each is done once both have worked after its segment was stored.
func (r *Recorder) storeWithdrawals(c *channel) {
	r.mu.Lock()
	pending, stored, date := c.withdrawals.pending, c.stored, r.date
	if len(c.queue) == 0 && !c.othersMayFill(stored, c.next) {
		stored = c.next // The rest was listed while recording was off.
	}
	r.mu.Unlock()
	err := r.inEachCreation(c, pending, func(channel recording.Channel, withdrawals []recording.Withdrawal) error {
		return r.Library.WithdrawFromRecordings(r.life, channel, withdrawals)
	})

	r.mu.Lock()
	defer r.mu.Unlock()
	c.withdrawing, c.tipRead = false, time.Time{} // The recording may have another pack now.
	if errors.Is(err, recording.ErrExists) {
		c.nextRepair = time.Time{}
	}
	var outOfRecordings []recording.Withdrawal
	if err == nil {
		outOfRecordings = slices.DeleteFunc(slices.Clone(pending), func(w recording.Withdrawal) bool { return !w.Before(stored) })
	} else {
		slog.Debug("a withdrawal has yet to reach a recording", "channel", c.Name, "error", err)
	}
	if !c.withdrawingFromClips {
		c.withdrawingFromClips = true
		go r.withdrawFromClips(c, pending, outOfRecordings, date)
	}
}

// inEachCreation withdraws from a channel, and then from the namesakes that a restore may have lost, whose recordings it can adopt.
// A result's ID names its job and its bytes, so it matches no other video.
func (r *Recorder) inEachCreation(c *channel, pending []recording.Withdrawal, withdraw func(recording.Channel, []recording.Withdrawal) error) error {
	r.mu.Lock()
	epoch := c.next.RestoreEpoch
	r.mu.Unlock()
	failures := withdraw(c.Channel, pending)
	earlier := slices.DeleteFunc(slices.Clone(pending), func(w recording.Withdrawal) bool { return w.RestoreEpoch >= epoch })
	if len(earlier) == 0 {
		return failures
	}
	for namesake, err := range r.Library.Namesakes(r.life, c.Channel) {
		if err == nil && namesake != c.Channel {
			err = withdraw(namesake, earlier)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// withdrawFromClips runs by itself, since it can take minutes, which a later withdrawal from a recording must not wait for.
// If it works, those that are out of the recordings too are done.
func (r *Recorder) withdrawFromClips(c *channel, pending, outOfRecordings []recording.Withdrawal, date uint64) {
	err := r.inEachCreation(c, pending, func(channel recording.Channel, withdrawals []recording.Withdrawal) error {
		return r.Library.WithdrawFromClips(r.life, channel, withdrawals, date)
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	c.withdrawingFromClips = false
	if err != nil {
		slog.Debug("a withdrawal has yet to reach a clip", "channel", c.Name, "error", err)
		return
	}
	c.withdrawals.pending = slices.DeleteFunc(slices.Clone(c.withdrawals.pending), func(w recording.Withdrawal) bool {
		return slices.Contains(outOfRecordings, w)
	})
}
