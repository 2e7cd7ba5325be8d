package archive

import (
	"context"
	"log/slog"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
)

const (
	// backupEvery bounds the entries that a restore must replay. Each node takes up to backupSpread less,
	// or all would slow their disks at the same moment.
	backupEvery, backupSpread = time.Hour, 2 * time.Minute
	// A backup that failed is tried again after failedBackupPause, and a node that has no state yet is asked every statePoll.
	failedBackupPause, statePoll = 5 * time.Second, 20 * time.Millisecond
)

// writeBackups makes one for each new chain, and one every hour.
func (w *Writer) writeBackups(ctx context.Context) {
	for pause := statePoll; ; pause = w.backUpIfDue() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		case <-w.backupDue:
		}
	}
}

// backUpIfDue returns how long to wait before the next call.
func (w *Writer) backUpIfDue() time.Duration {
	w.mu.Lock()
	chain, age := w.chain, time.Since(w.backedUp)
	due, useless := !chain.hasBackup || age >= w.backupEvery, w.newest == nil || w.entriesErr != nil
	w.mu.Unlock()
	if !due {
		return w.backupEvery - age
	} else if useless {
		return w.backupEvery // The next entry, or the next write that works, wakes the loop.
	}
	// The name comes first, so that no file that is older by name begins after this state.
	path := w.nextPath(backupKind)
	state := w.Freeze()
	if state == nil {
		return statePoll
	}
	if err := w.writeBackup(path, state); w.noteBackup(chain, path, state.Head.Moment.Mark, err) != nil {
		slog.Error("could not write a backup to the archive", "dir", w.Dir, "error", err)
		return failedBackupPause
	}
	if err := w.prune(); err != nil {
		slog.Warn("could not remove the archive's old files", "dir", w.Dir, "error", err)
	}
	return w.backupEvery
}

func (w *Writer) noteBackup(of *chain, path string, mark *moneyv1.Mark, err error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.backupErr = err; err == nil {
		of.hasBackup, w.saved, w.backedUp = true, max(w.saved, mark.Count), time.Now()
		of.files = []string{path}
	}
	w.announce()
	return err
}
