package archive

import (
	"context"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
)

// The cell holds what the money group has yet to take, so its entries are archived too. They travel in the money group's batches,
// and a restore replays those that came with the entries that it keeps.

// AppendCell is cell.Hooks.Applied.
func (w *Writer) AppendCell(follows []byte, count uint64, entry []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.makeRoom(len(entry))
	if w.cellNewest = count; w.entriesErr == nil { // Otherwise a backup must follow.
		w.news.CellEntries = append(w.news.CellEntries, &moneyv1.Batch_CellEntry{Follows: follows, Count: count, Command: entry})
	}
	if count == w.cellAwaited {
		wake(w.entriesDue)
	}
}

// CellJumped is cell.Hooks.Jumped. The entries that the snapshot replaces are missing here, so a backup must follow.
func (w *Writer) CellJumped() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.breakChain()
}

// AwaitCell is Await, for an entry of the cell's.
func (w *Writer) AwaitCell(ctx context.Context, count uint64) error {
	return w.await(ctx, func() bool {
		if w.cellAwaited = max(w.cellAwaited, count); w.cellSaved < count && count <= w.cellNewest {
			wake(w.entriesDue)
		}
		return w.cellSaved >= count
	})
}
