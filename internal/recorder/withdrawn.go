package recorder

import (
	"encoding/binary"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
)

// The ledger forgets a withdrawal once the store has it, but a backup of the store can be put back at any time.
// So a recorder keeps a note for each recording or clip that has lost video, for good.

// A withdrawnNote has the withdrawals that left a recording with count renditions withdrawn.
type withdrawnNote struct {
	count       int
	withdrawals []recording.Withdrawal
}

func (r *Recorder) withdrawnPath(head *recording.Head) string {
	return filepath.Join(r.Withdrawn, channelFileName(head.Ref.Channel), filepath.Base(head.Manifest.ID))
}

// readWithdrawn returns an empty note if there is none.
func (r *Recorder) readWithdrawn(head *recording.Head) (note withdrawnNote) {
	data := recording.ReadChecked(r.withdrawnPath(head))
	if count, size := binary.Uvarint(data); size > 0 {
		note.count = int(count)
		_, note.withdrawals = decodeWithdrawals(data[size:])
	}
	return note
}

// NoteWithdrawn implements library.Recorder.
func (r *Recorder) NoteWithdrawn(head *recording.Head, applied []recording.Withdrawal) {
	r.savingWithdrawn.Lock()
	defer r.savingWithdrawn.Unlock()
	note, count := r.readWithdrawn(head), len(head.Manifest.Withdrawn)
	more := without(applied, note.withdrawals)
	if len(more) == 0 && count <= note.count {
		return
	}
	data := binary.AppendUvarint(nil, uint64(max(count, note.count)))
	data = append(data, encodeWithdrawals(head.Ref.Channel, slices.Concat(note.withdrawals, more))...)
	if err := recording.WriteChecked(r.withdrawnPath(head), data); err != nil {
		slog.Warn("a withdrawal was not noted on this recorder's disk", "recording", head.Manifest.ID, "error", err)
	}
}

// UndoneWithdrawals implements library.Recorder.
func (r *Recorder) UndoneWithdrawals(head *recording.Head) []recording.Withdrawal {
	if note := r.readWithdrawn(head); len(head.Manifest.Withdrawn) < note.count {
		return note.withdrawals
	}
	return nil
}

// WithdrawAgain implements library.Recorder.
func (r *Recorder) WithdrawAgain(channel recording.Channel, undone []recording.Withdrawal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.channel(channel)
	c.withdrawals.pending, c.nextRepair = slices.Concat(c.withdrawals.pending, without(undone, c.withdrawals.pending)), time.Time{}
}

func without(all, some []recording.Withdrawal) []recording.Withdrawal {
	return slices.DeleteFunc(slices.Clone(all), func(w recording.Withdrawal) bool {
		return slices.ContainsFunc(some, func(other recording.Withdrawal) bool { return other.Cursor == w.Cursor && other.ResultID == w.ResultID })
	})
}
