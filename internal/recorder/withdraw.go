package recorder

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	pb "github.com/tombola-live/tombola/api/tombola/recording/v1"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// A feed names a withdrawal only for an hour. So until the store has it, each recorder keeps it on its disk.

const withdrawalsFile = "withdrawals"

// withdrawals are those that a recorder has heard of for one channel.
type withdrawals struct {
	// pending has yet to reach the store. It is never changed in place.
	pending []recording.Withdrawal
	// known has those that are done too, without their dates.
	known map[recording.Withdrawal]bool
	// stillFed says that the last feed had some. If the channel were forgotten, the next would have them all done again.
	stillFed bool
}

func (c *channel) noteWithdrawal(w recording.Withdrawal) {
	undated := recording.Withdrawal{Cursor: w.Cursor, Hash: w.Hash}
	if !c.withdrawals.known[undated] {
		c.withdrawals.known[undated] = true
		c.withdrawals.pending, c.nextRepair = append(slices.Clip(c.withdrawals.pending), w), time.Time{}
	}
}

// noteFedWithdrawals takes those of a feed with this date.
func (c *channel) noteFedWithdrawals(change *playlistv1.Change, date uint64) {
	c.withdrawals.stillFed = len(change.Withdrawals) > 0
	for _, fed := range change.Withdrawals {
		w := recording.Withdrawal{Cursor: recording.Cursor{RestoreEpoch: c.next.RestoreEpoch, Position: proof.Position(fed.Position)}, Hash: proof.Hash(fed.Hash)}
		if fed.Position >= change.Oldest {
			// A playlist keeps an entry for under a minute, but longer while its encoder is away or the ledger is down.
			w.ListedAfter = date - min(date, uint64(time.Hour.Milliseconds()))
		}
		c.noteWithdrawal(w)
	}
}

// noteEncodedWithdrawals takes those of a file, or of another recorder.
func (r *Recorder) noteEncodedWithdrawals(data []byte) {
	var m pb.Withdrawals
	if proto.Unmarshal(data, &m) != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range m.Withdrawals {
		withdrawal := recording.Withdrawal{Cursor: recording.CursorFromProto(w.Cursor), ListedAfter: w.ListedAfterUnixMs}
		copy(withdrawal.Hash[:], w.Hash)
		r.channel(recording.ChannelFromProto(m.Channel)).noteWithdrawal(withdrawal)
	}
}

func encodeWithdrawals(channel recording.Channel, pending []recording.Withdrawal) []byte {
	m := &pb.Withdrawals{Channel: channel.Proto()}
	for _, w := range pending {
		m.Withdrawals = append(m.Withdrawals, &pb.Withdrawal{Cursor: w.Proto(), Hash: w.Hash[:], ListedAfterUnixMs: w.ListedAfter})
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
	err := r.Library.WithdrawFromRecordings(r.life, c.Channel, pending)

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

// withdrawFromClips runs by itself, since it can take minutes, which a later withdrawal from a recording must not wait for.
// If it works, those that are out of the recordings too are done.
func (r *Recorder) withdrawFromClips(c *channel, pending, outOfRecordings []recording.Withdrawal, date uint64) {
	err := r.Library.WithdrawFromClips(r.life, c.Channel, pending, date)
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
